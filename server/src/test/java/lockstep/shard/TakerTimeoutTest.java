package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Taker timeouts in combination with the failure timeout, which sets the interval of ticks. */
class TakerTimeoutTest {
  private ShardFixture fixture;
  private TestClient holder;
  private TestClient successor;
  private ObjectName channel;

  private void holdValue(long failureMillis, long takerMillis) {
    Timeouts defaults = Timeouts.DEFAULTS;
    fixture =
        new ShardFixture(
            1,
            new ShardOptions(
                new Timeouts(
                    defaults.sessionTimeout(),
                    Duration.ofMillis(takerMillis),
                    defaults.reconnectTimeout(),
                    Duration.ofMillis(failureMillis))));
    holder = fixture.connect(0);
    successor = fixture.connect(0);
    channel = fixture.createName("tasks", 0);
    holder.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    holder.put(channel, "task");
    holder.demand(channel, 1);
    successor.demand(channel, 1);
    fixture.settle();
    assertThat(holder.getDeliveredValues()).containsExactly("task");
  }

  @ParameterizedTest
  @CsvSource({"50,5000", "250,5000", "6000,5000", "25000,5000", "60000,30000"})
  void redeliversValueOfSilentTaker(long failureMillis, long takerMillis) {
    holdValue(failureMillis, takerMillis);
    holder.connection.freeze();
    fixture.advanceTime(Duration.ofMillis(takerMillis));
    assertThat(successor.deliveries).isEmpty();
    fixture.advanceTime(Duration.ofMillis(2 * failureMillis / 5));
    assertThat(successor.getDeliveredValues()).containsExactly("task");
  }

  @Test
  void redeliversValueOfDisconnectedTakerDespiteLongTicks() {
    holdValue(6000, 5000);
    holder.connection.close();
    fixture.advanceTime(Duration.ofMillis(1200));
    assertThat(successor.getDeliveredValues()).containsExactly("task");
  }

  @Test
  void keepsTakerWhileItsAttachMayWaitBehindOtherInputs() {
    holdValue(250, 5000);
    holder.connection.close();
    fixture.shards.get(0).inputWaitNanos = Duration.ofSeconds(2).toNanos();
    assertRedeliveryAfter(2500, 50);
  }

  @Test
  void keepsTakerBetweenTwoHeartbeats() {
    holdValue(250, 500);
    holder.connection.freeze();
    fixture.advanceTime(Duration.ofMillis(1100));
    assertThat(successor.deliveries).isEmpty();
    fixture.advanceTime(Duration.ofMillis(200));
    assertThat(successor.getDeliveredValues()).containsExactly("task");
  }

  /**
   * Checks that the holder keeps its value for {@code keptMillis}, and loses it in two more ticks.
   */
  private void assertRedeliveryAfter(long keptMillis, long tickMillis) {
    fixture.advanceTime(Duration.ofMillis(keptMillis));
    assertThat(successor.deliveries).isEmpty();
    fixture.advanceTime(Duration.ofMillis(2 * tickMillis));
    assertThat(successor.getDeliveredValues()).containsExactly("task");
  }

  @ParameterizedTest
  @CsvSource({"250,5000", "5000,20000"})
  void waitsForATakerWhoseGatewayIsLostToFindAnother(long failureMillis, long keptMillis) {
    holdValue(failureMillis, 5000);
    holder.connection.loseGateway();
    assertRedeliveryAfter(keptMillis, failureMillis / 5);
  }

  private TestClient disconnectAnotherTaker(String host) {
    TestClient taker = fixture.connect(0);
    taker.host = host;
    taker.demand(channel, 1);
    fixture.settle();
    taker.connection.close();
    return taker;
  }

  @ParameterizedTest
  @CsvSource({"1,500", "4,2000", "20,5000"})
  void grantsTheReconnectTimeoutOncePerDisconnectedHost(int hostCount, long keptMillis) {
    holdValue(250, 5000);
    holder.host = "host-0";
    holder.connection.close();
    for (int index = 0; index < 20; index++) {
      disconnectAnotherTaker("host-" + index % hostCount);
    }
    assertRedeliveryAfter(keptMillis, 50);
  }

  @Test
  void restartsTheReconnectTimeoutWhileOtherClientsReconnect() {
    holdValue(250, 5000);
    holder.connection.close();
    TestClient other = disconnectAnotherTaker(holder.host);
    fixture.advanceTime(Duration.ofMillis(400));
    other.reconnect();
    assertRedeliveryAfter(500, 50);
  }

  @ParameterizedTest
  @CsvSource({"25,500", "100,2000", "400,5000"})
  void grantsManyClientsOfOneHostMoreTimeToReconnect(int clientCount, long keptMillis) {
    holdValue(250, 5000);
    holder.connection.simultaneousDisconnectionCount = clientCount;
    holder.connection.close();
    assertRedeliveryAfter(keptMillis, 50);
  }

  private void runShortTerms(int termCount) {
    for (int term = 0; term < termCount; term++) {
      fixture.failOver(0);
      successor.reconnect();
      fixture.advanceTime(Duration.ofMillis(600));
    }
  }

  @Test
  void expiresOnlyASilentTakerAndItsSessionWhileAllTermsAreShort() {
    holdValue(250, 5000);
    for (int round = 0; round < 3; round++) {
      runShortTerms(11);
      holder.reconnect();
      fixture.settle();
    }
    assertThat(successor.deliveries).isEmpty();
    runShortTerms(16);
    assertThat(successor.getDeliveredValues()).containsExactly("task");
    runShortTerms(300);
    assertThat(fixture.shards.get(0).getStatistics().sessionCount()).isEqualTo(2);
    runShortTerms(500);
    assertThat(fixture.shards.get(0).getStatistics().sessionCount()).isEqualTo(1);
  }

  @Test
  void measuresNoSilenceWhileTheLeaderCannotCommit() {
    holdValue(4750, 15_000);
    TestShard shard = fixture.shards.get(0);
    shard.maxCommitIndex = shard.getLastIndex();
    holder.connection.freeze();
    fixture.advanceTime(Duration.ofSeconds(25));
    shard.maxCommitIndex = Long.MAX_VALUE;
    assertThat(successor.deliveries).isEmpty();
    fixture.advanceTime(Duration.ofSeconds(17));
    assertThat(successor.getDeliveredValues()).containsExactly("task");
  }
}
