package lockstep.client.channel;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import lockstep.protocol.TopicRequest;

/** Where a subscription starts or continues: with the values put from {@code epochMillis} on. */
public record StartPosition(long epochMillis) {
  /** With the oldest value that the topic has. */
  public static final StartPosition EARLIEST = new StartPosition(TopicRequest.EARLIEST);

  /** With the next value that is put. */
  public static final StartPosition LATEST = new StartPosition(TopicRequest.LATEST);

  /** The servers' clocks decide when a value was put. A future instant acts as {@link #LATEST}. */
  public static StartPosition of(Instant instant) {
    long millis = TimeUnit.MILLISECONDS.convert(Duration.between(Instant.EPOCH, instant));
    return new StartPosition(Math.max(TopicRequest.EARLIEST, millis));
  }
}
