package lockstep.client.delivery;

/** What the holder of a delivery may still do with it. Only {@link #HELD} permits anything. */
public enum DeliveryState {
  HELD,

  /** The shard has applied the holder's ack or nack, or the delivery needs none. */
  SETTLED,

  /** The client has learned that the shard no longer assigns the value to it. */
  REVOKED,

  /** Its handler has succeeded, and the consumer acknowledges it. */
  COMPLETED,

  /** Its handler has failed or timed out, and the consumer decides on it. */
  RECLAIMED;

  /** An ack or a nack that was in flight at a revocation or a timeout can still succeed. */
  boolean canBecome(DeliveryState next) {
    return switch (this) {
      case HELD -> next != HELD;
      case REVOKED, RECLAIMED -> next == SETTLED;
      case SETTLED, COMPLETED -> false;
    };
  }
}
