package lockstep.shard.leader.move;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TimeToLive;
import lockstep.shard.LinkMessage;
import lockstep.shard.ShardOptions;
import lockstep.shard.leader.link.LinkTransport;
import lockstep.shard.leader.ordering.Barriers;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.EncodedCommand;
import lockstep.shard.link.KeyImage;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.move.AdoptedKeys;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.state.Command;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the moves of keys between their homes and pools, and the link commands that follow. */
public final class KeyMover {
  /** Observes the keys that this shard gains and loses. It must not change the state. */
  public interface Listener {
    /** {@code position} increases with each move of {@code key}, unless a recovery intervenes. */
    void onOwnerChanged(ObjectName key, long position);
  }

  /** Bounds the time for which a key is in transit. A larger one can still return home. */
  public static final int MAX_OBJECT_BYTES = 64 << 10;

  /**
   * A larger object returns home. A read copies it there even in a shortage, so this bounds the
   * memory that the home has yet to count.
   */
  private static final int MAX_ADOPTED_OBJECT_BYTES = 2 * MAX_OBJECT_BYTES;

  /** Bounds the work of a scan's page, and the size of a pool's report. */
  public static final int MAX_MOVED_KEYS = 4096;

  private static final Logger LOGGER = LoggerFactory.getLogger(KeyMover.class);

  private final Term term;
  private final ObjectTable objectTable;
  private final MovedKeys movedKeys;
  private final AdoptedKeys adoptedKeys;
  private final LinkTransport transport;
  private final GrantedKeys grantedKeys;
  private final Barriers barriers;
  private final CopyRefresher refresher;
  private final ReturnReleaser releaser;
  private final CopyUpdater updater;
  private final Set<ObjectName> queuedKeys = new HashSet<>();
  private Listener listener = (key, position) -> {};

