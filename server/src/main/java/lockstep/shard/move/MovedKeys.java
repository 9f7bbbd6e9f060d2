package lockstep.shard.move;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.invariant.Invariants;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.KeyImage;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.LinkTable;
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.object.WatchTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.transaction.ClaimTable;
import lockstep.wire.Codec;

/**
 * The keys of this shard, their home, that a pool owns. Each object stays here as a copy, with its
 * watches.
 *
 * <p>When a link restarts, one side has forgotten commands. The pool then reports its keys, and the
 * home decides which of them it keeps. A home that has forgotten commands may have moved any key,
 * so it is suspended, and owns none, until every pool has reported.
 */
public final class MovedKeys {
  /** The shards below this number can be pools. */
  public static final int MAX_POOL_COUNT = Limits.MAX_POOL_COUNT;

  public static final int NOT_MOVED = -1;

  /** The heap that an entry of this table or of {@link AdoptedKeys} takes, beyond its name. */
  static final int ENTRY_OVERHEAD_BYTES = 160;

  /** That of a copy from which no mirrored write continues. */
  private static final long UNKNOWN_VERSION = -1;

  /** The last move id of a home that has lost its whole state, until every pool has reported. */
  private static final long LOST_MOVE_ID = -1;

  private enum Status {
    CONFIRMED,
    /** The link has restarted, and the pool has not reported the move since. */
    UNCONFIRMED,
    /** The key has arrived at the suspended home. */
    RETURNED
  }

  /**
   * @param moveId increases with each move from this home
   * @param version counts the updates of the copy in this move, or is {@link #UNKNOWN_VERSION}
   * @param ttl that of the copy. It runs at the pool, and starts here only if the pool loses the
   *     key
   */
  private record Move(
      ObjectName key, int pool, long moveId, long version, Status status, TimeToLive ttl) {
    Move(ObjectName key, int pool, long moveId, long version, Status status) {
      this(key, pool, moveId, version, status, TimeToLive.UNLIMITED);
    }

    Move withCopy(long newVersion, TimeToLive newTtl) {
      return new Move(key, pool, moveId, newVersion, status, newTtl);
    }

    Move asUnconfirmed() {
      return status == Status.RETURNED
          ? this
          : new Move(key, pool, moveId, version, Status.UNCONFIRMED, ttl);
    }
  }

  private record Header(
      long lastMoveId, long moveCount, int awaitedPoolMask, boolean isSuspended) {}

