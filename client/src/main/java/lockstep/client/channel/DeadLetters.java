package lockstep.client.channel;

import lockstep.handle.ChannelHandle;
import lockstep.handle.PutOptions;
import lockstep.handle.TransactionBody;
import lockstep.handle.Transactions;

/** Moves values between channels. The transaction body is shipped like an application's. */
final class DeadLetters {
  private DeadLetters() {}

  /**
   * Acknowledges {@code value} on {@code source} and puts it on {@code target}, or does neither.
   * Returns false if {@code target} is closed.
   */
  static boolean move(
      ChannelHandle source, Object value, ChannelHandle target, PutOptions options) {
    TransactionBody<Object> body =
        () -> {
          if (!target.putInTransaction(value, options)) {
            return false;
          }
          source.acknowledge(value);
          return true;
        };
    return Boolean.TRUE.equals(Transactions.run(body, null));
  }
}
