package lockstep.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import lockstep.environment.NodeOptions;
import lockstep.local.FileTrees;
import org.HdrHistogram.Histogram;

/** Measures the WAL in a temporary directory under the path given as the only argument. */
public final class WalBenchmark implements WriteAheadLog.Listener, NodeStorage.ReplayVisitor {
  private static final Duration RUN_TIME = Duration.ofSeconds(4);
  private static final long RETAINED_BYTES = 256 << 20;
  private static final int SNAPSHOT_MIB = 64;

  private final Thread appender = Thread.currentThread();
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private final ExecutorService background = Executors.newCachedThreadPool();
  private volatile boolean isRunning = true;
  private long replayedBytes;

  private WalBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]);
    for (int round = 0; round < 3; round++) {
      measureRawSyncs(root);
      new WalBenchmark().measure(root, "1 x 300 B", 1, 300, false);
      new WalBenchmark().measure(root, "1 x 300 B, beside a snapshot", 1, 300, true);
      new WalBenchmark().measure(root, "256 x 1 KiB", 256, 1024, false);
    }
  }

  /** The hardware limit: one thread that overwrites 4 KiB and syncs. */
  private static void measureRawSyncs(Path root) throws IOException {
    Path directory = Files.createTempDirectory(root, "wal-benchmark");
    try (FileDisk disk = FileDisk.open(directory);
        Disk.File file = disk.createFile("raw")) {
      byte[] page = new byte[WalPages.PAGE_BYTES];
      new Random(1).nextBytes(page);
      int pageCount = 4000;
      file.write(0, ByteBuffer.allocate(pageCount * page.length));
      file.sync();
      Histogram micros = new Histogram(3);
      for (long index = 0; index < pageCount; index++) {
        long startNanos = System.nanoTime();
        file.write(index * page.length, ByteBuffer.wrap(page));
        file.sync();
        micros.recordValue((System.nanoTime() - startNanos) / 1000);
      }
      System.out.printf(
          "%-30s p50 %d us, p99 %d us%n",
          "raw 4 KiB", micros.getValueAtPercentile(50), micros.getValueAtPercentile(99));
    } finally {
      FileTrees.deleteRecursively(directory);
    }
  }

  private void measure(
      Path root, String label, int recordCount, int recordBytes, boolean hasSnapshots)
      throws Exception {
    Path directory = Files.createTempDirectory(root, "wal-benchmark");
    try (FileDisk disk = FileDisk.open(directory)) {
      long startNanos = System.nanoTime();
      NodeStorage storage = openStorage(disk);
      long createMillis = (System.nanoTime() - startNanos) / 1_000_000;
      Future<Long> snapshotMib =
          background.submit(() -> hasSnapshots ? writeSnapshots(storage) : 0);
      Histogram micros = commitBatches(storage.getWal(), recordCount, new byte[recordBytes]);
      isRunning = false;
      long snapshotRate = snapshotMib.get() / RUN_TIME.toSeconds();
      storage.close();
      for (ExecutorService executor : List.of(background, writer)) {
        executor.shutdown();
        executor.awaitTermination(1, TimeUnit.MINUTES);
      }
      startNanos = System.nanoTime();
      NodeStorage.open(
              disk,
              () -> Long.MAX_VALUE,
              createOptions(),
              task -> {},
              task -> {},
              new Random(),
              this,
              this)
          .close();
      System.out.printf(
          "%-30s p50 %d us, p99 %d us, max %d us, %d MB/s, snapshots %d MiB/s; create %d ms,"
              + " replay of %d MB %d ms%n",
          label,
          micros.getValueAtPercentile(50),
          micros.getValueAtPercentile(99),
          micros.getMaxValue(),
          micros.getTotalCount() * recordCount * recordBytes / RUN_TIME.toMillis() / 1000,
          snapshotRate,
          createMillis,
          replayedBytes / 1_000_000,
          (System.nanoTime() - startNanos) / 1_000_000);
    } finally {
      FileTrees.deleteRecursively(directory);
    }
  }

  private static NodeStorage.Options createOptions() {
    return new NodeStorage.Options("benchmark", 0, NodeOptions.DEFAULT_WAL_SEGMENT_BYTES);
  }

  private NodeStorage openStorage(Disk disk) throws IOException {
    return NodeStorage.open(
        disk, () -> Long.MAX_VALUE, createOptions(), writer, background, new Random(), this, this);
  }

  /** Returns the time from each batch's first append until its appender wakes up. */
  private static Histogram commitBatches(WriteAheadLog wal, int recordCount, byte[] record) {
    new Random(1).nextBytes(record);
    Histogram micros = new Histogram(3);
    long endNanos = System.nanoTime() + RUN_TIME.toNanos();
    for (long startNanos; (startNanos = System.nanoTime()) < endNanos; ) {
      long position = 0;
      for (int index = 0; index < recordCount; index++) {
        position = wal.append(record, record.length);
      }
      wal.requestSync();
      while (wal.getSyncedPosition() <= position) {
        LockSupport.park();
      }
      micros.recordValue((System.nanoTime() - startNanos) / 1000);
      wal.deleteBefore(position - RETAINED_BYTES);
    }
    return micros;
  }

  private long writeSnapshots(NodeStorage storage) throws IOException {
    byte[] mebibyte = new byte[1 << 20];
    new Random(2).nextBytes(mebibyte);
    long writtenMib = 0;
    for (; isRunning; writtenMib += SNAPSHOT_MIB) {
      SnapshotStore.Writer snapshot = storage.getSnapshots().create(0);
      for (int index = 0; index < SNAPSHOT_MIB; index++) {
        snapshot.getOutput().write(mebibyte);
      }
      snapshot.publish();
    }
    return writtenMib;
  }

  @Override
  public void handleSynced(long syncedPosition) {
    LockSupport.unpark(appender);
  }

  @Override
  public void handleFailure(IOException cause) {
    cause.printStackTrace();
    System.exit(1);
  }

  @Override
  public void visitRecord(long position, byte[] buffer, int offset, int length) {
    replayedBytes += length;
  }

  @Override
  public void discardRecords() {
    throw new IllegalStateException("the benchmark's WAL is damaged");
  }
}
