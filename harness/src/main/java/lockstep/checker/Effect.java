package lockstep.checker;

import lockstep.wire.Tag;

/** A change that an operation asks for. An operation makes all its changes or none. */
public sealed interface Effect {
  /** Writes the next version of {@code key}; unless {@code isCertain}, depending on its reads. */
  @Tag(0)
  record Write(long key, boolean isCertain) implements Effect {}

  /**
   * Puts {@code value}, unless the channel is closed.
   *
   * @param isPipelined whether it must follow the client's earlier pipelined puts on the channel,
   *     even those that have not completed
   * @param delayNanos the time for which no taker may get the value
   * @param orderingKey 0 if it has none
   */
  @Tag(1)
  record Put(int channel, long value, boolean isPipelined, long delayNanos, int orderingKey)
      implements Effect {
    public Put(int channel, long value, boolean isPipelined) {
      this(channel, value, isPipelined, 0, 0);
    }
  }

  /** Acknowledges a delivery. */
  @Tag(2)
  record Ack(long value, int attempt) implements Effect {}

  /** Gives a delivery back. No taker may get the value for {@code delayNanos}. */
  @Tag(3)
  record Nack(long value, int attempt, long delayNanos) implements Effect {
    public Nack(long value, int attempt) {
      this(value, attempt, 0);
    }
  }

  /** Changes nothing, and commits only while the delivery is held. */
  @Tag(10)
  record CheckHeld(long value, int attempt) implements Effect {}

  /** Closes a channel. */
  @Tag(4)
  record Close(int channel) implements Effect {}
}
