package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader with a heap of 10 MiB, which leaves 410 KiB for results. A session takes 1 KiB. */
class IdleSessionsTest {
  private static final int MAX_SESSION_COUNT = 830;

  private final ShardFixture fixture = new ShardFixture(1);
  private final ObjectName key = fixture.createName("key", 0);

  @BeforeEach
  void useSmallBudget() {
    fixture.shards.get(0).memory = new MemoryBudget(10L << 20, 4L << 20);
    fixture.failOver(0);
  }

  /** Returns the clients that got a session, before the first one that did not. */
  private List<TestClient> connectUntilRefused() {
    return Stream.generate(() -> fixture.connect(0))
        .limit(2 * MAX_SESSION_COUNT)
        .takeWhile(client -> client.findMessages(ServerMessage.AttachRefused.class).isEmpty())
        .toList();
  }

  @Test
  void idleSessionsDelayNoUpdateOfALargeObject() {
    TestClient writer = fixture.connect(0);
    long creation = writer.append("x".repeat(200_000), key);
    fixture.settle();
    writer.release(creation, creation + 1);
    assertThat(connectUntilRefused()).hasSizeBetween(800, MAX_SESSION_COUNT);

    long update = writer.append("y", key);
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(writer.getReturned(update)).hasSize(200_001);
  }

  @Test
  void sessionsOfAbsentClientsLeaveRoomForNewOnes() {
    connectUntilRefused().forEach(client -> client.connection.close());
    fixture.advanceTime(Duration.ofSeconds(8));

    assertThat(connectUntilRefused()).hasSizeBetween(800, MAX_SESSION_COUNT);
  }
}
