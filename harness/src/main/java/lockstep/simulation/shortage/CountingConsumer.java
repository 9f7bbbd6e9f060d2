package lockstep.simulation.shortage;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.nio.ByteBuffer;
import java.util.BitSet;
import lockstep.checker.ViolationException;
import lockstep.client.core.ClientCore;
import lockstep.client.core.TakeHandler;
import lockstep.client.core.TakerEpoch;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.simulation.environment.Scheduler;

/** Takes numbered values from a channel or a subscription, and acknowledges each after a while. */
final class CountingConsumer implements TakeHandler {
  private static final long MAX_HANDLER_DURATION = 300 * MILLISECOND;

  private final Scheduler scheduler;
  private final ClientCore core;
  private final ObjectName source;
  private final BitSet missingIndexes = new BitSet();

  /** Expects the values with the indexes below {@code valueCount}. */
  CountingConsumer(Scheduler scheduler, ClientCore core, ObjectName source, int valueCount) {
    this.scheduler = scheduler;
    this.core = core;
    this.source = source;
    missingIndexes.set(0, valueCount);
  }

  /** The index is at the end, where no envelope moves it. */
  static byte[] createValue(int index, int byteCount) {
    return ByteBuffer.allocate(byteCount)
        .put((byte) 1)
        .putInt(byteCount - Integer.BYTES, index)
        .array();
  }

  int countMissingValues() {
    return missingIndexes.cardinality();
  }

  /** Starts a take, which another one follows after each acknowledgement. */
  void startTake() {
    var unused = core.take(source, this);
  }

  @Override
  public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
    byte[] value = delivery.value();
    missingIndexes.clear(ByteBuffer.wrap(value).getInt(value.length - Integer.BYTES));
    core.schedule(
        scheduler.drawLogUniform(10 * MILLISECOND, MAX_HANDLER_DURATION),
        () ->
            core.submit(
                new Operation.Ack(delivery.id()),
                null,
                ClientCore.NO_TIMEOUT,
                ResultHandler.onCompletion(this::startTake)));
  }

  @Override
  public void handleDrained() {
    throw new ViolationException("result", "a take from " + source + " found it absent or closed");
  }

  @Override
  public void handleEmpty() {
    throw new ViolationException("result", "a take from " + source + " ended without a value");
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    core.schedule(MAX_HANDLER_DURATION, this::startTake);
  }
}
