package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.Footprint;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Claim;
import org.jspecify.annotations.Nullable;

/** The attempts that this shard coordinates, and the reports that each of them awaits. */
final class RunningAttempts {
  /** Attempts with one participant at which further transactions for it are parked. */
  private static final int MAX_ATTEMPTS_PER_LINK = 16_384;

  private static final long QUERY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final LeaderLog log;
  private final ShardState state;
  private final LinkTransport transport;
  private final RemoteWrites remoteWrites;

  /** Called for an attempt that waits for an unreachable shard or a stuck key; must end it. */
  private final Consumer<RunningTransaction> onStalled;

  /** By attempt id, ordered by the time of the last check. */
  private final Long2ObjectLinkedOpenHashMap<RunningTransaction> attempts =
      new Long2ObjectLinkedOpenHashMap<>();

  private final int[] attemptCountsByShard;

  RunningAttempts(
      LeaderLog log,
      LinkTransport transport,
      RemoteWrites remoteWrites,
      Consumer<RunningTransaction> onStalled) {
    this.log = log;
    this.transport = transport;
    this.remoteWrites = remoteWrites;
    this.onStalled = onStalled;
    state = log.state;
    attemptCountsByShard = new int[state.shardCount];
  }

  @Nullable RunningTransaction findTransaction(long attemptId) {
    return attempts.get(attemptId);
  }

  List<RunningTransaction> copyTransactions() {
    return List.copyOf(attempts.values());
  }

  boolean canBegin(RunningTransaction transaction) {
    for (IntIterator shards = transaction.getFootprintsByShard().keySet().iterator();
        shards.hasNext(); ) {
      int shard = shards.nextInt();
      if (shard != state.shard
          && (!log.context.isShardReachable(shard)
              || attemptCountsByShard[shard] >= MAX_ATTEMPTS_PER_LINK
              || transport.isCongested(shard))) {
        return false;
      }
    }
    return !needsStuckKey(transaction);
  }

  /**
   * A transaction on one key stays in that key's queue, which keeps a session's writes in order.
   */
  private boolean needsStuckKey(RunningTransaction transaction) {
    Footprint local = transaction.getFootprintsByShard().get(state.shard);
    return local != null
        && !transaction.hasSingleKey()
        && ParticipantLeader.hasStuckKey(log, local);
  }

  /** Adds the attempt whose {@code Begin} was just appended. */
  void addAttempt(RunningTransaction transaction, Claim claim) {
    transaction.claim = claim;
    transaction.lastCheckNanos = log.context.nanoTime();
    attempts.put(claim.getAttemptId(), transaction);
    remoteWrites.addKeys(transaction.getFootprint().keys(), transaction.remoteKeys);
    awaitReports(transaction, transaction.getFootprintsByShard().keySet());
  }

  /** Discards what {@code shards} reported before the command that each was just sent. */
  void awaitReports(RunningTransaction transaction, IntSet shards) {
    for (IntIterator iterator = shards.iterator(); iterator.hasNext(); ) {
      int shard = iterator.nextInt();
      if (shard == state.shard) {
        continue;
      }
      RunningTransaction.Part part = transaction.parts.get(shard);
      if (part == null) {
        part = new RunningTransaction.Part();
        transaction.parts.put(shard, part);
        attemptCountsByShard[shard]++;
      }
      part.commandCount = state.links.getLink(shard).getSentCount();
      part.entryIndex = log.getStateIndex();
      part.values = null;
      part.isBlocked = false;
      part.isRecalled = false;
    }
  }

  /** Gives back the keys that were recalled, and returns whether there were any. */
  boolean yieldKeys(RunningTransaction transaction, Claim claim) {
    boolean hasYielded = false;
    for (int shard : transaction.parts.keySet().toIntArray()) {
      if (transaction.parts.get(shard).isRecalled) {
        log.appendCommand(new Command.Yield(claim.getAttemptId(), shard));
        awaitReports(transaction, IntSet.of(shard));
        hasYielded = true;
      }
    }
    return hasYielded;
  }

  Map<ObjectName, LinkMessage.KeyState> collectRemoteObjects(RunningTransaction transaction) {
    Map<ObjectName, LinkMessage.KeyState> objects = new HashMap<>();
    for (RunningTransaction.Part part : transaction.parts.values()) {
      for (LinkMessage.KeyState key : requireNonNull(part.values).objects()) {
        objects.put(key.name(), remoteWrites.getCurrentState(key, part.valuesReceivedCount));
      }
    }
    return objects;
  }

  void forgetAttempt(RunningTransaction transaction) {
    if (transaction.claim != null) {
      attempts.remove(transaction.claim.getAttemptId());
      for (IntIterator shards = transaction.parts.keySet().iterator(); shards.hasNext(); ) {
        attemptCountsByShard[shards.nextInt()]--;
      }
      remoteWrites.removeKeys(transaction.remoteKeys);
      transaction.resetAttempt();
    }
  }

  void handleReset(int shard) {
    if (attemptCountsByShard[shard] == 0) {
      return;
    }
    for (RunningTransaction transaction : attempts.values()) {
      RunningTransaction.Part part = transaction.parts.get(shard);
      if (part != null && part.values == null) {
        sendQuery(transaction, shard);
      }
    }
  }

  void handleTick() {
    long nowNanos = log.context.nanoTime();
    while (!attempts.isEmpty()
        && nowNanos - attempts.get(attempts.firstLongKey()).lastCheckNanos
            >= QUERY_INTERVAL_NANOS) {
      RunningTransaction transaction = attempts.getAndMoveToLast(attempts.firstLongKey());
      transaction.lastCheckNanos = nowNanos;
      checkAttempt(transaction);
    }
  }

  /** Reports a stalled attempt, and otherwise repeats its queries. */
  private void checkAttempt(RunningTransaction transaction) {
    int[] awaitedShards =
        transaction
            .parts
            .keySet()
            .intStream()
            .filter(shard -> transaction.parts.get(shard).values == null)
            .toArray();
    if (needsStuckKey(transaction)
        || !Arrays.stream(awaitedShards).allMatch(log.context::isShardReachable)) {
      onStalled.accept(transaction);
      return;
    }
    for (int shard : awaitedShards) {
      sendQuery(transaction, shard);
    }
  }

  private void sendQuery(RunningTransaction transaction, int shard) {
    log.context.sendToShard(
        shard, new LinkMessage.Query(requireNonNull(transaction.claim).getAttemptId()));
  }
}
