package lockstep.shard.leader.access;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the first denials of each principal in an interval, and then the count of its others. So one
 * client can neither fill the log nor hide the denials of another.
 */
public final class DenialLog {
  static final int MAX_LINES_PER_INTERVAL = 4;
  static final Duration INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(DenialLog.class);

  private final LongSupplier clock;
  private final Consumer<String> writer;
  private final Map<String, Long> countsByPrincipal = new LinkedHashMap<>();
  private long intervalStartNanos;

  DenialLog(LongSupplier clock, Consumer<String> writer) {
    this.clock = clock;
    this.writer = writer;
  }

  public static DenialLog createForShard(int shard, LongSupplier clock) {
    return new DenialLog(clock, line -> LOGGER.warn("shard {}: {}", shard, line));
  }

  void recordDenial(String principal, String message) {
    if (countsByPrincipal.isEmpty()) {
      intervalStartNanos = clock.getAsLong();
    }
    if (countsByPrincipal.merge(principal, 1L, Long::sum) <= MAX_LINES_PER_INTERVAL) {
      // A name could otherwise forge a line of the log.
      writer.accept("denied a request: " + message.replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?"));
    }
  }

  void handleTick() {
    if (countsByPrincipal.isEmpty()
        || clock.getAsLong() - intervalStartNanos < INTERVAL.toNanos()) {
      return;
    }
    countsByPrincipal.forEach(
        (principal, count) -> {
          if (count > MAX_LINES_PER_INTERVAL) {
            writer.accept(
                "denied %d further requests of %s"
                    .formatted(
                        count - MAX_LINES_PER_INTERVAL, AccessGuard.describePrincipal(principal)));
          }
        });
    countsByPrincipal.clear();
  }
}
