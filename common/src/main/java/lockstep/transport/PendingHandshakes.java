package lockstep.transport;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits a listener's connections whose handshake has not been accepted. The host with the most
 * loses one, so that it cannot lock out the others: its oldest after 3 s, and otherwise its newest.
 * Thread-safe.
 */
final class PendingHandshakes {
  private final int maxCount;
  private final Map<String, ArrayDeque<Handshake>> handshakesByHost = new HashMap<>();
  private int count;

  PendingHandshakes(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Counts a connection. Over the limit, runs the close action of this one or another. */
  Handshake add(String host, long nowNanos, Runnable closeAction) {
    Handshake added = new Handshake(host, nowNanos, closeAction);
    Handshake evicted = addAndEvict(added);
    if (evicted != null) {
      evicted.closeAction.run();
    }
    return added;
  }

  private synchronized @Nullable Handshake addAndEvict(Handshake added) {
    handshakesByHost.computeIfAbsent(added.host, host -> new ArrayDeque<>()).add(added);
    if (++count <= maxCount) {
      return null;
    }
    ArrayDeque<Handshake> longest =
        Collections.max(handshakesByHost.values(), Comparator.comparingInt(ArrayDeque::size));
    // If a burst evicted handshakes that are in progress, none might finish.
    long ageNanos = added.startNanos - longest.getFirst().startNanos;
    boolean isStale = ageNanos > NettyNetwork.DEFAULT_CONNECT_TIMEOUT.toNanos();
    Handshake evicted = isStale ? longest.getFirst() : longest.getLast();
    remove(evicted);
    return evicted;
  }

  private synchronized void remove(Handshake handshake) {
    ArrayDeque<Handshake> handshakes = handshakesByHost.get(handshake.host);
    if (handshakes != null && handshakes.remove(handshake)) {
      count--;
      if (handshakes.isEmpty()) {
        handshakesByHost.remove(handshake.host);
      }
    }
  }

  /** One counted connection. */
  final class Handshake {
    private final String host;
    private final long startNanos;

    /** Confined to the thread that calls {@link #add}. */
    Runnable closeAction;

    private Handshake(String host, long startNanos, Runnable closeAction) {
      this.host = host;
      this.startNanos = startNanos;
      this.closeAction = closeAction;
    }

    /** Stops counting the connection. Idempotent. */
    void finish() {
      remove(this);
    }
  }
}
