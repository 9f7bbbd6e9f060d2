package lockstep.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the space that a data directory may still use, on a thread of its own. */
final class DiskSpaceSampler implements LongSupplier, Closeable {
  private static final long MIN_INTERVAL_MILLIS = 50;
  private static final long MAX_INTERVAL_MILLIS = 1000;

  /** The next sample is due before the free space could be used up at this rate. */
  private static final long MAX_BYTES_PER_MILLISECOND = 32 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceSampler.class);

  private final Path directory;
  private final FileStore store;
  private final @Nullable Long quotaBytes;
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1,
          new DefaultThreadFactory("lockstep-disk-space", true),
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile long freeBytes;
  private volatile long fileSystemFreeBytes;
  private boolean hasFailed;

  DiskSpaceSampler(Path directory, @Nullable Long quotaBytes) throws IOException {
    this.directory = directory;
    this.quotaBytes = quotaBytes;
    store = Files.getFileStore(directory);
    freeBytes = measureFreeBytes();
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    scheduleSample();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
  private void scheduleSample() {
    long delayMillis = Math.min(MAX_INTERVAL_MILLIS, freeBytes / MAX_BYTES_PER_MILLISECOND);
    executor.schedule(
        this::takeSample, Math.max(MIN_INTERVAL_MILLIS, delayMillis), TimeUnit.MILLISECONDS);
  }

  @Override
  public long getAsLong() {
    return freeBytes;
  }

  long getFileSystemFreeBytes() {
    return fileSystemFreeBytes;
  }

  private void takeSample() {
    try {
      freeBytes = measureFreeBytes();
      hasFailed = false;
    } catch (IOException | UncheckedIOException failure) {
      if (!hasFailed && !executor.isShutdown()) {
        LOGGER.warn("cannot measure the free space of {}", directory, failure);
      }
      hasFailed = true;
    }
    scheduleSample();
  }

  private long measureFreeBytes() throws IOException {
    fileSystemFreeBytes = store.getUsableSpace();
    if (quotaBytes == null) {
      return fileSystemFreeBytes;
    }
    try (Stream<Path> files = Files.list(directory)) {
      // A file that is deleted meanwhile has length 0.
      return Math.min(
          fileSystemFreeBytes, quotaBytes - files.mapToLong(file -> file.toFile().length()).sum());
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
