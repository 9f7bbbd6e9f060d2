package lockstep.benchmark.dispatch;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shape of the dispatch job.
 *
 * @param workerProcessCount worker processes on each machine
 * @param concurrency tasks that each consumer handles at a time
 * @param handlerMillis deliberate sleep in each task
 * @param plantedDefect a defect that the audit must find
 */
public record DispatchSettings(
    Mode mode,
    int driverCount,
    int parcelCount,
    int depotCount,
    int channelCount,
    Mix mix,
    int bufferSize,
    int workerProcessCount,
    int concurrency,
    int handlerMillis,
    @Nullable Defect plantedDefect,
    List<String> workerJvmOptions) {
  public static final int FULL_DRIVER_COUNT = 200_000;
  public static final int FULL_PARCEL_COUNT = 1_800_000;
  public static final int FULL_DEPOT_COUNT = 50_000;

  /**
   * How the tasks differ.
   *
   * @param channelExponent exponent of the Zipf distribution of channels; 0 is uniform
   * @param countedShare fraction of the tasks that swap the counter
   */
  public record Mix(double channelExponent, double countedShare, @Nullable EventKey eventKey) {
    public static final Mix DEFAULT = new Mix(0.99, 2.0 / 3, null);

    /** Spaces the counted tasks evenly. */
    boolean isCounted(int taskId) {
      return (long) ((taskId + 1L) * countedShare) > (long) (taskId * countedShare);
    }
  }

  /** How a worker applies a task. */
  public enum Mode {
    TRANSACTION,
    /** As {@link #TRANSACTION}, with futures instead of blocking calls. */
    ASYNC,
    STEPS
  }

  /** What a worker does wrong with one task, without recording it. */
  public enum Defect {
    DUPLICATE,
    LOSS
  }

  /** Returns how many of {@code clientCount} clients are producers; the others are workers. */
  public static int countProducers(int clientCount) {
    return Math.max(1, clientCount / 4);
  }

  /** The key of the event that each dispatch puts on a topic. */
  public enum EventKey {
    /** The handle of the parcel. */
    CAPTURED,
    /** The id in the value of the parcel, which the transaction reads. */
    COMPUTED
  }
}
