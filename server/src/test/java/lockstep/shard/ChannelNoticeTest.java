package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The notices with which the takes of {@code alts!} wait. */
class ChannelNoticeTest {
  private static final Result ONE_NOTICE = new Result.Notified(false);

  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient first = fixture.connect(0);
  private final TestClient second = fixture.connect(0);
  private final ObjectName channel = ObjectName.of("tasks");

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void createChannel(ChannelBuffer.Kind kind, int size) {
    producer.call(new Operation.CreateChannel(channel, new ChannelBuffer(kind, size)));
  }

  private void putValues(String... values) {
    for (String value : values) {
      producer.put(channel, value);
    }
    fixture.settle();
    fixture.checkReplicas();
  }

  /** Leaves {@code first} with the notice for one value, and {@code second} waiting. */
  private void notifyFirstOfTwo() {
    createChannel(ChannelBuffer.Kind.FIXED, 8);
    first.call(new Operation.AwaitNotice(channel));
    second.call(new Operation.AwaitNotice(channel));
    putValues("a");
    assertThat(first.results.get(1L)).isEqualTo(ONE_NOTICE);
    assertThat(second.unanswered).containsOnlyKeys(1L);
  }

  @Test
  void eachValueEndsOneWait() {
    notifyFirstOfTwo();
    assertThat(first.call(new Operation.Poll(channel))).isInstanceOf(Result.Taken.class);
    assertThat(first.call(new Operation.AwaitNotice(channel))).isNull();
    assertThat(second.unanswered).containsOnlyKeys(1L);
    putValues("b");
    assertThat(second.results.get(1L)).isEqualTo(ONE_NOTICE);
    assertThat(first.unanswered).hasSize(1);
  }

  @Test
  void bufferedAndParkedValuesGiveOneNoticeEach() {
    createChannel(ChannelBuffer.Kind.FIXED, 2);
    putValues("a", "b", "c", "d", "e");
    Operation await = new Operation.AwaitNotice(channel);
    for (TestClient taker : List.of(first, first, first, second)) {
      assertThat(taker.call(await)).isEqualTo(new Result.Notified(true));
    }
    assertThat(second.call(await)).isEqualTo(new Result.Notified(false));
    assertThat(second.call(await)).isNull();
  }

  @Test
  void noticeReservesNoValue() {
    notifyFirstOfTwo();
    producer.demand(channel, 1);
    assertThat(producer.getDeliveredValues()).containsExactly("a");
    assertThat(first.call(new Operation.Poll(channel))).isEqualTo(new Result.WouldBlock());
    putValues("b");
    assertThat(second.results.get(1L)).isEqualTo(ONE_NOTICE);
  }

  @Test
  void releasedNoticeGoesToNextWait() {
    notifyFirstOfTwo();
    first.call(new Operation.ReduceNotices(channel, Integer.MAX_VALUE));
    assertThat(second.results.get(1L)).isEqualTo(ONE_NOTICE);
  }

  @Test
  void noticeOfFailedTakerGoesToNextWait() {
    notifyFirstOfTwo();
    first.connection.close();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(second.results.get(1L)).isEqualTo(ONE_NOTICE);
  }

  @Test
  void promisedValueEndsEveryWait() {
    createChannel(ChannelBuffer.Kind.PROMISE, 1);
    first.call(new Operation.AwaitNotice(channel));
    second.call(new Operation.AwaitNotice(channel));
    putValues("a");
    assertThat(first.results.get(1L)).isEqualTo(new Result.Notified(true));
    assertThat(second.results.get(1L)).isEqualTo(new Result.Notified(true));
  }

  @Test
  void unbufferedChannelAcceptsOneOfferForEachWait() {
    createChannel(ChannelBuffer.Kind.UNBUFFERED, 0);
    first.call(new Operation.AwaitNotice(channel));
    second.call(new Operation.AwaitNotice(channel));
    Operation offer = new Operation.Offer(channel, new byte[1]);
    List<Long> offers = List.of(producer.send(offer), producer.send(offer));
    assertThat(producer.call(offer)).isEqualTo(new Result.WouldBlock());
    assertThat(first.call(new Operation.Poll(channel))).isInstanceOf(Result.Taken.class);
    assertThat(second.call(new Operation.Poll(channel))).isInstanceOf(Result.Taken.class);
    assertThat(offers).map(producer.results::get).containsOnly(new Result.Done());
  }

  @Test
  void oneExpiryEndsAllWaitsOfAFailedTaker() {
    createChannel(ChannelBuffer.Kind.FIXED, 8);
    IntStream.range(0, 100).forEach(index -> first.call(new Operation.AwaitNotice(channel)));
    second.call(new Operation.AwaitNotice(channel));
    first.connection.close();
    putValues("a");
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(second.results.get(1L)).isEqualTo(ONE_NOTICE);
  }

  @Test
  void oneExpiryEndsAllParkedReservationsOfAFailedTaker() {
    createChannel(ChannelBuffer.Kind.FIXED, 1);
    IntStream.range(0, 100).forEach(index -> first.call(new Operation.Reserve(channel, true)));
    first.connection.close();
    putValues("a");
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(producer.results.get(producer.lastSequence)).isEqualTo(new Result.Done());
  }

  @Test
  void waitsOfAFailedTakerDoNotEnlargeASlidingBuffer() {
    createChannel(ChannelBuffer.Kind.SLIDING, 1);
    IntStream.range(0, 100).forEach(index -> first.call(new Operation.AwaitNotice(channel)));
    first.connection.close();
    putValues("a", "b");
    fixture.advanceTime(Duration.ofSeconds(1));
    second.demand(channel, 2);
    assertThat(second.getDeliveredValues()).containsExactly("b");
  }

  @Test
  void unusedNoticeLeavesTheValueOfAnotherTakeInADroppingBuffer() {
    createChannel(ChannelBuffer.Kind.DROPPING, 1);
    IntStream.range(0, 2).forEach(index -> first.call(new Operation.AwaitNotice(channel)));
    putValues("a", "b", "c");
    first.call(new Operation.ReduceNotices(channel, 1));
    first.demand(channel, 3);
    assertThat(first.getDeliveredValues()).containsExactly("a", "b");
  }
}
