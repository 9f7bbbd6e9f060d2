package lockstep.shard.leader.policy;

import static lockstep.shard.access.AccessPolicy.PRIMARY_SHARD;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import lockstep.shard.LinkMessage;
import lockstep.shard.access.AccessTable;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.leader.access.QuotaGuard;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/**
 * Tells each shard how much of each quota the others use. They report to shard 0, which answers
 * with the sums. While it is down, each shard keeps the last sums. None of that is logged.
 */
public final class UsageExchange {
  /** Any message can be lost, so each is repeated at this interval. */
  private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Keeps the measurement of many channels below a hundredth of the shard's time. */
  private static final long PAUSE_NANOS_PER_CHANNEL = 20_000;

  /** The changes that all shards withhold add up to at most this fraction of the free room. */
  private static final int UNREPORTED_DIVISOR = 4;

  private final Term term;
  private final AccessTable table;
  private final QuotaGuard quotas;

  /** By shard, the last usage that it has sent and was sent, for the present revision. */
  private final long[] @Nullable [] receivedBytes;

  private final long[] @Nullable [] sentBytes;

  /** Whether {@link #quotas} has the usage of the other shards for the present revision. */
  private boolean hasSums;

  private long nextMeasurementNanos;
  private long nextRepeatNanos;

  public UsageExchange(Term term, AccessTable table) {
    this.term = term;
    this.table = table;
    quotas = term.quotas;
    receivedBytes = new long[term.shardMap.shardCount()][];
    sentBytes = new long[term.shardMap.shardCount()][];
    nextMeasurementNanos = term.context.nanoTime();
    nextRepeatNanos = nextMeasurementNanos;
  }

  void adoptQuotas() {
    quotas.adoptQuotas();
    hasSums = false;
    nextMeasurementNanos = term.context.nanoTime();
    Arrays.fill(receivedBytes, null);
    Arrays.fill(sentBytes, null);
  }

  void handleUsage(int source, LinkMessage.QuotaUsage usage) {
    if (usage.revision() != table.getPolicy().revision()
        || usage.byteCounts().size() != table.getPolicy().quotas().size()) {
      return;
    }
    long[] byteCounts = usage.byteCounts().stream().mapToLong(Long::longValue).toArray();
    if (receivedBytes[source] == null) {
      // The sender may have dropped a message that preceded its copy of this revision.
      sentBytes[source] = null;
    }
    receivedBytes[source] = byteCounts;
    if (term.shard != PRIMARY_SHARD) {
      setRemoteBytes(byteCounts);
    }
  }

  private void setRemoteBytes(long[] byteCounts) {
    quotas.setRemoteBytes(byteCounts);
    hasSums = true;
  }

  void handleReset(int shard) {
    sentBytes[shard] = null;
  }

  void handleTick() {
    if (!quotas.hasQuotas()) {
      return;
    } else if (table.isCounting()) {
      term.appendCommand(new Command.CountQuotaUsage());
      return;
    }
    long nowNanos = term.context.nanoTime();
    if (nowNanos - nextMeasurementNanos >= 0) {
      nextMeasurementNanos = nowNanos + PAUSE_NANOS_PER_CHANNEL * quotas.measureUsage();
    }
    if (nowNanos - nextRepeatNanos >= 0) {
      nextRepeatNanos = nowNanos + REPEAT_NANOS;
      Arrays.fill(sentBytes, null);
    }
    if (term.shard != PRIMARY_SHARD) {
      sendUsage(PRIMARY_SHARD, quotas.getLocalBytes());
    } else if (hasAllReports()) {
      sendSums();
    }
  }

  /** A shard that is unreachable counts with its last report, or as empty. */
  private boolean hasAllReports() {
    for (int shard = 0; shard < receivedBytes.length; shard++) {
      if (shard != term.shard
          && receivedBytes[shard] == null
          && term.context.isShardReachable(shard)) {
        return false;
      }
    }
    return true;
  }

  private void sendSums() {
    long[] localBytes = quotas.getLocalBytes();
    long[] remoteBytes = new long[localBytes.length];
    for (long[] report : receivedBytes) {
      for (int index = 0; report != null && index < report.length; index++) {
        remoteBytes[index] += report[index];
      }
    }
    setRemoteBytes(remoteBytes);
    for (int shard = 0; shard < receivedBytes.length; shard++) {
      long[] report = receivedBytes[shard];
      if (report != null) {
        long[] sums = new long[report.length];
        Arrays.setAll(sums, index -> localBytes[index] + remoteBytes[index] - report[index]);
        sendUsage(shard, sums);
      }
    }
  }

  private void sendUsage(int shard, long[] byteCounts) {
    long[] previous = sentBytes[shard];
    if (previous == null || isSignificantChange(previous, byteCounts)) {
      sentBytes[shard] = byteCounts;
      term.context.sendToShardImmediately(
          shard,
          new LinkMessage.QuotaUsage(table.getPolicy().revision(), LongArrayList.wrap(byteCounts)));
    }
  }

  private boolean isSignificantChange(long[] previous, long[] current) {
    long divisor = (long) UNREPORTED_DIVISOR * sentBytes.length;
    for (int index = 0; index < current.length; index++) {
      long toleranceBytes = Math.max(quotas.estimateFreeBytes(index), 0) / divisor;
      if (Math.abs(current[index] - previous[index]) > toleranceBytes) {
        return true;
      }
    }
    return false;
  }

  /** Answers {@link lockstep.shard.inspection.ShardQuery.DescribeAccess}. */
  public ShardReport.Access createReport() {
    var unused = quotas.measureUsage();
    return new ShardReport.Access(
        term.shard,
        table.getPolicy(),
        LongArrayList.wrap(quotas.getLocalBytes()),
        !quotas.hasQuotas() || hasSums);
  }
}
