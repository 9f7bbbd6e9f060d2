package lockstep.client.core;

import java.util.ArrayList;
import java.util.List;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.DeliveredValue;

/** Lists the events of a window. */
final class RecordingWindowHandler implements WindowHandler {
  final List<Object> events = new ArrayList<>();

  @Override
  public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
    events.add("value " + delivery.id().valueId());
  }

  @Override
  public void handleDrained() {
    events.add("drained");
  }

  @Override
  public void handleClosed() {
    events.add("closed");
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    events.add(failure.kind());
  }
}