  private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);
  private static final Codec<Move> MOVE_CODEC = Codec.of(Move.class);

  private final int poolMask;
  private final ObjectTable objects;
  private final WatchTable watches;
  private final ClaimTable claims;
  private final LinkTable links;
  private final KeyImages images;
  private final Map<ObjectName, Move> moves = new LinkedHashMap<>();
  private long lastMoveId;
  private long moveCount;

  /** One bit for each pool that has not reported since the restart of its link. */
  private int awaitedPoolMask;

  private boolean isSuspended;

  public MovedKeys(
      int shard,
      int shardCount,
      ObjectTable objects,
      BundleStore bundles,
      WatchTable watches,
      ClaimTable claims,
      LinkTable links) {
    poolMask = ((1 << Math.min(shardCount, MAX_POOL_COUNT)) - 1) & ~getPoolBit(shard);
    this.objects = objects;
    this.watches = watches;
    this.claims = claims;
    this.links = links;
    images = new KeyImages(objects, bundles);
  }

  private static int getPoolBit(int shard) {
    return shard >= 0 && shard < MAX_POOL_COUNT ? 1 << shard : 0;
  }

  /** Returns the pool that owns {@code key} or has it on its way, or {@link #NOT_MOVED}. */
  public int findPool(ObjectName key) {
    Move move = moves.isEmpty() ? null : moves.get(key);
    return move == null ? NOT_MOVED : move.pool();
  }

  public Set<ObjectName> getKeys() {
    return Collections.unmodifiableSet(moves.keySet());
  }

  /** Returns the keys for which no report or return has arrived since their link restarted. */
  public List<ObjectName> listUnconfirmedKeys() {
    return moves.values().stream()
        .filter(move -> move.status() == Status.UNCONFIRMED)
        .map(Move::key)
        .toList();
  }

  public long getMoveCount() {
    return moveCount;
  }

  public boolean isSuspended() {
    return isSuspended;
  }

  /** Records that this empty home replaces one of which no copy survives. */
  public void markStateLost() {
    lastMoveId = LOST_MOVE_ID;
  }

  /** Returns whether any write may have followed a return that a pool repeats. */
  public boolean hasLostState() {
    return lastMoveId == LOST_MOVE_ID;
  }

  public boolean isAwaiting(int pool) {
    return (awaitedPoolMask & getPoolBit(pool)) != 0;
  }

  public boolean isAwaitingAnyPool() {
    return awaitedPoolMask != 0;
  }

  /** Returns whether {@code shard} is a pool that agrees with this home on its keys. */
  public boolean canUsePool(int shard) {
    return !isSuspended && (poolMask & ~awaitedPoolMask & getPoolBit(shard)) != 0;
  }

  /** Returns the number of objects that are copies. */
  public long countCopies() {
    return moves.keySet().stream().filter(key -> objects.getRecordBytes(key) > 0).count();
  }

  public long estimateHeapBytes() {
    return estimateHeapBytes(moves.keySet());
  }

  static long estimateHeapBytes(Set<ObjectName> keys) {
    return keys.stream().mapToLong(key -> ENTRY_OVERHEAD_BYTES + key.getBytes().length).sum();
  }

  /** Gives {@code key}, which this shard owns and which has no claim, to {@code pool}. */
  public void moveOut(ObjectName key, int pool) {
    Invariants.check(
        canUsePool(pool) && !moves.containsKey(key) && !claims.hasClaim(key),
        "move %d to pool %d is of a key that is claimed or not owned",
        lastMoveId + 1,
        pool);
    moveCount++;
    moves.put(key, new Move(key, pool, ++lastMoveId, 0, Status.CONFIRMED));
    links.sendCommand(
        pool,
        new LinkCommand.Adopt(
            key,
            lastMoveId,
            claims.takeNextPosition(),
            images.readImage(key, KeyImage.Lag.NONE, null),
            watches.isWatched(key)));
  }

  /** Asks the pool of {@code key} for a {@link LinkCommand.Copy} with {@code nonce}. */
  public void requestCopy(ObjectName key, long nonce, boolean isWatched) {
    links.sendCommand(findPool(key), new LinkCommand.Refresh(key, nonce, isWatched));
  }

  /**
   * Applies {@code command}, unless it disagrees with this state. A restarted link repeats updates,
   * and a deposed leader can receive one that is based on what its successor sent.
   */
  public void applyCommand(int pool, LinkCommand.ToHome command) {
    if (command instanceof LinkCommand.ReportKeys report) {
      acceptReport(pool, report);
    } else if (command instanceof LinkCommand.Return returned) {
      acceptReturn(pool, returned);
    } else {
      LinkCommand.Update update = (LinkCommand.Update) command;
      Move move = moves.get(update.key());
      if (move == null || move.pool() != pool || move.moveId() != update.moveId()) {
        return;
      } else if (update instanceof LinkCommand.Mirror mirror) {
        acceptMirror(move, mirror);
      } else {
        acceptCopy(move, (LinkCommand.Copy) update);
      }
    }
  }

  private void acceptMirror(Move move, LinkCommand.Mirror mirror) {
    boolean hasBase =
        mirror.write() instanceof ObjectWrite.Replace replace
            ? images.hasBundle(replace.object(), mirror.bundle())
            : objects.canApply(mirror.write());
    if (hasBase && mirror.version() == move.version() + 1) {
      images.installBundle(mirror.bundle());
      TimeToLive ttl =
          mirror.write() instanceof ObjectWrite.Delete ? TimeToLive.UNLIMITED : move.ttl();
      if (mirror.write() instanceof ObjectWrite.SetTtl setTtl) {
        ttl = setTtl.ttl();
      } else {
        objects.applyWrite(mirror.write());
      }
      moves.put(move.key(), move.withCopy(mirror.version(), ttl));
    }
  }

  private void acceptCopy(Move move, LinkCommand.Copy copy) {
    KeyImage image = copy.image();
    if (image != null
        && copy.version() > move.version()
        && images.hasBundle(image.object(), image.bundle())) {
      updateCopy(move.key(), image);
      moves.put(move.key(), move.withCopy(copy.version(), copy.ttl()));
    }
  }

  /**
   * Installs {@code image}. The watches of the copy report the writes that it lacked as skipped.
   */
  private void updateCopy(ObjectName key, KeyImage image) {
    StoredObject object = image.object();
    if (object == null || image.lag() == KeyImage.Lag.DELETION) {
      watches.recordSkip(key);
      objects.applyWrite(new ObjectWrite.Delete(key));
    }
    // A forced home can lack mirrored writes of which the pool counts none as missing.
    StoredObject copy = watches.isWatched(key) ? objects.findObject(key) : null;
    images.installImage(key, image);
    if (copy != null
        && object != null
        && (image.lag() != KeyImage.Lag.NONE || !Arrays.equals(copy.value(), object.value()))) {
      watches.recordSkip(key);
    }
  }

  /** A restarted link repeats the retained returns, which may be from earlier moves. */
  private void acceptReturn(int pool, LinkCommand.Return returned) {
    ObjectName key = returned.key();
    if (!isLatestMove(key, pool, returned.moveId())) {
      return;
    } else if (isSuspended) {
      // Another pool may yet report an earlier or a later move of the key.
      moves.put(key, new Move(key, pool, returned.moveId(), UNKNOWN_VERSION, Status.RETURNED));
    } else {
      moves.remove(key);
    }
    updateCopy(key, returned.image());
    objects.applyWrite(new ObjectWrite.SetTtl(key, returned.ttl()));
    claims.recordPosition(returned.position());
  }

  /** Returns whether this is the recorded move of {@code key}, or a later one that is forgotten. */
  private boolean isLatestMove(ObjectName key, int pool, long moveId) {
    Move move = moves.get(key);
    if (move != null && moveId <= move.moveId()) {
      return moveId == move.moveId() && pool == move.pool();
    }
    return isSuspended && moveId > lastMoveId;
  }

  /** Stops using {@code shard} as a pool until it has reported, because its link has restarted. */
  public void awaitReport(int shard) {
    awaitedPoolMask |= poolMask & getPoolBit(shard);
    moves.replaceAll((key, move) -> move.pool() == shard ? move.asUnconfirmed() : move);
  }

  /** Gives up every key until the awaited pools have reported, because moves may be forgotten. */
  public void suspend() {
    isSuspended = isAwaitingAnyPool();
  }

  private void acceptReport(int pool, LinkCommand.ReportKeys report) {
    for (LinkCommand.Adoption adoption : report.adoptions()) {
      ObjectName key = adoption.key();
      if (isLatestMove(key, pool, adoption.moveId())) {
        Move move = moves.get(key);
        boolean hasVersion =
            move != null
                && move.moveId() == adoption.moveId()
                && move.version() == adoption.version();
        long version = hasVersion ? adoption.version() : UNKNOWN_VERSION;
        TimeToLive ttl = move == null ? TimeToLive.UNLIMITED : move.ttl();
        moves.put(key, new Move(key, pool, adoption.moveId(), version, Status.CONFIRMED, ttl));
        objects.applyWrite(new ObjectWrite.SetTtl(key, TimeToLive.UNLIMITED));
      }
    }
    awaitedPoolMask &= ~getPoolBit(pool);
    if (!isSuspended) {
      confirmKeys(pool);
    } else if (awaitedPoolMask == 0) {
      isSuspended = false;
      lastMoveId = Math.max(lastMoveId, Epochs.getBase(links.getOwnEpoch()));
      moves.values().forEach(move -> lastMoveId = Math.max(lastMoveId, move.moveId()));
      for (int shard = 0; shard < MAX_POOL_COUNT; shard++) {
        if (canUsePool(shard)) {
          confirmKeys(shard);
        }
      }
    }
  }

  /** Tells {@code pool} which keys it keeps. The copies of its other keys become the objects. */
  private void confirmKeys(int pool) {
    for (Move move : moves.values()) {
      if (move.pool() == pool && move.status() == Status.UNCONFIRMED) {
        objects.applyWrite(new ObjectWrite.SetTtl(move.key(), move.ttl()));
      }
    }
    moves.values().removeIf(move -> move.pool() == pool && move.status() != Status.CONFIRMED);
    List<LinkCommand.Confirmation> confirmations =
        moves.values().stream()
            .filter(move -> move.pool() == pool)
            .map(
                move ->
                    new LinkCommand.Confirmation(
                        move.key(),
                        watches.isWatched(move.key()),
                        move.version() == UNKNOWN_VERSION))
            .toList();
    links.sendCommand(pool, new LinkCommand.ConfirmKeys(confirmations));
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.add(HEADER_CODEC, new Header(lastMoveId, moveCount, awaitedPoolMask, isSuspended));
    snapshot.addAll(MOVE_CODEC, new ArrayList<>(moves.values()));
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    Header header = snapshot.read(HEADER_CODEC);
    lastMoveId = header.lastMoveId();
    moveCount = header.moveCount();
    awaitedPoolMask = header.awaitedPoolMask();
    isSuspended = header.isSuspended();
    snapshot.readAll(MOVE_CODEC).forEach(move -> moves.put(move.key(), move));
  }
}
