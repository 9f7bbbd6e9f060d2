package lockstep.client.channel.queue;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.client.session.ClientSession;
import lockstep.client.session.Request;
import lockstep.protocol.ObjectName;

/**
 * Submits requests that can park on a channel and need no order among its writes, once they have
 * {@link ParkingCredit}. Each channel has one lane.
 */
final class CreditLanes {
  private final ClientSession session;
  private final ParkingCredit credit;
  private final ParkingCredit.Purpose purpose;
  private final Map<ObjectName, LaneQueue> queues = new LinkedHashMap<>();

  CreditLanes(ClientSession session, ParkingCredit credit, ParkingCredit.Purpose purpose) {
    this.session = session;
    this.credit = credit;
    this.purpose = purpose;
  }

  void submit(ObjectName channel, Request request) {
    LaneQueue queue = queues.computeIfAbsent(channel, LaneQueue::new);
    request.setHolder(queue);
    queue.requests.add(request);
    queue.submitRequests();
  }

  int countRequests(ObjectName channel) {
    LaneQueue queue = queues.get(channel);
    return queue == null ? 0 : queue.requests.size();
  }

  boolean hasRequests() {
    return queues.values().stream().anyMatch(queue -> !queue.requests.isEmpty());
  }

  /** Returns a copy of the requests that wait for credit. */
  List<Request> listRequests() {
    return queues.values().stream().flatMap(queue -> queue.requests.stream()).toList();
  }

  private final class LaneQueue implements Request.Holder {
    final ObjectName channel;
    final ArrayDeque<Request> requests = new ArrayDeque<>(2);
    final ParkingCredit.Lane lane = new ParkingCredit.Lane(purpose, this::submitRequests);

    LaneQueue(ObjectName channel) {
      this.channel = channel;
    }

    void submitRequests() {
      while (!requests.isEmpty() && credit.tryAcquire(lane, requests.element().getEncodedBytes())) {
        Request request = requests.remove();
        int encodedBytes = request.getEncodedBytes();
        request.setRemovalListener(
            result -> {
              credit.release(lane, encodedBytes);
              removeIfIdle();
            });
        session.submit(request);
      }
    }

    @Override
    public void removeRequest(Request request) {
      requests.remove(request);
      removeIfIdle();
    }

    void removeIfIdle() {
      if (requests.isEmpty() && !lane.isUsed()) {
        queues.remove(channel, this);
      }
    }
  }
}
