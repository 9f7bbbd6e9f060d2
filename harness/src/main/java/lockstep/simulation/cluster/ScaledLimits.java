package lockstep.simulation.cluster;

import java.util.List;
import lockstep.memory.QueueLimits;
import lockstep.protocol.Limits;
import lockstep.simulation.environment.Scheduler;

/**
 * The limits of one seed: those of the product, divided by one number so that their ratios stay.
 *
 * @param maxValueBytes the size of the largest values, which only the workload enforces
 * @param maxMessageBytes the frame limit without the batches in a frame, whose sizes are not scaled
 */
public record ScaledLimits(QueueLimits queues, int maxValueBytes, int maxMessageBytes) {
  /** The largest batch of small messages, or chunk of a file, with its headers. */
  private static final int MAX_BATCH_BYTES = (1 << 20) + (64 << 10);

  /** Draws the divisor, and sizes of entries that may be smaller still. */
  public static ScaledLimits drawLimits(Scheduler scheduler) {
    int divisor = scheduler.drawElement(List.of(256, 512, 1024, 1024));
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
            defaults.clientOverloadBytes() / divisor),
        Limits.MAX_VALUE_BYTES / divisor,
        Limits.MAX_FRAME_BYTES / divisor);
  }

  public int getMaxFrameBytes() {
    return maxMessageBytes + MAX_BATCH_BYTES;
  }
}
