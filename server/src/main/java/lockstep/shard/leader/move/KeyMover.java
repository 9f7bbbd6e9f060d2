package lockstep.shard.leader.move;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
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
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.state.Command;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the moves of keys between their homes and pools, and the link commands that follow. */
public final class KeyMover {
  /** Observes the keys that this shard gains and loses. It must not change the state. */
  public interface Listener {
    /** {@code position} increases with each move of {@code key}, unless a recovery intervenes. */
    void onOwnerChanged(ObjectName key, long position);
  }

  /**
   * The size up to which a key moves to a pool, with the code of its validator. It bounds the time
   * for which a key is in transit.
   */
  public static final int MAX_OBJECT_BYTES = 64 << 10;

  /**
   * The same for a key in a pool. A read copies it home even in a shortage, and its return is never
   * refused, so this bounds the memory that neither shard has counted yet.
   */
  private static final int MAX_ADOPTED_OBJECT_BYTES = 2 * MAX_OBJECT_BYTES;

  /** A recalled key stays home for this long, so that the write which waits for it can commit. */
  private static final long RECALL_NANOS = Duration.ofSeconds(5).toNanos();

  /** Bounds the work of a scan's page, and the size of a pool's report. */
  public static final int MAX_MOVED_KEYS = 4096;

  private static final Logger LOGGER = LoggerFactory.getLogger(KeyMover.class);

  private final Term term;
  private final IntSupplier version;
  private final ObjectTable objectTable;
  private final BundleStore bundles;
  private final MovedKeys movedKeys;
  private final AdoptedKeys adoptedKeys;
  private final LinkTransport transport;
  private final GrantedKeys grantedKeys;
  private final Barriers barriers;
  private final CopyRefresher refresher;
  private final ReturnReleaser releaser;
  private final CopyUpdater updater;
  private final Set<ObjectName> queuedKeys = new HashSet<>();
  private final Map<ObjectName, Long> recallNanosByKey = new HashMap<>();
  private Listener listener = (key, position) -> {};

  public KeyMover(
      Term term,
      IntSupplier version,
      ObjectTable objectTable,
      BundleStore bundles,
      MovedKeys movedKeys,
      AdoptedKeys adoptedKeys,
      LinkTransport transport,
      GrantedKeys grantedKeys,
      Barriers barriers,
      CopyRefresher refresher,
      ShardOptions options) {
    this.term = term;
    this.version = version;
    this.objectTable = objectTable;
    this.bundles = bundles;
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
    if (destination != term.shard
        && canMove(key, receiver)
        && !hasShortage(receiver)
        && !queuedKeys.contains(key)) {
      // A lost shard counts as reachable until a timeout, and a key sent to it would wait with it.
      term.context.sendToShardImmediately(receiver, new LinkMessage.OfferKey(key));
    }
  }

  /**
   * A pool that cannot retain further returns adopts no key, so that its keys can always return.
   */
  public void handleOffer(int sender, ObjectName key) {
    if (term.isLocal(key) || releaser.canRetainReturn()) {
      term.context.sendToShard(sender, new LinkMessage.AcceptKey(key));
    }
  }

  /**
   * Returns whether {@code key} must return home from {@code owner} before {@code object} replaces
   * {@code previous}, and starts that return.
   */
  public boolean tryRecallKey(
      ObjectName key, int owner, @Nullable StoredObject previous, StoredObject object) {
    long bytes = countBytes(object);
    int home = term.shardMap.getOwner(key);
    if (bytes <= MAX_ADOPTED_OBJECT_BYTES || owner == home || bytes <= countBytes(previous)) {
      return false;
    } else if (home == term.shard) {
      handleRecall(key);
    } else if (version.getAsInt() >= FormatVersion.VERSION_5) {
      term.context.sendToShardImmediately(home, new LinkMessage.RecallKey(key));
    } else if (owner != term.shard) {
      // Version 4 has no message for this, so the key returns after the write.
      return false;
    }
    if (owner == term.shard) {
      // The call would otherwise run again and again until the home has answered.
      term.scheduleUrgently(() -> handleAcceptance(home, key));
    }
    return true;
  }

  /** Returns whether {@code object} is too small for {@link #tryRecallKey}, wherever it is. */
  public static boolean isSmall(StoredObject object) {
    return object.validator() == null && object.countBytes() <= MAX_ADOPTED_OBJECT_BYTES;
  }

  public void handleRecall(ObjectName key) {
    recallNanosByKey.put(key, term.context.nanoTime());
    int pool = movedKeys.findPool(key);
    if (pool != MovedKeys.NOT_MOVED) {
      term.context.sendToShard(pool, new LinkMessage.AcceptKey(key));
    }
  }

  /** Returns the size of {@code object} in a move, which carries the code of its validator. */
  private long countBytes(@Nullable StoredObject object) {
    if (object == null) {
      return 0;
    }
    BundleId bundleId = object.findValidatorBundle();
    byte[] bundle = bundleId == null ? null : bundles.findContent(bundleId);
    return object.countBytes() + (bundle == null ? 0L : bundle.length);
  }

  private boolean exceedsSize(ObjectName key, int maxBytes) {
    return countBytes(objectTable.findObject(key)) > maxBytes;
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
        && isLinkUsable(receiver);
  }

  private boolean canReceive(int receiver) {
    return isLinkUsable(receiver) && !hasShortage(receiver);
  }

  private boolean isLinkUsable(int receiver) {
    return term.context.isShardReachable(receiver) && !transport.isCongested(receiver);
  }

  private boolean hasShortage(int shard) {
    return term.context.getResourcePressures().containsKey(shard);
  }

  /** Only a write under version 4 can have taken a key beyond its limit. */
  private boolean canMoveBack(ObjectName key, int home) {
    return term.shardMap.getOwner(key) == home
        && (releaser.canRetainReturn() || !exceedsSize(key, MAX_ADOPTED_OBJECT_BYTES));
  }

  /** A TTL can gain a second with each move, so a key with one only returns home. */
  private boolean canMoveOut(ObjectName key, int pool) {
    return movedKeys.canUsePool(pool)
        && movedKeys.getKeys().size() < MAX_MOVED_KEYS
        && !hasShortage(pool)
        && !recallNanosByKey.containsKey(key)
        && objectTable.getRecordBytes(key) <= MAX_OBJECT_BYTES
        && !exceedsSize(key, MAX_OBJECT_BYTES)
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
    long nowNanos = term.context.nanoTime();
    recallNanosByKey.values().removeIf(recallNanos -> nowNanos - recallNanos >= RECALL_NANOS);
    // See canMoveBack.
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
