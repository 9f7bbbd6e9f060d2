package lockstep.storage;

import static lockstep.storage.WalPages.PAGE_BYTES;
import static lockstep.storage.WalPages.PAYLOAD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import lockstep.wire.Crc32c;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireWriter;
import org.junit.jupiter.api.Test;

class NodeStorageTest {
  private static final int SEGMENT_BYTES = StorageFixture.OPTIONS.walSegmentBytes();

  private final Random random = new Random(1);
  private final FaultyDisk disk = new FaultyDisk();

  private StorageFixture boot() throws IOException {
    return new StorageFixture(disk, random);
  }

  @Test
  void storesRecordsOfEveryLengthAroundAPageBoundary() throws IOException {
    StorageFixture first = boot();
    for (int pageCount = 1; pageCount <= 2; pageCount++) {
      for (int slack = -2; slack <= 14; slack++) {
        first.commitRecords(pageCount * PAYLOAD_BYTES - slack, 0, 1);
      }
    }
    first.commitRecords(5 * SEGMENT_BYTES);
    StorageFixture second = boot();
    assertThat(second.replayed).isEqualTo(first.appended);
    for (Map.Entry<Long, ByteBuffer> entry : first.appended.entrySet()) {
      assertThat(second.wal.read(entry.getKey())).isEqualTo(entry.getValue().array());
    }
  }

  @Test
  void capacityIncludesTheSpareSegment() throws IOException {
    StorageFixture fixture = boot();
    fixture.runAllTasks();
    assertThat(fixture.wal.hasCapacity(SEGMENT_BYTES + 1L)).isTrue();
    assertThat(fixture.wal.hasCapacity(2L * SEGMENT_BYTES + 1)).isFalse();
  }

  @Test
  void createsASpareSegmentOnlyIfItFits() throws IOException {
    StorageFixture fixture = boot();
    fixture.runAllTasks();
    int fileCount = disk.listFiles().size();
    fixture.freeBytes = SEGMENT_BYTES - 1L;
    fixture.commitRecords(SEGMENT_BYTES);
    assertThat(disk.listFiles()).hasSize(fileCount);

    fixture.freeBytes = 2L * SEGMENT_BYTES;
    fixture.commitRecords(1);
    assertThat(disk.listFiles()).hasSize(fileCount + 1);
  }

  @Test
  void groupsWaitingRecordsIntoOneWriteAndCoversItOnce() throws IOException {
    StorageFixture fixture = boot();
    for (int index = 0; index < 10; index++) {
      fixture.appendRecord(100);
      fixture.wal.requestSync();
    }
    assertThat(fixture.walTasks).hasSize(1);
    assertThat(fixture.wal.getSyncedPosition()).isZero();
    fixture.runAllTasks();
    assertThat(fixture.reportedPosition).isEqualTo(PAGE_BYTES);
    fixture.coverLastWrite();
    fixture.coverLastWrite();
    assertThat(fixture.reportedPosition).isEqualTo(2 * PAGE_BYTES);
  }

  @Test
  void makesNoProgressAfterAFailedSync() throws IOException {
    StorageFixture fixture = boot();
    fixture.commitRecords(10);
    disk.failAfter(1, false);
    fixture.commitRecords(10);
    fixture.commitRecords(10);
    fixture.coverLastWrite();
    assertThat(fixture.failures).hasSize(1);
    assertThat(fixture.wal.getSyncedPosition()).isEqualTo(PAGE_BYTES);
  }

  @Test
  void recyclesSegmentsAndReportsDeletedRecords() throws IOException {
    StorageFixture fixture = boot();
    long firstPosition = fixture.appendRecord(10);
    for (int index = 0; index < 200; index++) {
      fixture.commitRecords(10_000);
      fixture.wal.deleteBefore(fixture.appended.lastKey());
    }
    fixture.runAllTasks();
    String prefix = new FileNames(fixture.storage.getIncarnation()).getSegmentPrefix();
    assertThat(disk.listFiles())
        .filteredOn(name -> name.startsWith(prefix))
        .allMatch(name -> Integer.parseInt(name.substring(prefix.length())) < 5);
    assertThatThrownBy(() -> fixture.wal.read(firstPosition))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(boot().replayed).isEqualTo(fixture.appended.tailMap(fixture.wal.getStartPosition()));
  }

