package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Take clauses that wait without a request of their own, on a buffer of 1. */
class QueuedClausesTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = ObjectName.of("events");

  private Result setQueuedClauses(ChannelBuffer.Kind kind, int count) {
    producer.call(new Operation.CreateChannel(channel, new ChannelBuffer(kind, 1)));
    worker.send(new Operation.AwaitNotice(channel));
    return worker.call(new Operation.SetQueuedClauses(channel, count));
  }

  private long countBufferedValues() {
    return ((Result.Statistics) producer.call(new Operation.GetStatistics(channel)))
        .statistics()
        .bufferedCount();
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPING", "SLIDING"})
  void eachClauseMakesRoomUntilItsTakerExpires(ChannelBuffer.Kind kind) {
    fixture.clusterVersion = FormatVersion.VERSION_5;
    fixture.advanceTime(Duration.ofSeconds(1));
    setQueuedClauses(kind, 10);
    IntStream.range(0, 20).forEach(index -> producer.put(channel, "value"));
    assertThat(countBufferedValues()).isEqualTo(12);
    fixture.checkReplicas();
    worker.call(new Operation.SetQueuedClauses(channel, 4));
    assertThat(countBufferedValues()).isEqualTo(6);
    worker.connection.close();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(countBufferedValues()).isEqualTo(1);
    fixture.checkReplicas();
  }

  @Test
  void version4LogsNoCount() {
    assertThat(setQueuedClauses(ChannelBuffer.Kind.DROPPING, 10))
        .isEqualTo(new Result.NotApplied());
  }
}
