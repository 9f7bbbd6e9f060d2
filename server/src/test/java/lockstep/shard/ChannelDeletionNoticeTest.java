package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelBuffer.Kind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage.ChannelDrained;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that missed messages must learn that a deletion has ended its demand. */
class ChannelDeletionNoticeTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  @BeforeEach
  void startTakeAndLoseOutput() {
    createChannel();
    worker.demand(channel, 1);
    worker.connection.losesOutput = true;
  }

  private void createChannel() {
    producer.call(new Operation.CreateChannel(channel, new ChannelBuffer(Kind.FIXED, 4)));
  }

  private List<ChannelDrained> collectNoticesAfterFailover() {
    worker.messages.clear();
    fixture.checkReplicas();
    fixture.failOver(0);
    List.of(producer, worker).forEach(TestClient::reconnect);
    fixture.settle();
    return worker.findMessages(ChannelDrained.class);
  }

  @Test
  void reportsDeletionOfALostDeliveryUntilDemandIsCancelled() {
    producer.put(channel, "lost");
    producer.call(new Operation.DeleteChannel(channel));
    assertThat(collectNoticesAfterFailover()).hasSize(1);
    worker.call(new Operation.CancelDemand(channel));
    assertThat(collectNoticesAfterFailover()).isEmpty();
  }

  @Test
  void reportsDeletionThatPrecedesLaterDemand() {
    producer.call(new Operation.DeleteChannel(channel));
    createChannel();
    worker.call(new Operation.AddDemand(channel, worker.takerEpoch, 1));
    assertThat(collectNoticesAfterFailover())
        .extracting(ChannelDrained::nextSequence)
        .containsExactly(worker.lastSequence);
  }
}
