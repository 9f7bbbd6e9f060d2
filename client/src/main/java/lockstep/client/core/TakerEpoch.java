package lockstep.client.core;

/** The period in which a session may hold deliveries. Thread-safe. */
public final class TakerEpoch {
  final long number;
  private volatile boolean hasEnded;

  TakerEpoch(long number) {
    this.number = number;
  }

  /** Returns whether the client has learned that the deliveries of this epoch are revoked. */
  public boolean hasEnded() {
    return hasEnded;
  }

  void end() {
    hasEnded = true;
  }
}
