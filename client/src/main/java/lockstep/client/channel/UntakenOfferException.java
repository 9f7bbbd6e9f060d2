package lockstep.client.channel;

/**
 * Tells lockstep.async to start an {@code alts!} again. Its put had ended the other clauses while
 * the shard was silent, and no taker got the value. See {@link PortHandler#canRestartCall}.
 */
public final class UntakenOfferException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UntakenOfferException() {
    super("the put of an alts! was withdrawn without a taker");
  }
}
