package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.state.BackupResolver;
import lockstep.shard.state.ShardState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Continues from two shards of release 0.3.0, whose whole logs and last snapshots have what format
 * 4 lacks. Shard 0 has the channels, and shard 1 has coordinated the transactions. A transaction
 * puts its name, and writes a key of that name on each shard.
 */
class FormatConversionTest {
  private static final Path FIXTURE = Path.of("src/test/resources/format-3-channels.zip");

  private static final Map<String, List<String>> EXPECTED_VALUES =
      Map.ofEntries(
          // A refusal has flushed the first part of a put.
          Map.entry("flushed", List.of("a")),
          // Two accumulated parts are staged, and one part of a put that has not returned.
          Map.entry("staged", List.of("a", "b", "c")),
          // A put, an accumulated put, its continuation and a reservation are parked.
          Map.entry("parked", List.of("a", "b", "c", "d")),
          // A close waits for a session that has put its final output.
          Map.entry("closing", List.of("a", "b")),
          // The first value is held, and the delivery of the second was undone.
          Map.entry("undone", List.of("a", "b")),
          // The next five are unbuffered. This one has a reservation.
          Map.entry("reserved", List.of()),
          // A transaction has put on both, and waits for their takers.
          Map.entry("left", List.of("untaken")),
          Map.entry("right", List.of("untaken")),
          // A transaction has its turn, and no taker.
          Map.entry("idle", List.of()),
          // The decision that puts here and acknowledges the first task is in the outbox.
          Map.entry("results", List.of("committed")),
          // An attempt that has not executed holds the second task, and room in the last channel.
          Map.entry("tasks", List.of("open")),
          Map.entry("events", List.of()));

  private final ShardFixture fixture = new ShardFixture(2);

  private static byte[] readEntry(String name) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURE)) {
      return Files.readAllBytes(archive.getPath(name));
    }
  }

  private StateMachine loadState(int shard, boolean replaysLog) throws IOException {
    if (!replaysLog) {
      return fixture.factory.restore(
          shard, fixture.shardCount, new ByteArrayInputStream(readEntry(shard + "-snapshot")));
    }
    StateMachine machine = fixture.factory.createEmpty(shard, fixture.shardCount);
    machine.applyEntry(1, readEntry(shard + "-log"));
    return machine;
  }

  /** The follower of each shard stays in format 3 until it applies the leader's first entry. */
  @ParameterizedTest
  @CsvSource({"false,0", "false,1", "true,0", "true,1"})
  void upgradeKeepsAllThatWasAcknowledged(boolean replaysLog, int firstShard) throws IOException {
    fixture.shards.forEach(shard -> shard.isDown = true);
    for (int shard : List.of(firstShard, 1 - firstShard)) {
      fixture.shards.get(shard).replaceState(loadState(shard, replaysLog));
      fixture.failOver(shard);
      fixture.advanceTime(Duration.ofSeconds(10));
      fixture.shards.get(shard).checkReplicas();
    }
    checkContent();
  }

  @Test
  void leaderThatLosesItsFirstEntryLeavesTheConversionToTheNext() throws IOException {
    for (TestShard shard : fixture.shards) {
      shard.replaceState(loadState(fixture.shards.indexOf(shard), /* replaysLog= */ false));
      shard.failOver();
      shard.failOver();
    }
    checkContent();
  }

  @Test
  void forcedRecoveryConvertsItsSurvivor() throws IOException {
    fixture.shards.get(0).replaceState(loadState(0, /* replaysLog= */ false));
    fixture.shards.get(1).forceState(loadState(1, /* replaysLog= */ true), 1);
    fixture.shards.forEach(TestShard::failOver);
    checkContent();
  }

  @Test
  void restoreConvertsItsBackup() throws IOException {
    List<ShardState> states = new ArrayList<>();
    for (int shard = 0; shard < fixture.shardCount; shard++) {
      states.add(
          ShardStateMachineFactory.readState(
              shard, fixture.shardCount, new ByteArrayInputStream(readEntry(shard + "-snapshot"))));
    }

    BackupResolver.resolveStates(states);
    for (ShardState state : states) {

      RecoveredTransactionTest.startLeader(fixture, state, 1);
    }
    checkContent();
  }

  private void checkContent() {
    fixture.checkQuiescence();
    for (int shard = 0; shard < fixture.shardCount; shard++) {
      assertThat(fixture.shards.get(shard).getStatistics().sessionCount()).isZero();
      for (String name : List.of("untaken", "committed", "waiting", "granted")) {
        assertThat(fixture.readValue(fixture.createName(name, shard)))
            .as(name)
            .isEqualTo(name.equals("untaken") || name.equals("committed") ? "x" : "");
      }
    }
    Map<String, List<String>> values = new TreeMap<>();
    for (String name : EXPECTED_VALUES.keySet()) {
      TestClient taker = new TestClient(fixture, 0, new SessionNonce(2, values.size()));
      taker.attach();
      fixture.settle();
      ObjectName channel = fixture.createName(name, 0);
      taker.demand(channel, 10);
      values.put(name, taker.getDeliveredValues());
      if (name.equals("undone")) {
        assertThat(taker.deliveries).map(DeliveredValue::deliveryCount).containsExactly(2, 1);
      }
      assertThat(taker.call(new Operation.Poll(channel)))
          .isEqualTo(name.equals("closing") ? new Result.Closed() : new Result.WouldBlock());
    }
    assertThat(values).isEqualTo(EXPECTED_VALUES);
    fixture.checkQuiescence();
  }
}
