package lockstep.simulation.environment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lockstep.storage.Disk;
import org.junit.jupiter.api.Test;

/** Shows that the simulated disk keeps what was synced, and is unreliable for the rest. */
class SimulatedDiskTest {
  private static final int SEED_COUNT = 2000;
  private static final int SECTOR_BYTES = 512;

  private SimulatedDisk simulatedDisk;
  private Disk disk;

  private void createDisk(long seed) {
    Scheduler scheduler = new Scheduler(seed, null);
    simulatedDisk = new SimulatedDisk(scheduler, 1);
    disk = simulatedDisk.mount(new SimulatedProcess(scheduler, "process", Scheduler.MILLISECOND));
  }

  private static void fillSectors(Disk.File file, int count, int value) throws IOException {
    byte[] bytes = new byte[count * SECTOR_BYTES];
    Arrays.fill(bytes, (byte) value);
    file.write(0, ByteBuffer.wrap(bytes));
  }

  private Disk.File createSyncedFile() throws IOException {
    Disk.File file = disk.createFile("file");
    fillSectors(file, 2, 1);
    file.sync();
    disk.syncDirectory();
    return file;
  }

  /** Returns the first and the last byte of each of the two sectors. */
  private String readSectorEnds() throws IOException {
    byte[] bytes = new byte[2 * SECTOR_BYTES];
    disk.openFile("file").read(0, ByteBuffer.wrap(bytes));
    return "%d%d %d%d"
        .formatted(bytes[0], bytes[SECTOR_BYTES - 1], bytes[SECTOR_BYTES], bytes[bytes.length - 1]);
  }

  @Test
  void powerLossKeepsSyncedData() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createDisk(seed);
      createSyncedFile();
      simulatedDisk.losePower();
      assertThat(readSectorEnds()).isEqualTo("11 11");
    }
  }

  @Test
  void powerLossDropsTearsAndReordersUnsyncedWrites() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createDisk(seed);
      fillSectors(createSyncedFile(), 2, 2);
      simulatedDisk.losePower();
      outcomes.add(readSectorEnds());
    }
    assertThat(outcomes).contains("11 11", "22 22", "22 11", "11 22", "22 21");
  }

  @Test
  void powerLossReordersUnsyncedDirectoryChanges() throws IOException {
    Set<List<String>> outcomes = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createDisk(seed);
      createSyncedFile();
      disk.createFile("replacement").sync();
      disk.deleteFile("file");
      simulatedDisk.losePower();
      outcomes.add(disk.listFiles());
    }
    assertThat(outcomes)
        .containsExactlyInAnyOrder(
            List.of(), List.of("file"), List.of("replacement"), List.of("file", "replacement"));
  }

  @Test
  void syncAfterFailedSyncDoesNotSaveTheData() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createDisk(seed);
      Disk.File file = createSyncedFile();
      fillSectors(file, 2, 2);
      simulatedDisk.failSync(1);
      assertThatIOException().isThrownBy(file::sync);
      file.sync();
      assertThat(readSectorEnds()).isEqualTo("22 22");
      simulatedDisk.losePower();
      outcomes.add(readSectorEnds());
    }
    assertThat(outcomes).contains("11 11");
  }
}
