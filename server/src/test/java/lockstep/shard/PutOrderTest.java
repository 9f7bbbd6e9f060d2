package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Puts that depend on earlier ones. */
class PutOrderTest {
  private static final Result DONE = new Result.Done();
  private static final Result NOT_APPLIED = new Result.NotApplied();

  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = ObjectName.of("tasks");

  @BeforeEach
  void createChannel() {
    producer.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
  }

  private Result putAfter(long sequence, long releaseBelow, long precedingPut, String value) {
    Operation put = new Operation.Put(channel, value.getBytes(UTF_8));
    producer.sendMessage(
        new ClientMessage.Request(
            0, producer.sessionId, sequence, releaseBelow, precedingPut, put));
    fixture.settle();
    return producer.results.get(sequence);
  }

  private Result putAll(String... values) {
    List<byte[]> encoded = Stream.of(values).map(value -> value.getBytes(UTF_8)).toList();
    return producer.call(new Operation.PutAll(channel, encoded, 0));
  }

  @Test
  void admitsAPutOnlyIfThePrecedingOneWasAdmitted() {
    assertThat(putAfter(2, 0, 0, "x".repeat(Limits.MAX_VALUE_BYTES + 1)).isRefusal()).isTrue();
    assertThat(putAfter(3, 0, 2, "after a refusal")).isEqualTo(NOT_APPLIED);
    assertThat(putAfter(4, 0, 3, "after that one")).isEqualTo(NOT_APPLIED);
    assertThat(putAfter(5, 5, 4, "after a released result")).isEqualTo(NOT_APPLIED);
    assertThat(putAfter(6, 0, 0, "a")).isEqualTo(DONE);
    assertThat(putAfter(7, 0, 6, "b")).isNull();
    assertThat(putAfter(8, 0, 7, "c")).isNull();
    worker.demand(channel, 9);
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "c");
  }

  @Test
  void addsAllValuesOfOneInputOnceThereIsRoomForOne() {
    assertThat(putAll("a", "b")).isEqualTo(DONE);

    assertThat(putAll()).isEqualTo(DONE);
    assertThat(putAll("d", "e")).isNull();

    fixture.checkReplicas();
    worker.demand(channel, 1);
    assertThat(producer.unanswered).hasSize(1);
    worker.demand(channel, 1);
    assertThat(producer.unanswered).isEmpty();
    worker.demand(channel, 9);
    assertThat(worker.getDeliveredValues()).containsExactly("a", "b", "d", "e");
    producer.call(new Operation.CloseChannel(channel));
    assertThat(putAll()).isEqualTo(new Result.Closed());
  }
}
