package lockstep.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the space that a data directory may still use, on a thread of its own. */
final class DiskSpaceSampler implements LongSupplier, Closeable {
  private static final long INTERVAL_MILLIS = 50;
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceSampler.class);

  private final Path directory;
  private final FileStore store;
  private final @Nullable Long quotaBytes;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("lockstep-disk-space", true));
  private volatile long freeBytes;
  private boolean hasFailed;

  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
  DiskSpaceSampler(Path directory, @Nullable Long quotaBytes) throws IOException {
    this.directory = directory;
    this.quotaBytes = quotaBytes;
    store = Files.getFileStore(directory);
    freeBytes = measureFreeBytes();
    executor.scheduleWithFixedDelay(
        this::takeSample, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public long getAsLong() {
    return freeBytes;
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
  }

  private long measureFreeBytes() throws IOException {
    if (quotaBytes == null) {
      return store.getUsableSpace();
    }
    try (Stream<Path> files = Files.list(directory)) {
      // A file that is deleted meanwhile has length 0.
      return Math.min(
          store.getUsableSpace(),
          quotaBytes - files.mapToLong(file -> file.toFile().length()).sum());
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
