package lockstep.client.channel;

import lockstep.handle.ChannelHandle;
import lockstep.handle.TransactionBody;
import lockstep.handle.Transactions;

/** Moves values between channels. The transaction body is shipped like an application's. */
final class DeadLetters {
  private DeadLetters() {}

  /**
   * Acknowledges {@code value} on {@code source} and puts it on {@code target}, or does neither.
   */
  static void move(ChannelHandle source, Object value, ChannelHandle target) {
    TransactionBody<Object> body =
        () -> {
          if (!target.putInTransaction(value)) {
            throw new IllegalStateException("the dead-letter channel is closed");
          }
          source.acknowledge(value);
          return true;
        };
    Transactions.run(body, null);
  }
}
