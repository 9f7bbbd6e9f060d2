package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelBuffer.Kind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction puts on a buffered and on an unbuffered channel. */
class SeveralChannelsTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final ObjectName buffered = fixture.createName("buffered", 0);
  private final ObjectName unbuffered = fixture.createName("unbuffered", 0);

  @BeforeEach
  void submitTransaction() {
    producer.call(new Operation.CreateChannel(buffered, new ChannelBuffer(Kind.FIXED, 1)));
    producer.call(new Operation.CreateChannel(unbuffered, new ChannelBuffer(Kind.UNBUFFERED, 0)));
    producer.transact(List.of(), run -> run.put(buffered, "a") + " " + run.put(unbuffered, "b"));
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  @Test
  void takerMayTakeFromTheBufferedChannelFirst() {
    TestClient taker = fixture.connect(0);
    taker.demand(buffered, 1);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(taker.getDeliveredValues()).containsExactly("a");
    taker.demand(unbuffered, 1);
    assertThat(taker.getDeliveredValues()).containsExactly("a", "b");
  }

  @Test
  void putOnAnUnbufferedChannelWaitsForATaker() {
    assertThat(producer.unanswered).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "a transaction on several channels commits before an unbuffered one has a taker",
      withExceptions = AssertionError.class)
  void commitWaitsForATaker() {
    assertThat(fixture.shards.get(0).getStatistics().bufferedValueCount()).isZero();
  }
}
