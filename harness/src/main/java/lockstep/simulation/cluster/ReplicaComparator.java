package lockstep.simulation.cluster;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import lockstep.checker.EvictionChecker.TimedLog;
import lockstep.checker.ShardLog;
import lockstep.checker.StreamBuffer;
import lockstep.checker.ViolationException;
import lockstep.shard.state.Command;
import lockstep.simulation.environment.Checksums;
import lockstep.simulation.environment.Scheduler;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Checks that replicas commit the same log, and that the same log gives the same state. */
final class ReplicaComparator {
  private record ShardIndex(int shard, long index) {}

  private record Report(long hash, String source) {}

  /** A log entry or, if {@code entry} is null, {@code step}. */
  private record Change(
      long previousHash, byte @Nullable [] entry, ShardLog.@Nullable Step step, long time) {}

  final LeaderActivity leaderActivity = new LeaderActivity();
  final StreamBuffer snapshotBuffer = new StreamBuffer();
  final RandomMoves randomMoves;
  final Set<ReachedLimit> reachedLimits = EnumSet.noneOf(ReachedLimit.class);

  /** Null if the servers have the limits of the product. */
  @Nullable ScaledLimits limits;

  private final Scheduler scheduler;
  private final Long2ObjectMap<Change> changesByLogHash = new Long2ObjectOpenHashMap<>();
  private final Map<Long, byte[]> seedsByLogHash = new HashMap<>();
  private final Map<Integer, Long> lastIndexesByShard = new HashMap<>();
  private final Map<Integer, Long> lastUncheckedIndexesByShard = new HashMap<>();
  private final Map<ShardIndex, Report> committedLogHashes = new HashMap<>();
  private final Long2ObjectMap<Report> stateHashesByLogHash = new Long2ObjectOpenHashMap<>();

  ReplicaComparator(Scheduler scheduler, RandomMoves randomMoves) {
    this.scheduler = scheduler;
    this.randomMoves = randomMoves;
  }

  void recordEntry(int shard, LogPosition previous, byte[] entry, LogPosition next) {
    changesByLogHash.putIfAbsent(
        next.hash(), new Change(previous.hash(), entry, null, scheduler.getTime()));
    lastIndexesByShard.merge(shard, next.index(), Math::max);
  }

  /** Records a change of the state outside the log. */
  void recordStep(LogPosition previous, ShardLog.Step step, LogPosition next) {
    changesByLogHash.putIfAbsent(
        next.hash(), new Change(previous.hash(), null, step, scheduler.getTime()));
  }

  /** Returns the position of {@code snapshot}, which a restore has made a shard's first state. */
  LogPosition recordSeed(byte[] snapshot) {
    LogPosition position = new LogPosition(0, Checksums.computeChecksum(snapshot, snapshot.length));
    seedsByLogHash.putIfAbsent(position.hash(), snapshot);
    return position;
  }

  /** Returns the log that has {@code logHash}. */
  TimedLog findLog(int shard, int shardCount, long logHash) {
    ArrayDeque<Change> changes = new ArrayDeque<>();
    long hash = logHash;
    for (Change change;
        (change = changesByLogHash.get(hash)) != null;
        hash = change.previousHash()) {
      changes.addFirst(change);
    }
    List<ShardLog.Step> steps = new ArrayList<>();
    LongArrayList stepTimes = new LongArrayList();
    for (Change change : changes) {
      byte[] entry = change.entry();
      if (entry == null) {
        steps.add(Objects.requireNonNull(change.step()));
        stepTimes.add(change.time());
        continue;
      }
      for (WireReader reader = new WireReader(entry); reader.hasRemaining(); ) {
        steps.add(new ShardLog.LoggedCommand(Command.CODEC.read(reader)));
        stepTimes.add(change.time());
      }
    }
    return new TimedLog(
        new ShardLog(shard, shardCount, seedsByLogHash.get(hash), steps), stepTimes);
  }

  /** From now on, an entry of {@code shard} that exists already may be applied uncommitted. */
  void allowUncommittedEntries(int shard) {
    lastUncheckedIndexesByShard.put(shard, lastIndexesByShard.getOrDefault(shard, 0L));
  }

  void forgetCommittedLogs() {
    committedLogHashes.clear();
  }

  /** Reports that the committed entries up to {@code index} have the hash {@code logHash}. */
  void checkCommittedLog(int shard, long index, long logHash, String source) {
    if (index <= lastUncheckedIndexesByShard.getOrDefault(shard, -1L)) {
      return;
    }
    Report first =
        committedLogHashes.putIfAbsent(new ShardIndex(shard, index), new Report(logHash, source));
    if (first != null && first.hash != logHash) {
      throw new ViolationException(
          "log agreement",
          "%s and %s applied different entries of shard %d up to index %d"
              .formatted(first.source, source, shard, index));
    }
  }

  /** Reports that the entries with {@code logHash}, committed or not, gave {@code stateHash}. */
  void checkState(int shard, long index, long logHash, long stateHash, String source) {
    Report first = stateHashesByLogHash.putIfAbsent(logHash, new Report(stateHash, source));
    if (first != null && first.hash != stateHash) {
      throw new ViolationException(
          "state agreement",
          "%s and %s have different states after the same entries of shard %d up to index %d"
              .formatted(first.source, source, shard, index));
    }
  }
}
