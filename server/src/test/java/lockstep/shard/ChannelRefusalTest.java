package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelBuffer.Kind;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The uses that the buffer of a channel excludes are refused with no effect. */
class ChannelRefusalTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private Result createChannel(ChannelBuffer buffer) {
    return producer.call(new Operation.CreateChannel(channel, buffer));
  }

  private static void assertRefusal(Result result, String... messageParts) {
    assertThat(result)
        .isInstanceOfSatisfying(
            Result.Failed.class,
            failed -> {
              assertThat(failed.kind()).isEqualTo(FailureKind.FUNCTION_REJECTED);
              assertThat(failed.message()).contains(messageParts);
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unbufferedChannelRefusesAReservation(boolean canPark) {
    createChannel(null);
    worker.demand(channel, 1);
    assertRefusal(
        producer.call(new Operation.Reserve(channel, canPark)), "alts!", "default of lsa/chan");
    producer.put(channel, "plain");
    fixture.settle();
    assertThat(worker.getDeliveredValues()).containsExactly("plain");
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "1,false", "1,true"})
  void unbufferedChannelRefusesThePutOfATransaction(int origin, boolean isPredicted) {
    createChannel(null);
    worker.demand(channel, 1);
    TestClient client = fixture.connect(origin);
    ObjectName key = fixture.createName("key", origin);
    long transaction =
        client.transact(
            List.of(key),
            List.of(),
            isPredicted ? List.of(channel) : List.of(),
            run -> run.write(key, "written") + run.put(channel, "a"));
    fixture.settle();
    assertThat(client.getFailure(transaction)).isEqualTo(FailureKind.FUNCTION_REJECTED);
    assertThat(fixture.readValue(key)).isEmpty();
    assertThat(worker.deliveries).isEmpty();
  }

  @Test
  void refusedRequeueLeavesItsDeliveryHeld() {
    createChannel(null);
    worker.demand(channel, 1);
    producer.call(new Operation.Put(channel, new byte[] {1}));
    long transaction =
        worker.transact(
            List.of(),
            List.of(worker.deliveries.get(0).id()),
            List.of(channel),
            run -> {
              run.acknowledge(0);
              return "" + run.put(channel, "again");
            });
    fixture.settle();
    assertThat(worker.getFailure(transaction)).isEqualTo(FailureKind.FUNCTION_REJECTED);
    assertThat(worker.call(new Operation.Ack(worker.deliveries.get(0).id())))
        .isEqualTo(new Result.Done());
  }

  @Test
  void wrongPredictionOfAnUnbufferedChannelCommits() {
    createChannel(null);
    TestClient client = fixture.connect(1);
    ObjectName key = fixture.createName("key", 1);
    long transaction =
        client.transact(List.of(key), List.of(), List.of(channel), run -> run.write(key, "a"));
    fixture.settle();
    assertThat(client.getReturned(transaction)).isEqualTo("a");
  }

  @ParameterizedTest
  @CsvSource({
    "UNBUFFERED,0,FIXED,1",
    "FIXED,1,UNBUFFERED,0",
    "DROPPING,2,FIXED,2",
    "DROPPING,2,DROPPING,3",
    "SLIDING,3,SLIDING,2",
    "PROMISE,1,FIXED,1"
  })
  void creationRefusesAConflictingBuffer(Kind kind, int size, Kind otherKind, int otherSize) {
    ChannelBuffer buffer = new ChannelBuffer(kind, size);
    ChannelBuffer other = new ChannelBuffer(otherKind, otherSize);
    createChannel(buffer);
    assertRefusal(createChannel(other), buffer.describe(), other.describe(), "omit the buffer");
    assertThat(List.of(createChannel(buffer), createChannel(null)))
        .containsOnly(new Result.ChannelOpened(buffer));
  }

  @Test
  void fixedBufferKeepsItsFirstSize() {
    Result first = createChannel(new ChannelBuffer(Kind.FIXED, 1));
    assertThat(createChannel(new ChannelBuffer(Kind.FIXED, 2))).isEqualTo(first);
  }
}
