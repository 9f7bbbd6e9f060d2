package lockstep.storage;

import static lockstep.storage.WalPages.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damage to synced data must never pass for a torn write, and must never delete a file. */
class DamageTest {
  private static final byte[] DESCRIPTOR = {1, 2, 3};

  private final Random random = new Random(1);
  private final FaultyDisk original = new FaultyDisk();
  private NavigableMap<Long, ByteBuffer> records;
  private FileNames names;
  private long coveredPosition;

  @BeforeEach
  void writeLog() throws IOException {
    try (StorageFixture fixture = new StorageFixture(original, random)) {
      fixture.storage.saveDescriptor(DESCRIPTOR);
      for (int index = 0; index < 5; index++) {
        fixture.commitRecords(0, 100, 9000);
      }
      fixture.commitRecords(50);
      coveredPosition = fixture.wal.getSyncedPosition();
      fixture.coverLastWrite();
      records = fixture.appended;
      names = new FileNames(fixture.storage.getIncarnation());
    }
  }

  private String getSegmentName(long position) {
    return names.getSegmentPrefix() + position / StorageFixture.OPTIONS.walSegmentBytes();
  }

  private void flipLogBit(FaultyDisk disk, long position) {
    int offset = (int) (position % StorageFixture.OPTIONS.walSegmentBytes());
    flipBit(disk, getSegmentName(position), offset * 8 + random.nextInt(8));
  }

  private static void flipBit(FaultyDisk disk, String name, int bitIndex) {
    byte[] content = disk.getContent(name).clone();
    content[bitIndex / 8] ^= (byte) (1 << bitIndex % 8);
    disk.setContent(name, content);
  }

  private void assertDiscarded(Consumer<FaultyDisk> damage, boolean keepsDescriptor)
      throws IOException {
    FaultyDisk disk = original.cloneDisk();
    damage.accept(disk);
    FaultyDisk damaged = disk.cloneDisk();
    try (StorageFixture fixture = new StorageFixture(disk, random)) {
      assertThat(fixture.storage.getIncarnation()).isNotEqualTo(names.incarnation());
      assertThat(fixture.replayed).isEmpty();
      assertThat(fixture.wal.getEndPosition()).isZero();
      assertThat(fixture.storage.getDescriptor()).isEqualTo(keepsDescriptor ? DESCRIPTOR : null);
      assertThat(fixture.storage.hasQuarantine()).isTrue();
    }
    assertQuarantined(damaged, disk);
  }

  private static void assertQuarantined(FaultyDisk before, FaultyDisk after) {
    for (String name : before.listFiles()) {
      assertThat(
              after.listFiles().stream()
                  .filter(other -> other.startsWith(FileNames.QUARANTINE_PREFIX))
                  .filter(other -> other.endsWith(name))
                  .anyMatch(
                      other -> Arrays.equals(after.getContent(other), before.getContent(name))))
          .as("%s is in quarantine", name)
          .isTrue();
    }
  }

  @Test
  void detectsAFlippedBitInEveryFieldOfEveryCoveredPage() throws IOException {
    for (long page = 0; page < coveredPosition; page += PAGE_BYTES) {
      for (int offset : new int[] {0, 4, 6, 8, 16, 24, 31, 32, 36, random.nextInt(4096), 4095}) {
        long position = page + offset;
        assertDiscarded(disk -> flipLogBit(disk, position), true);
      }
    }
  }

  @Test
  void keepsAllRecordsAfterDamageBeyondTheLastOne() throws IOException {
    for (long position : new long[] {coveredPosition + 9, coveredPosition + PAGE_BYTES + 31}) {
      FaultyDisk disk = original.cloneDisk();
      flipLogBit(disk, position);
      try (StorageFixture fixture = new StorageFixture(disk, random)) {
        assertThat(fixture.replayed).isEqualTo(records);
        assertThat(fixture.storage.hasQuarantine()).isFalse();
      }
    }
  }

  @Test
  void detectsEveryFlippedBitOfTheMetadataAndTheManifest() throws IOException {
    for (String name : List.of(FileNames.METADATA, names.getManifestName())) {
      for (int bit = 0; bit < original.getContent(name).length * 8; bit++) {
        int bitIndex = bit;
        assertDiscarded(disk -> flipBit(disk, name, bitIndex), !name.equals(FileNames.METADATA));
      }
    }
  }

  @Test
  void detectsEveryTruncatedMissingOrCopiedFile() throws IOException {
    assertThat(original.listFiles()).hasSizeGreaterThan(4);
    for (String name : original.listFiles()) {
      byte[] content = original.getContent(name);
      boolean keepsDescriptor = !name.equals(FileNames.METADATA);
      for (int size : Set.of(0, 1, content.length / 2, content.length - 1)) {
        assertDiscarded(
            disk -> disk.setContent(name, Arrays.copyOf(content, size)), keepsDescriptor);
      }
      assertDiscarded(disk -> disk.removeFile(name), keepsDescriptor);
      assertDiscarded(disk -> disk.replaceWithCopy(name), true);
    }
  }

  @Test
  void detectsAZeroedSegment() throws IOException {
    byte[] zeros = new byte[StorageFixture.OPTIONS.walSegmentBytes()];
    assertDiscarded(disk -> disk.setContent(getSegmentName(0), zeros), true);
  }

  @Test
  void detectsMetadataThatIsOlderThanTheLog() throws IOException {
    FaultyDisk before = original.cloneDisk();
    try (StorageFixture fixture = new StorageFixture(original, random)) {
      fixture.commitRecords(10);
    }
    assertDiscarded(disk -> disk.restoreFile(FileNames.METADATA, before), true);
  }

  @Test
  void detectsDamageWhenARecordIsRead() throws IOException {
    try (StorageFixture fixture = new StorageFixture(original, random)) {
      long position = records.floorKey((long) PAGE_BYTES);
      assertThat(fixture.wal.read(position)).hasSize(9000);
      flipLogBit(original, position + 8000);
      assertThatThrownBy(() -> fixture.wal.read(position))
          .isInstanceOf(DamagedStorageException.class);
    }
  }

  @Test
  void completesTheQuarantineAfterACrashAtAnyStep() throws IOException {
    try (StorageFixture fixture = new StorageFixture(original, random)) {
      fixture.storage.markSuspect("a peer saw a later position");
    }
    int crashCount = 0;
    for (int round = 0; round < 300; round++) {
      FaultyDisk disk = original.cloneDisk();
      disk.failAfter(round % 30, true);
      try {
        new StorageFixture(disk, random).close();
      } catch (IOException injected) {
        crashCount++;
      }
      disk.losePower(random);
      disk.failAfter(-1, false);
      try (StorageFixture fixture = new StorageFixture(disk, random)) {
        assertThat(fixture.storage.getIncarnation()).isNotEqualTo(names.incarnation());
        assertThat(fixture.replayed).isEmpty();
        assertThat(fixture.storage.getDescriptor()).isEqualTo(DESCRIPTOR);
        assertQuarantined(original, disk);
        fixture.storage.deleteQuarantine();
        assertThat(fixture.storage.hasQuarantine()).isFalse();
        assertThat(disk.listFiles())
            .noneMatch(name -> name.startsWith(FileNames.QUARANTINE_PREFIX));
      }
    }
    assertThat(crashCount).isBetween(100, 299);
  }
}
