package lockstep.protocol;

/**
 * A channel value that a session now holds.
 *
 * @param takerEpoch the session's taker epoch at the match; a later epoch revokes the delivery
 * @param deliveryCount 1 plus the number of earlier deliveries that were given back, or whose taker
 *     failed
 */
public record DeliveredValue(DeliveryId id, long takerEpoch, int deliveryCount, byte[] value) {
  /**
   * Returns the operation that gives this value back unprocessed, without using an attempt. The
   * value may then follow later ones, so its next delivery must count as a redelivery. A higher
   * count stays as it is, because consumers take each increase without an attempt for a crash.
   */
  public Operation createReturn() {
    return deliveryCount == 1
        ? new Operation.Nack(id, /* isFailure= */ false)
        : new Operation.ReturnUnseen(id);
  }
}
