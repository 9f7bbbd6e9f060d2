package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The outputs of one transducer step that are split over several parked requests. */
class PutContinuationTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);
  private long firstSequence;

  @BeforeEach
  void parkTwoSplitPuts() {
    producer.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    worker.put(channel, "buffered");
    firstSequence = putPart("a1", false);
    putPart("a2", true);
    worker.put(channel, "other");
    putPart("a3", true);
    putPart("b1", false);
    putPart("b2", true);
    fixture.checkReplicas();
  }

  private long putPart(String value, boolean isContinuation) {
    return producer.send(
        new Operation.PutAll(channel, List.of(value.getBytes(UTF_8)), 0, isContinuation));
  }

  @Test
  void closedSessionPutsNoContinuation() {
    producer.sendMessage(new ClientMessage.CloseSession(0));
    worker.demand(channel, 10);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "other");
    fixture.checkReplicas();
  }

  @Test
  void abandonedPutCancelsOnlyItsOwnContinuations() {
    producer.abandon(firstSequence);
    worker.demand(channel, 10);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "other", "b1", "b2");
    assertThat(producer.results.get(firstSequence + 2)).isEqualTo(new Result.NotApplied());
    fixture.checkReplicas();
  }

  @Test
  void admittedPutBringsAllItsContinuations() {
    worker.demand(channel, 1);
    producer.sendMessage(new ClientMessage.CloseSession(0));
    worker.demand(channel, 10);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "a1", "a2", "a3", "other");
    fixture.checkReplicas();
  }

  @Test
  void abandonedPlainPutKeepsTheFinalOutputBehindIt() {
    long plainSequence = producer.send(new Operation.Put(channel, "plain".getBytes(UTF_8)));
    long finalSequence = putPart("final", true);
    producer.abandon(plainSequence);
    worker.demand(channel, 10);
    assertThat(producer.results.get(plainSequence)).isEqualTo(new Result.NotApplied());
    assertThat(producer.results.get(finalSequence)).isEqualTo(new Result.Done());
    assertThat(worker.getDeliveredValues())
        .containsExactly("buffered", "a1", "a2", "a3", "other", "b1", "b2", "final");
    fixture.checkReplicas();
  }

  @Test
  void closedSessionPutsNoFinalOutputBehindAPlainPut() {
    producer.send(new Operation.Put(channel, "plain".getBytes(UTF_8)));
    putPart("final", true);
    worker.demand(channel, 4);
    producer.sendMessage(new ClientMessage.CloseSession(0));
    worker.demand(channel, 10);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "a1", "a2", "a3", "other");
    fixture.checkReplicas();
  }
}
