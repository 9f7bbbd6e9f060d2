package lockstep.client.channel;

import java.util.function.Consumer;
import lockstep.client.core.TakeHandler;
import lockstep.client.core.TakerEpoch;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.DeliveredValue;

/** How a take or a poll ended, before its value is decoded. */
public sealed interface TakeOutcome {
  record Taken(DeliveredValue delivered, TakerEpoch epoch) implements TakeOutcome {}

  record Drained() implements TakeOutcome {}

  record Empty() implements TakeOutcome {}

  record Failed(RequestFailure failure) implements TakeOutcome {
    public boolean isOverLimit() {
      return failure.kind() == RequestFailure.Kind.LIMIT_EXCEEDED;
    }
  }

  default int countPayloadBytes() {
    return this instanceof Taken taken ? taken.delivered().value().length : 0;
  }

  /** Returns a handler that passes the outcome to {@code receiver}, on the event loop. */
  static TakeHandler createHandler(Consumer<TakeOutcome> receiver) {
    return new TakeHandler() {
      @Override
      public void handleDelivery(DeliveredValue delivered, TakerEpoch epoch) {
        receiver.accept(new Taken(delivered, epoch));
      }

      @Override
      public void handleDrained() {
        receiver.accept(new Drained());
      }

      @Override
      public void handleEmpty() {
        receiver.accept(new Empty());
      }

      @Override
      public void handleFailure(RequestFailure failure) {
        receiver.accept(new Failed(failure));
      }
    };
  }
}
