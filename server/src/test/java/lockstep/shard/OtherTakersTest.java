package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the other takers of a channel may do to one that waits. */
class OtherTakersTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient client = fixture.connect(0);
  private final ObjectName channel = ObjectName.of("tasks");

  @BeforeEach
  void createChannel() {
    client.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
  }

  private Result awaitNoticeBehindDeadClients(int deadCount) {
    for (int index = 0; index < deadCount; index++) {
      TestClient dead = fixture.connect(0);
      dead.call(new Operation.AwaitNotice(channel));
      dead.connection.close();
    }
    fixture.advanceTime(Duration.ofSeconds(10));
    long wait = client.send(new Operation.AwaitNotice(channel));
    client.put(channel, "task");
    fixture.advanceTime(Duration.ofSeconds(1));
    return client.results.get(wait);
  }

  @Test
  void takeClauseGetsItsNoticeBehindOneDeadClient() {
    assertThat(awaitNoticeBehindDeadClients(1)).isInstanceOf(Result.Notified.class);
  }

  @Test
  @ExpectedToFail(
      value = "each dead client that waited in alts! delays the notice by a tick",
      withExceptions = AssertionError.class)
  void takeClauseGetsItsNoticeBehindManyDeadClients() {
    assertThat(awaitNoticeBehindDeadClients(100)).isInstanceOf(Result.Notified.class);
  }

  private List<ServerMessage.ChannelDrained> closeBesideBusyConsumer(int windowSize) {
    TestClient busy = fixture.connect(0);
    client.put(channel, "last");
    busy.call(new Operation.SetWindow(channel, busy.takerEpoch, 1, windowSize));
    client.demand(channel, 1);
    client.call(new Operation.CloseChannel(channel));
    return client.findMessages(ServerMessage.ChannelDrained.class);
  }

  @Test
  void takeOutlastsAConsumerWhoseOnlyHandlerIsBusy() {
    assertThat(closeBesideBusyConsumer(1)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a consumer with a free handler counts as waiting, although it holds a value",
      withExceptions = AssertionError.class)
  void takeOutlastsAConsumerWithABusyAndAFreeHandler() {
    assertThat(closeBesideBusyConsumer(2)).isEmpty();
  }
}
