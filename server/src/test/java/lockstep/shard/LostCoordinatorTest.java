package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shard 0 loses its majority while its transaction has a claim on shard 1. */
class LostCoordinatorTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(1);
  private final ObjectName key = fixture.createName("key", 1);
  private final ObjectName channel = fixture.createName("tasks", 1);

  @BeforeEach
  void loseCoordinator() {
    client.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    fixture
        .connect(0)
        .transact(
            List.of(fixture.createName("lost", 0), key),
            List.of(),
            List.of(channel),
            run -> run.append(key, "a") + run.put(channel, "a"));
    fixture.settle();
    fixture.takeHeldMessages();
    // This raises the position of the next transactions above that of the claim.
    fixture.connect(0).append("b", fixture.createName("other", 0), fixture.createName("other", 1));
    fixture.settle();
    fixture.shards.get(0).isDown = true;
  }

  @Test
  @ExpectedToFail(
      value = "a key of a healthy shard waits for the lost coordinator of a transaction in flight",
      withExceptions = AssertionError.class)
  void keyOfHealthyShardStaysReadable() {
    long readId = client.read(key);
    fixture.advanceTime(Duration.ofSeconds(30));
    assertThat(client.readValues).containsKey(readId);
  }

  @Test
  @ExpectedToFail(
      value =
          "transactions that put on a channel wait for a lost coordinator that may have put on it",
      withExceptions = AssertionError.class)
  void laterTransactionPutsOnChannelOfHealthyShard() {
    long sequence =
        client.transact(List.of(), List.of(), List.of(channel), run -> "" + run.put(channel, "b"));
    fixture.advanceTime(Duration.ofSeconds(30));
    assertThat(client.results).containsKey(sequence);
  }
}
