package lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Random workloads with crashes, failed syncs and torn writes, also during recovery. No such fault
 * may lose a synced record, invent one, or make the directory look damaged or rolled back.
 */
class WalCrashTest {
  private static final int SEED_COUNT = 400;
  private static final int BOOT_COUNT = 25;

  private record Observation(long bootCounter, long bootId, long syncedPosition) {}

  @Test
  void keepsEverySyncedRecordAcrossCrashes() throws IOException {
    int tornTailCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        tornTailCount += new Run(seed).execute();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
    assertThat(tornTailCount).as("boots that lost unsynced records").isGreaterThan(SEED_COUNT);
  }

  private static final class Run {
    private final Random random;
    private final FaultyDisk disk = new FaultyDisk();
    private final List<Observation> observations = new ArrayList<>();
    private NavigableMap<Long, ByteBuffer> written = new TreeMap<>();
    private long incarnation;
    private long syncedPosition;
    private long deletablePosition;
    private int tornTailCount;

    Run(int seed) {
      random = new Random(seed);
    }

    int execute() throws IOException {
      for (int boot = 0; boot < BOOT_COUNT; boot++) {
        disk.failAfter(random.nextInt(random.nextBoolean() ? 30 : 150), random.nextBoolean());
        int segmentBytes = WalPages.PAGE_BYTES * (random.nextInt(4) == 0 ? 1 : 8);
        NodeStorage.Options options = new NodeStorage.Options("test", 1, segmentBytes);
        try (StorageFixture fixture = new StorageFixture(disk, random, options)) {
          checkRecovery(fixture);
          runWorkload(fixture);
        } catch (IOException failure) {
          assertThat(failure).hasMessage("injected failure");
        }
        if (random.nextInt(3) > 0) {
          disk.losePower(random);
        }
      }
      return tornTailCount;
    }

    private void checkRecovery(StorageFixture fixture) {
      if (incarnation != 0) {
        assertThat(fixture.storage.getIncarnation()).isEqualTo(incarnation);
      }
      incarnation = fixture.storage.getIncarnation();
      assertThat(fixture.wal.getSyncedPosition()).isGreaterThanOrEqualTo(syncedPosition);
      long startPosition = fixture.wal.getStartPosition();
      assertThat(startPosition).isLessThanOrEqualTo(deletablePosition);
      List<Map.Entry<Long, ByteBuffer>> expected =
          List.copyOf(written.tailMap(startPosition).entrySet());
      assertThat(fixture.replayed.size())
          .isBetween(
              written
                  .tailMap(startPosition)
                  .headMap(Math.max(startPosition, syncedPosition))
                  .size(),
              expected.size());
      assertThat(List.copyOf(fixture.replayed.entrySet()))
          .isEqualTo(expected.subList(0, fixture.replayed.size()));
      tornTailCount += fixture.replayed.size() < expected.size() ? 1 : 0;
      for (Observation seen : observations) {
        assertThat(fixture.storage.isBehind(seen.bootCounter, seen.bootId, seen.syncedPosition))
            .isFalse();
      }
      written = new TreeMap<>(fixture.replayed);
    }

    private void runWorkload(StorageFixture fixture) throws IOException {
      for (int step = random.nextInt(200); step > 0 && fixture.failures.isEmpty(); step--) {
        switch (random.nextInt(12)) {
          case 0, 1 -> fixture.wal.requestSync();
          case 2, 3 -> StorageFixture.runNextTask(fixture.walTasks);
          case 4 -> StorageFixture.runNextTask(fixture.backgroundTasks);
          case 5 -> fixture.wal.handleTick();
          case 6 -> {
            long position = fixture.wal.getSyncedPosition() - random.nextInt(200_000);
            deletablePosition = Math.max(deletablePosition, position);
            fixture.wal.deleteBefore(position);
          }
          case 7 -> readRandomRecord(fixture);
          default -> {
            long position = fixture.appendRecord(random.nextInt(1 << random.nextInt(16)));
            assertThat(written.tailMap(position)).isEmpty();
            written.put(position, fixture.appended.get(position));
          }
        }
      }
      syncedPosition = fixture.wal.getSyncedPosition();
      NodeStorage storage = fixture.storage;
      observations.add(
          new Observation(storage.getBootCounter(), storage.getBootId(), syncedPosition));
    }

    private void readRandomRecord(StorageFixture fixture) throws IOException {
      Long position = written.lowerKey(fixture.wal.getSyncedPosition() - random.nextInt(100_000));
      if (position != null && position >= deletablePosition) {
        assertThat(ByteBuffer.wrap(fixture.wal.read(position))).isEqualTo(written.get(position));
      }
    }
  }
}
