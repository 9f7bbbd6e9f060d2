package lockstep.client.core;

import java.util.ArrayList;
import java.util.List;
import lockstep.client.session.CallRepeater;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;

/** Records the calls of every kind of handler. Encoded values are single bytes. */
final class RecordingHandler
    implements ResultHandler, ReadHandler, TakeHandler, WatchHandler, PutReservation.Handler {
  final List<Object> events = new ArrayList<>();
  RequestFailure failure;
  TakerEpoch epoch;
  PutReservation reservation;
  boolean failsFast;
  boolean areKeysPredicted;
  long threadId;
  CallRepeater repeater;

  @Override
  public long getThreadId() {
    return threadId;
  }

  @Override
  public CallRepeater getRepeater() {
    return repeater;
  }

  @Override
  public boolean areKeysPredicted() {
    return areKeysPredicted;
  }

  @Override
  public boolean failsFast() {
    return failsFast;
  }

  @Override
  public void handleResult(Result result) {
    events.add(result);
  }

  @Override
  public void handleFailure(RequestFailure reported) {
    failure = reported;
    events.add(reported.kind());
  }

  @Override
  public void handleObject(StoredObject object) {
    events.add(object == null ? "absent" : "object " + object.value()[0]);
  }

  @Override
  public void handleDelivery(DeliveredValue delivery, TakerEpoch deliveryEpoch) {
    epoch = deliveryEpoch;
    events.add("value " + delivery.id().valueId());
  }

  @Override
  public void handleDrained() {
    events.add("drained");
  }

  @Override
  public void handleEmpty() {
    events.add("empty");
  }

  @Override
  public void handleStart(long version, byte[] value) {
    events.add("start " + value[0]);
  }

  @Override
  public void handleChange(long version, byte[] oldValue, byte[] newValue) {
    events.add(oldValue[0] + " to " + newValue[0]);
  }

  @Override
  public void handleSkip() {
    events.add("skipped");
  }

  @Override
  public void handleSuspension(RequestFailure reason) {
    events.add("suspended");
  }

  @Override
  public void handleAbsent() {
    events.add("absent");
  }

  @Override
  public void handleGranted(PutReservation granted) {
    reservation = granted;
    events.add("granted");
  }

  @Override
  public void handleRefused(Result result) {
    events.add(result);
  }
}
