package lockstep.admin.client;

import java.util.List;
import lockstep.protocol.ChannelStatistics;
import lockstep.shard.inspection.ShardReport;

/** The rankings of {@code inspect} and the status page. Component names are the JSON keys. */
public record RankingReport(List<ChannelRow> channels, List<KeyRow> keys) {
  /** The {@link ChannelStatistics} of the channel {@code name}. */
  public record ChannelRow(
      String name,
      int bufferedCount,
      int delayedCount,
      int heldCount,
      int takerCount,
      long oldestAgeMs) {}

  /** An estimate from a sample. */
  public record KeyRow(String name, double requestsPerSecond) {}

  /** Merges {@code parts}, which are {@link ShardReport.Rankings}, into {@code limit} rows each. */
  public static RankingReport create(List<? extends ShardReport> parts, int limit) {
    ShardReport.Rankings rankings = ShardReport.Rankings.merge(parts, limit);
    return new RankingReport(
        rankings.backlogs().stream().map(RankingReport::createRow).toList(),
        rankings.keyRates().stream()
            .map(rate -> new KeyRow(rate.name().toString(), rate.requestsPerSecond()))
            .toList());
  }

  private static ChannelRow createRow(ShardReport.Backlog backlog) {
    ChannelStatistics statistics = backlog.statistics();
    return new ChannelRow(
        backlog.name().toString(),
        statistics.bufferedCount(),
        statistics.delayedCount(),
        statistics.heldCount(),
        statistics.takerCount(),
        statistics.oldestAgeMillis());
  }
}
