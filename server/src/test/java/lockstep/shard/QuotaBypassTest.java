package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.protocol.BundleId;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The indirect ways to store data under a prefix with a quota. */
class QuotaBypassTest {
  private static final String PREFIX = "team/";
  private static final int QUOTA_BYTES = 20_000;

  private final ShardFixture fixture = new ShardFixture(4);
  private final TestClient client = fixture.connect(1);
  private final ObjectName key = fixture.createName(PREFIX + "key", 1);
  private final ObjectName channel = fixture.createName(PREFIX + "tasks", 1);

  @BeforeEach
  void setQuota() {
    client.append("a", key);
    client.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
    ShardLeader leader = fixture.shards.get(0).leader;
    ShardReport.Access report =
        (ShardReport.Access) leader.inspect(new ShardQuery.DescribeAccess()).get();
    leader.changePolicy(report.policy().withQuota(PREFIX, (long) QUOTA_BYTES));
    fixture.advanceTime(Duration.ofSeconds(1));

    long oversized = client.append("x".repeat(QUOTA_BYTES), key);
    fixture.settle();
    assertThat(client.getFailure(oversized)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
  }

  @Test
  void putsThatACloseHasOvertakenCount() {
    client.call(new Operation.StartClose(channel));

    long small = client.put(channel, "x");
    long large = client.put(channel, "x".repeat(QUOTA_BYTES));
    TestClient other = fixture.connect(1);
    long foreign = other.put(channel, "x".repeat(QUOTA_BYTES));
    fixture.settle();

    assertThat(client.results).containsEntry(small, new Result.Done());
    assertThat(client.getFailure(large)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(other.results).containsEntry(foreign, new Result.Closed());
  }

  @Test
  void putThatUsesAReservationOfAClosedChannelCounts() {
    long reservation = client.send(new Operation.Reserve(channel, /* canPark= */ true));
    client.send(new Operation.CloseChannel(channel));
    byte[] value = "x".repeat(QUOTA_BYTES).getBytes(UTF_8);

    long put = client.send(new Operation.PutAll(channel, List.of(value, value), reservation));
    fixture.settle();

    assertThat(client.getFailure(put)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
  }

  @Test
  void validatorWithSmallCodeIsAdmitted() {
    assertThat(setValidator(100)).isInstanceOf(Result.Returned.class);
  }

  @Test
  @ExpectedToFail(
      value = "the admission of a validator does not count its code",
      withExceptions = UnmetExpectation.class)
  void validatorWhoseCodeExceedsTheQuotaIsRefused() {
    Result result = setValidator(10 * QUOTA_BYTES);
    assertThat(result).isNotNull();
    checkExpectation(() -> assertThat(result).isInstanceOf(Result.Failed.class));
  }

  private Result setValidator(int codeBytes) {
    byte[] code = new byte[codeBytes];
    client.sendMessage(new ClientMessage.InstallBundle(1, code));
    return client.call(
        new Operation.Transact(
            fixture.evaluator.createCall(BundleId.compute(code), run -> run.setValidator(key)),
            List.of(key),
            List.of(),
            List.of()));
  }

  @Test
  @ExpectedToFail(value = "watches count toward no quota", withExceptions = UnmetExpectation.class)
  void watchesTakeNoMoreHeapThanTheQuota() {
    List<TestClient> watchers = Stream.generate(() -> fixture.connect(1)).limit(50).toList();
    List<ObjectName> names =
        IntStream.range(0, 100).mapToObj(index -> fixture.createName(PREFIX + index, 1)).toList();
    names.forEach(name -> client.append("a", name));
    fixture.advanceTime(Duration.ofSeconds(1));
    long initialBytes = fixture.shards.get(1).getStatistics().estimateHeapBytes();

    for (TestClient watcher : watchers) {
      names.forEach(name -> watcher.send(new Operation.Watch(name)));
      fixture.advanceTime(Duration.ofMillis(200));
      watcher.release(1, watcher.lastSequence + 1);
    }
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(watchers.get(0).results.get(1L)).isInstanceOf(Result.Watching.class);
    long addedBytes = fixture.shards.get(1).getStatistics().estimateHeapBytes() - initialBytes;
    checkExpectation(() -> assertThat(addedBytes).isLessThan(2L * QUOTA_BYTES));
  }

  @Test
  void shardsShareTheRoomThroughShardZero() {
    assertThat(fillFromThreeShards()).isBetween(QUOTA_BYTES / 2, QUOTA_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "without shard 0, each shard uses all the room that was left",
      withExceptions = UnmetExpectation.class)
  void shardsShareTheRoomWhileShardZeroIsDown() {
    fixture.shards.get(0).isDown = true;
    int storedBytes = fillFromThreeShards();
    checkExpectation(() -> assertThat(storedBytes).isLessThanOrEqualTo(QUOTA_BYTES));
  }

  /** Returns the bytes of the values that were admitted. */
  private int fillFromThreeShards() {
    int storedBytes = 0;
    for (int shard = 1; shard <= 3; shard++) {
      ObjectName name = fixture.createName(PREFIX + "large", shard);
      fixture.connect(shard).append("x".repeat(QUOTA_BYTES * 3 / 4), name);
      fixture.advanceTime(Duration.ofSeconds(5));
      storedBytes += fixture.readValue(name).length();
    }
    return storedBytes;
  }
}
