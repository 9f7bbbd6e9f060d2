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

/** A close that waits for the final outputs of another session's transducers. */
class FinalOutputTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("batches", 0);
  private long closeSequence;

  @BeforeEach
  void closeWatchedChannel() {
    producer.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    worker.put(channel, "buffered");
    long watchSequence = producer.send(new Operation.AwaitClose(channel));
    long secondWatchSequence = producer.send(new Operation.AwaitClose(channel));
    long ownWatchSequence = worker.send(new Operation.AwaitClose(channel));
    fixture.settle();
    fixture.checkReplicas();
    closeSequence = worker.send(new Operation.CloseChannel(channel));
    fixture.settle();
    fixture.checkReplicas();
    assertThat(producer.results.get(watchSequence)).isEqualTo(new Result.Closed());
    assertThat(producer.results.get(secondWatchSequence)).isEqualTo(new Result.Done());
    assertThat(worker.results.get(ownWatchSequence)).isEqualTo(new Result.Done());
    assertThat(worker.results.get(closeSequence)).isNull();
  }

  private Result putOutput(TestClient client, String value) {
    return client.call(
        new Operation.PutAccumulated(channel, List.of(value.getBytes(UTF_8)), 0, true, 0, false));
  }

  @Test
  void onlyTheWatcherPutsUntilItEndsItsReservation() {
    assertThat(putOutput(worker, "other")).isEqualTo(new Result.Closed());
    assertThat(putOutput(producer, "final")).isInstanceOf(Result.ChannelIdentified.class);
    producer.call(
        new Operation.PutAll(channel, List.of(), Operation.AwaitClose.RESERVATION_SEQUENCE, false));
    assertThat(worker.results.get(closeSequence)).isEqualTo(new Result.Done());
    assertThat(putOutput(producer, "late")).isEqualTo(new Result.Closed());
    worker.demand(channel, 10);
    assertThat(worker.getDeliveredValues()).containsExactly("buffered", "final");
    fixture.checkReplicas();
  }

  @Test
  void closeEndsWithTheWatchersSession() {
    producer.sendMessage(new ClientMessage.CloseSession(0));
    fixture.settle();
    assertThat(worker.results.get(closeSequence)).isEqualTo(new Result.Done());
    fixture.checkReplicas();
  }
}
