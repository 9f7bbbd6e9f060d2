package lockstep.client.channel;

import java.util.List;
import java.util.Objects;
import lockstep.client.channel.queue.ChannelQueue;
import lockstep.client.core.ConsumerWindow;
import lockstep.client.core.WindowHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.PendingResult;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.Procedure;
import lockstep.protocol.Call;
import lockstep.protocol.CallResult;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** A channel as the source of a consumer. It moves a dead letter as its stored bytes. */
record ChannelSource<T>(RemoteChannel<T> source) implements DeliverySource<T> {
  @Override
  public ClientMemoryBudget.Share getDeliveryBudget() {
    return source.getDeliveryBudget();
  }

  @Override
  public ConsumerWindow openWindow(WindowHandler handler) {
    return source.channels.core.openWindow(source.getObjectName(), handler);
  }

  @Override
  public Delivery<T> createDelivery(TakeOutcome.Taken taken, byte @Nullable [] failure) {
    return Deliveries.createDelivery(
        source,
        taken,
        failure == null ? null : DeliveryFailure.addOrderingKey(failure, taken.delivered()),
        /* isHandled= */ true);
  }

  @Override
  public byte[] encodeFailure(int attemptCount, Throwable error) {
    return new DeliveryFailure(source.getName(), attemptCount, error)
        .encode(source.channels.runtime);
  }

  @Override
  public byte @Nullable [] findStoredFailure(DeliveredValue delivered) {
    byte[] stored = DeliveryFailure.parseFailure(delivered, source);
    return stored != null && DeliveryFailure.isFromChannel(stored, source) ? stored : null;
  }

  @Override
  public Operation createCloseCheck() {
    return ChannelQueue.createBarrier(source.getObjectName());
  }

  @Override
  public String toString() {
    return source.toString();
  }

  /**
   * Throws if {@code target} is in another cluster, and the value has a handle, whose name would
   * resolve to another object there, or cannot be decoded to find one.
   */
  @Override
  public void requireMovable(DeliveredValue delivered, RemoteChannel<?> target) {
    if (!Handles.isSameCluster(source.getStore(), target.getStore())) {
      Object value = source.channels.runtime.decodeValue(Envelope.unwrapValue(delivered.value()));
      var unused =
          target.channels.runtime.encodeValue(value, () -> "the move to dead-letter " + target);
    }
  }

  /** The move is one transaction if both channels are of one client. */
  @Override
  public boolean moveValue(DeliveredValue delivered, RemoteChannel<?> target, byte[] failure) {
    if (!target.isKindKnown) {
      fetchKind(target);
    }
    ConsumerOptions.requireNoPromise(target);
    byte[] keyedFailure = DeliveryFailure.addOrderingKey(failure, delivered);
    byte[] targetFailure =
        Handles.isSameCluster(source.getStore(), target.getStore())
            ? keyedFailure
            : DeliveryFailure.convertFailure(
                keyedFailure, source.channels.runtime, target.channels.runtime);
    byte[] letter = Envelope.replaceFailure(Envelope.unwrapValue(delivered.value()), targetFailure);
    boolean isAtomic = target.channels.equals(source.channels);
    if (!(isAtomic
        ? moveInTransaction(delivered, target, letter)
        : target.writer.putEncodedValue(letter))) {
      throw new IllegalStateException(
          "dead-letter " + target + " is closed, so the value stays in " + source);
    }
    return isAtomic;
  }

  /**
   * Checks a delivery that never existed, which only a promise channel confirms. Opening the
   * channel would create an absent one. A client that may not take from it learns nothing.
   */
  private static void fetchKind(RemoteChannel<?> target) {
    Operation check = new Operation.CheckDelivery(new DeliveryId(target.getObjectName(), 0, 1));
    try {
      target.isPromise =
          target
              .channels
              .runtime
              .submit(check, () -> "checking dead-letter " + target, result -> true)
              .await();
    } catch (LockstepException e) {
      if (e.getType() != ErrorType.DELIVERY_REVOKED && e.getType() != ErrorType.FORBIDDEN) {
        throw e;
      }
    }
    target.isKindKnown = true;
  }

  private boolean moveInTransaction(
      DeliveredValue delivered, RemoteChannel<?> target, byte[] letter) {
    ClientRuntime runtime = source.channels.runtime;
    @Nullable Object[] arguments = {source, target, letter};
    Operation move =
        new Operation.Transact(
            new Call(
                null,
                source.channels.encoder.encodeData(
                    Procedure.MOVE_DELIVERY.toCallValues(null, arguments))),
            List.of(),
            List.of(delivered.id()),
            List.of(target.getObjectName()));
    PendingResult<Boolean> pending = runtime.createPendingResult();
    runtime.submitInterruptibly(
        move,
        null,
        pending,
        new ResultHandler() {
          @Override
          public boolean failsFast() {
            return source.channels.doHandlersFailFast;
          }

          @Override
          public void handleResult(Result result) {
            pending.complete(() -> isMoved(runtime.requireSuccess(result)));
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            pending.complete(
                () -> {
                  throw runtime.createException(
                      failure, "the move to dead-letter " + target, this::isMoved);
                });
          }

          private boolean isMoved(Result result) {
            byte[] value = CallResult.decode(((Result.Returned) result).value()).value();
            return Objects.equals(runtime.decodeValue(value), true);
          }
        });
    return pending.await();
  }
}
