package lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileDiskTest {
  @TempDir Path root;

  private final Random random = new Random(1);

  private StorageFixture bootOnce(Path directory) throws IOException {
    try (FileDisk disk = FileDisk.open(directory);
        StorageFixture fixture = new StorageFixture(disk, random)) {
      fixture.commitRecords(100_000);
      return fixture;
    }
  }

  @Test
  void refusesADirectoryInUseUntilItIsClosed() throws IOException {
    Path directory = root.resolve("new/data");
    try (FileDisk disk = FileDisk.open(directory)) {
      assertThat(disk.listFiles()).isEmpty();
      assertThatThrownBy(() -> FileDisk.open(directory.resolve("../data")))
          .hasMessageContaining("in use by another server");
    }
    FileDisk.open(directory).close();
  }

  @Test
  void refusesAPathThatIsAFile() throws IOException {
    Path file = Files.createFile(root.resolve("file"));
    assertThatThrownBy(() -> FileDisk.open(file))
        .hasMessageContaining("cannot use the data directory " + file);
  }

  @Test
  void trustsAMovedDirectoryButNotACopiedOne() throws IOException {
    Path directory = root.resolve("original");
    StorageFixture first = bootOnce(directory);
    Path copy = Files.createDirectories(root.resolve("copy"));
    try (FileDisk disk = FileDisk.open(directory)) {
      for (String name : disk.listFiles()) {
        Files.copy(directory.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    Files.writeString(copy.resolve("notes.tmp"), "not ours");
    StorageFixture moved = bootOnce(Files.move(directory, root.resolve("moved")));
    assertThat(moved.replayed).isEqualTo(first.appended);
    StorageFixture copied = bootOnce(copy);
    assertThat(copied.replayed).isEmpty();
    assertThat(copied.storage.getIncarnation()).isNotEqualTo(first.storage.getIncarnation());
    assertThat(copied.storage.hasQuarantine()).isTrue();
    assertThat(copy.resolve("notes.tmp")).hasContent("not ours");
  }

  @Test
  void comparesCreationTimesOnlyIfBothIdentitiesHaveOne() {
    assertThat(FileIdentities.isSameFile("12@500", "12")).isTrue();
    assertThat(FileIdentities.isSameFile("12", "12@500")).isTrue();
    assertThat(FileIdentities.isSameFile("12@500", "12@501")).isFalse();
    assertThat(FileIdentities.isSameFile("12", "123@500")).isFalse();
  }

  @Test
  @Timeout(120)
  void appendsReadsAndRecyclesFromConcurrentThreads() throws Exception {
    ExecutorService writer = Executors.newSingleThreadExecutor();
    ExecutorService workers = Executors.newCachedThreadPool();
    Map<Long, ByteBuffer> records = new ConcurrentHashMap<>();
    StorageFixture callbacks = new StorageFixture(new FaultyDisk(), random);
    try (FileDisk disk = FileDisk.open(root)) {
      NodeStorage storage =
          NodeStorage.open(
              disk,
              () -> Long.MAX_VALUE,
              StorageFixture.OPTIONS,
              writer,
              workers,
              random,
              callbacks,
              callbacks);
      List<Future<?>> appenders = new ArrayList<>();
      for (int seed = 0; seed < 4; seed++) {
        Random appenderRandom = new Random(seed);
        appenders.add(
            workers.submit(() -> commitRecords(storage.getWal(), appenderRandom, records)));
      }
      for (Future<?> appender : appenders) {
        appender.get();
      }
      assertThat(callbacks.failures).isEmpty();
      storage.close();
      for (ExecutorService executor : List.of(workers, writer)) {
        executor.shutdown();
        assertThat(executor.awaitTermination(30, TimeUnit.SECONDS)).isTrue();
      }
    }
    StorageFixture reopened = bootOnce(root);
    assertThat(reopened.wal.getStartPosition()).isPositive();
    records.keySet().removeIf(position -> position < reopened.wal.getStartPosition());
    assertThat(reopened.replayed).isNotEmpty().isEqualTo(records);
  }

  private static int commitRecords(WriteAheadLog wal, Random random, Map<Long, ByteBuffer> records)
      throws IOException {
    int deletedCount = 0;
    for (int index = 0; index < 200; index++) {
      byte[] record = new byte[random.nextInt(10_000)];
      random.nextBytes(record);
      long position = wal.append(record, record.length);
      records.put(position, ByteBuffer.wrap(record));
      wal.requestSync();
      while (wal.getSyncedPosition() <= position) {
        LockSupport.parkNanos(100_000);
      }
      try {
        assertThat(wal.read(position)).isEqualTo(record);
      } catch (NoSuchFileException deleted) {
        assertThat(position).isLessThan(wal.getStartPosition());
        deletedCount++;
      }
      wal.deleteBefore(position);
    }
    return deletedCount;
  }

  @Test
  void doesNotReportAFileThatCannotBeReadAsDamage() throws Exception {
    try (FileDisk disk = FileDisk.open(root)) {
      // Every read of a named pipe at an offset fails, like one of a bad sector.
      assertThat(new ProcessBuilder("mkfifo", root.resolve("pipe").toString()).start().waitFor())
          .isZero();
      try (Disk.File file = disk.openFile("pipe")) {
        assertThatThrownBy(() -> file.read(7, ByteBuffer.allocate(1)))
            .isExactlyInstanceOf(IOException.class)
            .hasMessageContaining("pipe cannot be read at offset 7");
      }
    }
  }

  @Test
  void repeatsAReadThatFailed() throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    int byteCount =
        FileDisk.readWithRetries(
            "file",
            7,
            offset -> {
              if (attemptCount.incrementAndGet() < 3) {
                throw new IOException("Input/output error");
              }
              return 42;
            });
    assertThat(byteCount).isEqualTo(42);
  }

  private static String getMode(Path path) throws IOException {
    return Integer.toOctalString((int) Files.getAttribute(path, "unix:mode") & 07777);
  }

  @ParameterizedTest
  @CsvSource({
    "755, new, 700, 600",
    "755, ., 755, 600",
    "1777, new, 700, 600",
    "770, ., 770, 660",
    "2775, new, 2770, 660"
  })
  void keepsFilesFromOtherUsersButSharesAGroupWritableVolume(
      String volumeMode, String relativePath, String directoryMode, String fileMode)
      throws IOException {
    Files.setAttribute(root, "unix:mode", Integer.parseInt(volumeMode, 8));
    Path directory = root.resolve(relativePath);
    bootOnce(directory);
    assertThat(getMode(directory)).isEqualTo(directoryMode);
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(file -> assertThat(getMode(file)).isEqualTo(fileMode));
    }
  }

  /** Only the owner of a file may set its times, and a restart can change the user id. */
  @Test
  void setsNoTimeOfAnExistingLockFile() throws IOException {
    FileTime time = FileTime.fromMillis(1_000_000);
    Path lock = Files.setLastModifiedTime(Files.createFile(root.resolve("lock")), time);
    bootOnce(root);
    assertThat(Files.getLastModifiedTime(lock)).isEqualTo(time);
  }
}
