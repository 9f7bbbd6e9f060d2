package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ValueListing;
import lockstep.protocol.ValueState;
import lockstep.shard.inspection.MonitoredChannel;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChannelStatisticsTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient client = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);

  @BeforeEach
  void createChannel() {
    client.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 8)));
  }

  private ChannelStatistics getStatistics() {
    return ((Result.Statistics) client.call(new Operation.GetStatistics(channel))).statistics();
  }

  @Test
  void countsValuesByState() {
    assertThat(getStatistics()).isEqualTo(new ChannelStatistics(0, 0, 0, 0, 0));
    List.of("a", "b", "c", "d", "e", "f").forEach(value -> client.put(channel, value));
    client.demand(channel, 3);
    client.call(new Operation.DelayedNack(client.deliveries.get(0).id(), 1000));
    assertThat(getStatistics()).isEqualTo(new ChannelStatistics(3, 1, 2, 1, 0));
  }

  @Test
  void listingHasTheHolderAndTheAgeAfterAFailoverThatTheHolderMisses() {
    client.put(channel, "hung");
    client.demand(channel, 1);
    fixture.advanceTime(Duration.ofSeconds(65));
    Operation peek = new Operation.PeekValues(channel, ValueState.HELD, 20);
    ValueListing.Entry before = ((Result.Peeked) client.call(peek)).listing().entries().get(0);
    assertThat(before.holder()).startsWith("client ");
    assertThat(before.ageMillis()).isEqualTo(65_000);

    fixture.checkReplicas();
    client.connection.freeze();
    fixture.failOver(0);

    ValueListing.Entry after =
        ((Result.Peeked) fixture.connect(0).call(peek)).listing().entries().get(0);
    assertThat(after.holder()).isEqualTo(before.holder());
    assertThat(after.ageMillis()).isBetween(55_000L, 65_000L);
  }

  private List<MonitoredChannel> measureChannels(ShardFixture monitored) {
    return ((ShardReport.Monitored)
            monitored.shards.get(0).leader.inspect(new ShardQuery.MeasureMonitored()).get())
        .channels();
  }

  @Test
  void monitorReportsPresentAgesAndBoundsItsChannels() {
    ShardFixture monitored =
        new ShardFixture(
            1, ShardOptions.DEFAULTS.withMonitoredChannels(List.of("reply/*", "idle")));
    TestClient worker = monitored.connect(0);
    ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 8);
    IntStream.range(0, 300)
        .forEach(
            index ->
                worker.call(new Operation.CreateChannel(ObjectName.of("reply/" + index), buffer)));
    worker.call(new Operation.CreateChannel(ObjectName.of("idle"), buffer));
    ObjectName busy = ObjectName.of("reply/299");
    monitored.advanceTime(Duration.ofSeconds(1));
    worker.put(busy, "hung");
    worker.demand(busy, 1);
    monitored.advanceTime(Duration.ofSeconds(2));
    worker.put(busy, "waiting");
    monitored.advanceTime(Duration.ofSeconds(1));

    assertThat(measureChannels(monitored))
        .hasSize(256)
        .contains(
            new MonitoredChannel("reply/299", "channel", 1, 0, 1, 1, 1000, 3000),
            new MonitoredChannel("idle", "channel", 0, 0, 0, 0, 0, 0));
  }

  @Test
  void reportsAgeOfOldestBufferedValueAcrossFailover() {
    fixture.advanceTime(Duration.ofSeconds(3));
    client.put(channel, "old");
    assertThat(getStatistics().oldestAgeMillis()).isZero();
    fixture.advanceTime(Duration.ofSeconds(2));
    client.put(channel, "new");
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(getStatistics().oldestAgeMillis()).isEqualTo(3000);
    client.demand(channel, 1);
    assertThat(getStatistics().oldestAgeMillis()).isEqualTo(1000);

    fixture.advanceTime(Duration.ofSeconds(60));
    fixture.checkReplicas();
    fixture.failOver(0);
    client.reconnect();
    assertThat(getStatistics().oldestAgeMillis()).isBetween(51_000L, 61_000L);
  }
}