  @Test
  void ignoresWhatATornWriteLeftAtTheNewStartOfTheLog() throws IOException {
    StorageFixture first = boot();
    first.commitRecords(7 * PAYLOAD_BYTES - 4);
    first.commitRecords(PAYLOAD_BYTES - 4, 10);
    String segment = new FileNames(first.storage.getIncarnation()).getSegmentPrefix() + 0;
    disk.setContent(segment, tearLastPage(disk.getContent(segment)));
    StorageFixture second = boot();
    second.commitRecords(10);
    second.wal.deleteBefore(SEGMENT_BYTES);
    second.runAllTasks();
    assertThat(second.wal.getStartPosition()).isEqualTo(SEGMENT_BYTES);
    assertThat(boot().replayed).isEmpty();
  }

  private static byte[] tearLastPage(byte[] segment) {
    segment[segment.length - 1] ^= 1;
    return segment;
  }

  @Test
  void recognizesARollbackFromAnyObservation() throws IOException {
    StorageFixture first = boot();
    first.commitRecords(10);
    FaultyDisk backup = disk.cloneDisk();
    long firstId = first.storage.getBootId();
    first.commitRecords(10);
    NodeStorage second = boot().storage;
    assertThat(second.isBehind(1, firstId, 2 * PAGE_BYTES)).isFalse();
    assertThat(second.isBehind(2, second.getBootId(), 2 * PAGE_BYTES)).isFalse();

    StorageFixture rolledBack = new StorageFixture(backup, random);
    rolledBack.commitRecords(50_000);
    NodeStorage storage = rolledBack.storage;
    assertThat(storage.getIncarnation()).isEqualTo(second.getIncarnation());
    assertThat(storage.isBehind(1, firstId, PAGE_BYTES)).as("seen before the backup").isFalse();
    assertThat(storage.isBehind(1, firstId, 2 * PAGE_BYTES)).as("a lost write").isTrue();
    assertThat(storage.isBehind(2, second.getBootId(), 0)).as("a lost boot").isTrue();
    assertThat(storage.isBehind(3, 1, 0)).as("a later boot").isTrue();

    for (int index = 0; index < NodeMetadata.MAX_BOOT_COUNT; index++) {
      storage = new StorageFixture(backup, random).storage;
    }
    assertThat(storage.isBehind(1, firstId, PAGE_BYTES)).as("a forgotten boot").isFalse();
    assertThat(storage.isBehind(1, firstId, 1 << 20)).isTrue();
  }

  @Test
  void refusesTheDirectoryOfAnotherNodeOrCluster() throws IOException {
    boot().commitRecords(10);
    for (NodeStorage.Options options :
        List.of(
            new NodeStorage.Options("other", 1, 4096), new NodeStorage.Options("test", 2, 4096))) {
      assertRefusedUnchanged(options, "belongs to node 1 of cluster \"test\"");
    }
  }

  @Test
  void refusesANewerFormat() throws IOException {
    boot().commitRecords(10);
    WireWriter writer = new WireWriter();
    int version = FormatVersion.SUPPORTED.newest() + 1;
    writer.writeVarInt(version);
    writer.writeFixedLong(Crc32c.computeChecksum(writer.getBuffer(), 0, writer.size()));
    disk.setContent(FileNames.METADATA, writer.toByteArray());
    assertRefusedUnchanged(StorageFixture.OPTIONS, "format version " + version);
  }

  private void assertRefusedUnchanged(NodeStorage.Options options, String expectedMessage) {
    FaultyDisk before = disk.cloneDisk();
    assertThatThrownBy(() -> new StorageFixture(disk, random, options))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(disk.listFiles())
        .isEqualTo(before.listFiles())
        .allSatisfy(name -> assertThat(disk.getContent(name)).isEqualTo(before.getContent(name)));
  }
}
