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
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.ObjectName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues from three shards that format 1 left in the middle of conflicting transactions. Each
 * run of the fixture has two snapshots per shard and the log between them. A transaction appends
 * its id to its targets, and the low seven bits of that id name them: six keys and a channel.
 */
class LegacyTransactionTest {
  private static final Path FIXTURE = Path.of("src/test/resources/format-1-transactions.zip");
  private static final int KEY_COUNT = 6;

  private final ShardFixture fixture = new ShardFixture(3);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void pendingTransactionsEndAtomically(int run) throws IOException {
    Set<Integer> committedIds;
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURE)) {
      Path directory = archive.getPath("/" + run);
      for (int shard = 0; shard < fixture.shardCount; shard++) {
        StateMachine replayed = restoreSnapshot(shard, directory.resolve(shard + "-first"));
        replayed.applyEntry(1, Files.readAllBytes(directory.resolve(shard + "-log")));
        assertThat(TestShard.writeSnapshot(replayed))
            .isEqualTo(
                TestShard.writeSnapshot(
                    restoreSnapshot(shard, directory.resolve(shard + "-last"))));
        fixture.shards.get(shard).replaceState(replayed);
      }
      committedIds =
          new HashSet<>(History.parseIds(Files.readString(directory.resolve("acknowledged"))));
    }
    List<TestClient> clients = new ArrayList<>();
    fixture.shards.forEach(TestShard::failOver);
    for (int shard = 0; shard < fixture.shardCount; shard++) {
      clients.add(new TestClient(fixture, shard, new SessionNonce(2, shard)));
      clients.get(shard).attach();
    }
    ObjectName[] keys = new ObjectName[KEY_COUNT];
    Arrays.setAll(keys, index -> fixture.createName("key" + index, index % fixture.shardCount));
    int newId = (1 << 20) + (1 << KEY_COUNT) - 1;
    clients.get(1).append(newId + ",", keys);
    committedIds.add(newId);
    fixture.advanceTime(Duration.ofSeconds(1));
    clients.get(0).demand(fixture.createName("events", 0), 1000);

    List<List<Integer>> idsByTarget = new ArrayList<>();
    Arrays.stream(keys).forEach(key -> idsByTarget.add(History.parseIds(fixture.readValue(key))));
    idsByTarget.add(History.parseIds(String.join("", clients.get(0).getDeliveredValues())));
    idsByTarget.forEach(committedIds::addAll);
    for (int target = 0; target <= KEY_COUNT; target++) {
      int mask = 1 << target;
      assertThat(idsByTarget.get(target))
          .containsExactlyInAnyOrderElementsOf(
              committedIds.stream().filter(id -> (id & mask) != 0).toList());
    }
    // The requests of the old sessions stay pending until those expire.
    fixture.advanceTime(ShardOptions.DEFAULTS.timeouts().sessionTimeout().plusSeconds(10));
    fixture.checkQuiescence();
  }

  private StateMachine restoreSnapshot(int shard, Path file) throws IOException {
    return fixture.factory.restore(
        shard, fixture.shardCount, new ByteArrayInputStream(Files.readAllBytes(file)));
  }
}