  public KeyMover(
      Term term,
      ObjectTable objectTable,
      MovedKeys movedKeys,
      AdoptedKeys adoptedKeys,
      LinkTransport transport,
      GrantedKeys grantedKeys,
      Barriers barriers,
      CopyRefresher refresher,
      ShardOptions options) {
    this.term = term;
    this.objectTable = objectTable;
    this.movedKeys = movedKeys;
    this.adoptedKeys = adoptedKeys;
    this.transport = transport;
    this.grantedKeys = grantedKeys;
    this.barriers = barriers;
    this.refresher = refresher;
    releaser =
        new ReturnReleaser(term, adoptedKeys.returns, transport, options.retainedReturnBytes());
    updater = new CopyUpdater(term, objectTable, adoptedKeys, this::canReceive);
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Returns the keys of other homes that this shard has. The set follows the state. */
  public Set<ObjectName> getAdoptedKeys() {
    return adoptedKeys.getKeys();
  }

  /** Takes over the refreshes and reports of earlier terms. The grants must be known already. */
  public void start() {
    List.copyOf(adoptedKeys.getKeys()).forEach(this::answerRefresh);
    for (int pool = 0; pool < MovedKeys.MAX_POOL_COUNT; pool++) {
      if (movedKeys.isAwaiting(pool)) {
        transport.activateLink(pool);
      }
    }
  }

  /**
   * Moves {@code key} toward {@code destination} once it is not granted: from its home to that
   * pool, or from a pool to its home. It does nothing if the move is not possible then.
   */
  public void requestMove(ObjectName key, int destination) {
    int receiver = term.isLocal(key) ? destination : term.shardMap.getOwner(key);
    if (destination != term.shard && canMove(key, receiver) && !queuedKeys.contains(key)) {
      // A lost shard counts as reachable until a timeout, and a key sent to it would wait with it.
      term.context.sendToShardImmediately(receiver, new LinkMessage.OfferKey(key));
    }
  }

  public void handleOffer(int sender, ObjectName key) {
    term.context.sendToShard(sender, new LinkMessage.AcceptKey(key));
  }

  public void handleAcceptance(int receiver, ObjectName key) {
    if (canMove(key, receiver) && queuedKeys.add(key)) {
      barriers.runExclusively(
          key,
          () -> {
            queuedKeys.remove(key);
            if (canMove(key, receiver)) {
              term.appendCommand(
                  term.isLocal(key)
                      ? new Command.MoveOut(key, receiver)
                      : new Command.MoveBack(key));
            }
          });
    }
  }

  private boolean canMove(ObjectName key, int receiver) {
    return term.ownsKey(key)
        && (term.isLocal(key) ? canMoveOut(key, receiver) : canMoveBack(key, receiver))
        && canReceive(receiver);
  }

  private boolean canReceive(int receiver) {
    return term.context.isShardReachable(receiver)
        && !transport.isCongested(receiver)
        && !term.context.getResourcePressures().containsKey(receiver);
  }

  private boolean canMoveBack(ObjectName key, int home) {
    return term.shardMap.getOwner(key) == home && releaser.canRetainReturn();
  }

  /** A TTL can gain a second with each move, so a key with one only returns home. */
  private boolean canMoveOut(ObjectName key, int pool) {
    return movedKeys.canUsePool(pool)
        && movedKeys.getKeys().size() < MAX_MOVED_KEYS
        && objectTable.getRecordBytes(key) <= MAX_OBJECT_BYTES
        && !objectTable.expiries.hasTtl(key);
  }

  /** Logs {@code command}, the next of its link, unless its sender must repeat it later. */
  public void handleCommand(int source, LinkCommand.Move command) {
    if (!canApply(source, command)) {
      return;
    }
    List<ObjectName> unconfirmedKeys =
        command instanceof LinkCommand.ReportKeys ? movedKeys.listUnconfirmedKeys() : List.of();
    term.appendCommand(new Command.Receive(source, EncodedCommand.encode(omitLostObject(command))));
    if (command instanceof LinkCommand.Adopt adopt) {
      listener.onOwnerChanged(adopt.key(), adopt.position());
    } else if (command instanceof LinkCommand.Refresh refresh) {
      answerRefresh(refresh.key());
    } else if (command instanceof LinkCommand.Return returned) {
      refresher.handleReturn(returned.key());
      listener.onOwnerChanged(returned.key(), returned.position());
    } else if (command instanceof LinkCommand.Copy copy) {
      refresher.handleCopy(copy.key(), copy.nonce());
    } else if (command instanceof LinkCommand.Mirror mirror) {
      refresher.stopUnneededMirrors(mirror.write().name());
    } else if (command instanceof LinkCommand.ReportKeys) {
      logRevertedKeys(unconfirmedKeys);
      refresher.repeatRefreshes();
    }
  }

  /**
   * A home that has lost its state keeps only the keys that a pool still owns. The object of a
   * return may have changed or been deleted since, so the return only ends its move.
   */
  private LinkCommand omitLostObject(LinkCommand.Move command) {
    return command instanceof LinkCommand.Return returned && movedKeys.hasLostState()
        ? new LinkCommand.Return(
            returned.key(),
            returned.moveId(),
            returned.position(),
            new KeyImage(null, null, KeyImage.Lag.DELETION),
            TimeToLive.UNLIMITED)
        : command;
  }

  private void logRevertedKeys(List<ObjectName> unconfirmedKeys) {
    List<ObjectName> keys =
        unconfirmedKeys.stream().filter(key -> !movedKeys.getKeys().contains(key)).toList();
    if (!keys.isEmpty()) {
      LOGGER.warn(
          "shard {}: no pool has keys {} or their returns, so they continue from their copies",
          term.shard,
          keys);
    }
  }

  /**
   * After a forced recovery a shard can have claims on a key that it no longer owns. Their replayed
   * decisions must not follow a command that replaces or removes the object.
   */
  private boolean canApply(int source, LinkCommand.Move command) {
    if (command instanceof LinkCommand.ConfirmKeys confirmation) {
      Set<ObjectName> confirmedKeys = confirmation.collectKeys();
      return adoptedKeys.listKeys(source).stream()
          .noneMatch(key -> grantedKeys.isGranted(key) && !confirmedKeys.contains(key));
    } else if (command instanceof LinkCommand.Adopt adopt) {
      // Only a deposed leader can still have the key.
      return !adoptedKeys.getKeys().contains(adopt.key());
    }
    return !(command instanceof LinkCommand.Update update
        && !term.ownsKey(update.key())
        && grantedKeys.isGranted(update.key()));
  }

  /** Like a read, a refresh waits for the present grants, whose writes may have been returned. */
  private void answerRefresh(ObjectName key) {
    long nonce = adoptedKeys.findNonce(key);
    if (nonce == AdoptedKeys.NO_NONCE) {
      return;
    }
    Runnable sendCopy =
        () -> {
          if (adoptedKeys.findNonce(key) == nonce) {
            term.appendCommand(new Command.SendCopy(key, nonce));
          }
        };
    if (grantedKeys.isGranted(key)) {
      grantedKeys.addWaiter(key, sendCopy);
    } else {
      sendCopy.run();
    }
  }

  public void handleReplicationCheck(int source, LinkMessage.ReplicationCheck message) {
    releaser.handleMessage(source, message);
  }

  public void handleTick() {
    for (ObjectName key : adoptedKeys.getKeys()) {
      if (objectTable.getRecordBytes(key) > MAX_ADOPTED_OBJECT_BYTES) {
        requestMove(key, term.shardMap.getOwner(key));
      }
    }

    releaser.handleTick();
    updater.handleTick();
    for (ObjectName key : adoptedKeys.listLaggingKeys()) {
      if (!transport.isCongested(term.shardMap.getOwner(key))) {
        term.appendCommand(new Command.SendCopy(key, AdoptedKeys.NO_NONCE));
      }
    }
    if (term.hasOutage()) {
      refresher.failStuckWaiters();
      adoptedKeys.getKeys().forEach(this::reportStuckRefresh);
    }
  }

  private void reportStuckRefresh(ObjectName key) {
    if (adoptedKeys.findNonce(key) != AdoptedKeys.NO_NONCE && grantedKeys.isStuck(key)) {
      term.context.sendToShardImmediately(
          term.shardMap.getOwner(key),
          new LinkMessage.RefreshStuck(key, grantedKeys.getHolderShard(key)));
    }
  }
}
