package lockstep.replica.state;

import lockstep.shard.ShardStatistics;
import lockstep.shard.topic.TopicUsage;
import org.jspecify.annotations.Nullable;

/** The size of a replica's state, which is recomputed only periodically. */
public final class StateSizeEstimate {
  /** The estimate visits every session and link, so it is not repeated on each tick. */
  private static final int TICKS_PER_ESTIMATE = 20;

  /**
   * Growth of the log after which the size is estimated early, so that resource pressure is seen in
   * time.
   */
  static final long LOG_BYTES_PER_ESTIMATE = 128 << 10;

  private long stateBytes;
  private long heapBytes;
  private @Nullable TopicUsage topics;
  private long peakHeapBytes;
  private long peakHeapBytesSinceCapture;
  private long logBytesAtEstimate;
  private long tickCount;

  public long getStateBytes() {
    return stateBytes;
  }

  /** Returns null if no state is loaded. */
  public @Nullable TopicUsage getTopics() {
    return topics;
  }

  /** Returns 0 only if no state is loaded. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns how much more heap than the current state a replay from the snapshot would need. */
  public long getReplayExcessBytes() {
    return Math.max(0, peakHeapBytes - heapBytes);
  }

  public void handleCheckpoint() {
    peakHeapBytes = peakHeapBytesSinceCapture;
  }

  /** {@code logBytes} is the size of the entries applied since its last snapshot. */
  public void update(ReplicaState state, boolean isCheckpointing, long logBytes) {
    if (tickCount++ % TICKS_PER_ESTIMATE == 0
        || (heapBytes > 0) != state.isLoaded()
        || Math.abs(logBytes - logBytesAtEstimate) > LOG_BYTES_PER_ESTIMATE) {
      state.requestStatistics();
      logBytesAtEstimate = logBytes;
    }
    ShardStatistics statistics = state.getStatistics();
    topics = statistics == null ? null : statistics.topics();
    stateBytes = statistics == null ? 0 : statistics.stateBytes();
    heapBytes = statistics == null ? 0 : Math.max(1, statistics.estimateHeapBytes());

    peakHeapBytesSinceCapture =
        Math.max(heapBytes, isCheckpointing ? peakHeapBytesSinceCapture : 0);
    peakHeapBytes = Math.max(Math.max(peakHeapBytes, heapBytes), state.takeLoadPeakHeapBytes());
  }
}
