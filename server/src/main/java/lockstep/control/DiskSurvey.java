package lockstep.control;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import lockstep.replica.context.NodeServices;
import lockstep.storage.DirectoryUsage;
import lockstep.transport.EventLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures from the files themselves how much space topics and the WAL have together. The free
 * space is sampled at other times than the files, so each figure is the largest of the recent
 * samples. Runs on the control loop.
 */
final class DiskSurvey {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** Keeps the survey of a large directory to a few percent of one thread. */
  private static final long INTERVAL_NANOS_PER_FILE = 250_000;

  /** That many samples span more than the age of a sample of the free space. */
  private static final int MIN_SAMPLE_COUNT = 7;

  private static final int MAX_SAMPLE_COUNT = 12;
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskSurvey.class);

  /** Each includes the spare space, and {@code totalBytes} also the inactive files. */
  private record Sample(long usableBytes, long totalBytes) {}

  private final NodeServices services;
  private final EventLoop loop;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private boolean isRunning;
  private long nextSampleNanos;

  DiskSurvey(NodeServices services) {
    this.services = services;
    loop = services.environment().controlLoop();
    nextSampleNanos = loop.nanoTime();
  }

  /** Returns the space without the inactive files, or nothing before the first sample. */
  OptionalLong findUsableBytes() {
    return findMaximum(Sample::usableBytes, 1);
  }

  /** Returns the space with the inactive files, or nothing until several samples confirm it. */
  OptionalLong findTotalBytes() {
    return findMaximum(Sample::totalBytes, MIN_SAMPLE_COUNT);
  }

  private OptionalLong findMaximum(ToLongFunction<Sample> getBytes, int minCount) {
    return samples.size() < minCount
        ? OptionalLong.empty()
        : samples.stream().mapToLong(getBytes).max();
  }

  /** Takes a sample if one is due. Unless {@code isNeeded}, it forgets all samples instead. */
  void handleTick(boolean isNeeded) {
    if (!isNeeded) {
      samples.clear();
    } else if (!isRunning && loop.nanoTime() - nextSampleNanos >= 0) {
      isRunning = true;
      long spareBytes = getSpareBytes();
      services.runInBackground(
          () -> {
            DirectoryUsage usage = tryMeasureFiles();
            loop.execute(() -> addSample(usage, Math.max(spareBytes, getSpareBytes())));
          });
    }
  }

  private long getSpareBytes() {
    return services.admission().getStatus().spareDiskBytes();
  }

  private @Nullable DirectoryUsage tryMeasureFiles() {
    try {
      return DirectoryUsage.measureFiles(services.environment().disk());
    } catch (IOException failure) {
      LOGGER.debug("cannot measure the files of the data directory", failure);
      return null;
    }
  }

  private void addSample(@Nullable DirectoryUsage usage, long spareBytes) {
    isRunning = false;
    nextSampleNanos = loop.nanoTime() + MIN_INTERVAL_NANOS;
    if (usage == null) {
      samples.clear();
      return;
    }
    nextSampleNanos += INTERVAL_NANOS_PER_FILE * usage.fileCount();
    long usableBytes = spareBytes + usage.activeBytes();
    samples.add(new Sample(usableBytes, usableBytes + usage.inactiveBytes()));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.remove();
    }
  }
}
