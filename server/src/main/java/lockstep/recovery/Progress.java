package lockstep.recovery;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs how many shards a long step has finished, once per second and at the end. */
final class Progress {
  private static final Logger LOGGER = LoggerFactory.getLogger(Progress.class);
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final String verb;
  private final int shardCount;
  private int finishedCount;
  private long byteCount;
  private long lastReportNanos = System.nanoTime();

  Progress(String verb, int shardCount) {
    this.verb = verb;
    this.shardCount = shardCount;
  }

  void countBytes(int count) {
    byteCount += count;
    reportIfDue();
  }

  void countShard() {
    finishedCount++;
    reportIfDue();
  }

  private void reportIfDue() {
    if (finishedCount == shardCount || System.nanoTime() - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = System.nanoTime();
      String size = byteCount == 0 ? "" : " (" + (byteCount >> 20) + " MiB)";
      LOGGER.info("{} {} of {} shards{}", verb, finishedCount, shardCount, size);
    }
  }
}
