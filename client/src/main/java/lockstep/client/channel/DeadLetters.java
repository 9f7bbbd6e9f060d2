package lockstep.client.channel;

import java.util.List;
import java.util.Objects;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.PendingResult;
import lockstep.handle.Handles;
import lockstep.handle.Procedure;
import lockstep.protocol.Call;
import lockstep.protocol.CallResult;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Envelope;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** Moves values between channels as their stored bytes. */
final class DeadLetters {
  private DeadLetters() {}

  /**
   * Throws if {@code target} is in another cluster, and the value has a handle, whose name would
   * resolve to another object there, or cannot be decoded to find one.
   */
  static void requireMovable(
      RemoteChannel<?> source, DeliveredValue delivered, RemoteChannel<?> target) {
    if (!Handles.isSameCluster(source.getStore(), target.getStore())) {
      Object value = source.channels.runtime.decodeValue(Envelope.unwrapValue(delivered.value()));
      var unused =
          target.channels.runtime.encodeValue(value, () -> "the move to dead-letter " + target);
    }
  }

  /**
   * Puts {@code delivered} on {@code target} with {@code failure}, or throws.
   *
   * @return whether it was acknowledged in the same transaction, which needs both channels to be of
   *     one client
   */
  static boolean move(
      RemoteChannel<?> source, DeliveredValue delivered, RemoteChannel<?> target, byte[] failure) {
    // Another cluster gets a summary of an exception whose data has a handle.
    byte[] targetFailure =
        Handles.isSameCluster(source.getStore(), target.getStore())
            ? failure
            : DeliveryFailure.decode(failure, source.channels.runtime)
                .encode(target.channels.runtime);
    byte[] letter = Envelope.replaceFailure(Envelope.unwrapValue(delivered.value()), targetFailure);
    boolean isAtomic = target.channels.equals(source.channels);
    if (!(isAtomic
        ? moveInTransaction(source, delivered, target, letter)
        : target.writer.putEncodedValue(letter))) {
      throw new IllegalStateException(
          "dead-letter " + target + " is closed, so the value stays in " + source);
    }
    return isAtomic;
  }

  private static boolean moveInTransaction(
      RemoteChannel<?> source, DeliveredValue delivered, RemoteChannel<?> target, byte[] letter) {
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
            List.of(target.getName()));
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
