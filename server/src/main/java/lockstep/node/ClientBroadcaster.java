package lockstep.node;

import java.time.Duration;

/** Limits how often one loop pushes a hint to all its clients. Replies carry the same loads. */
final class ClientBroadcaster {
  private static final long INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private long lastPushNanos;
  private boolean hasPushed;

  boolean tryPush(long nowNanos) {
    boolean isAllowed = !hasPushed || nowNanos - lastPushNanos >= INTERVAL_NANOS;
    if (isAllowed) {
      hasPushed = true;
      lastPushNanos = nowNanos;
    }
    return isAllowed;
  }
}
