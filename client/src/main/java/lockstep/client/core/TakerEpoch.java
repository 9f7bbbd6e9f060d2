package lockstep.client.core;

import org.jspecify.annotations.Nullable;

/**
 * The period in which a session may hold deliveries. Those of a subscription's partition have a
 * period of their own within it, which a seek or a deletion ends too. Thread-safe.
 */
public final class TakerEpoch {
  final long number;

  /** The epoch of the whole session, or null if this is it. */
  private final @Nullable TakerEpoch parent;

  private volatile boolean hasEnded;

  TakerEpoch(long number) {
    this.number = number;
    parent = null;
  }

  TakerEpoch(TakerEpoch parent) {
    number = parent.number;
    this.parent = parent;
  }

  /** Returns whether the client has learned that the deliveries of this epoch are revoked. */
  public boolean hasEnded() {
    return hasEnded || (parent != null && parent.hasEnded);
  }

  /** Returns whether the client was closed or considered failed. */
  public boolean hasTakerEnded() {
    return parent == null ? hasEnded : parent.hasEnded;
  }

  void end() {
    hasEnded = true;
  }
}
