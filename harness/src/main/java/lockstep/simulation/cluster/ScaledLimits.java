package lockstep.simulation.cluster;

import java.util.List;
import lockstep.client.session.WindowLimits;
import lockstep.memory.QueueLimits;
import lockstep.protocol.Limits;
import lockstep.simulation.environment.Scheduler;

/**
 * The limits of one seed: those of the product, divided by one number so that their ratios stay.
 *
 * @param maxValueBytes the size of the largest values, which only the workload enforces
 * @param maxMessageBytes the frame limit without the batches in a frame, whose sizes are not scaled
 */
public record ScaledLimits(
    QueueLimits queues, WindowLimits windows, int maxValueBytes, int maxMessageBytes) {
  /** The largest batch of small messages, or chunk of a file, with its headers. */
  private static final int MAX_BATCH_BYTES = (1 << 20) + (64 << 10);

  /** The requests that the workload parks stay below this, as a client's credit would ensure. */
  private static final int WINDOW_COUNT = 128;

  /** In half of the draws the request windows keep their size, so a client has the load of many. */
  public static ScaledLimits drawLimits(Scheduler scheduler) {
    int divisor = scheduler.drawElement(List.of(256, 512, 1024, 1024));
    return drawLimits(
        scheduler,
        divisor,
        scheduler.drawBoolean(0.5)
            ? WindowLimits.DEFAULTS
            : new WindowLimits(WINDOW_COUNT, WindowLimits.DEFAULTS.maxUnansweredBytes() / divisor));
  }

  /** Draws sizes of entries that may be smaller than {@code divisor} makes them. */
  public static ScaledLimits drawLimits(Scheduler scheduler, int divisor, WindowLimits windows) {
    QueueLimits defaults = QueueLimits.DEFAULTS;
    int fullEntryBytes = defaults.fullEntryBytes() / divisor;
    return new ScaledLimits(
        new QueueLimits(
            (int) scheduler.drawLogUniform(defaults.targetEntryBytes() / divisor, fullEntryBytes),
            // At 1 byte, an entry closes wherever it may.
            scheduler.drawElement(List.of(1, fullEntryBytes / 16, fullEntryBytes)),
            defaults.maxEntryBytes() / divisor,
            defaults.maxHeldBytes() / divisor,
            defaults.maxUnsyncedBytes() / divisor,
            defaults.maxOutboxCommands() / divisor,
            defaults.maxOutboxBytes() / divisor,
            defaults.maxResentBytes() / divisor,
            defaults.maxRemoteBytes() / divisor,
            defaults.clientOverloadBytes() / divisor,
            windows.maxUnreleasedCount(),
            defaults.minGrowthBytes() / divisor),
        windows,
        Limits.MAX_VALUE_BYTES / divisor,
        Limits.MAX_FRAME_BYTES / divisor);
  }

  public int getMaxFrameBytes() {
    return maxMessageBytes + MAX_BATCH_BYTES;
  }
}
