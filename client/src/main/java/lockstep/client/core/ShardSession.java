package lockstep.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import lockstep.client.channel.queue.ChannelQueues;
import lockstep.client.session.ClientSession;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage;

/** The session on one shard, with the channel queues, takers and watches that use it. */
final class ShardSession implements ClientSession.Listener, ChannelQueues.Demand {
  final ClientSession requests;
  final ChannelQueues channels;
  final Takers takers;
  final WatchSubscriptions watches;
  private final ShardClient shard;

  /** While the client closes: how often its unfinished transactions list a delivery of this. */
  int deliveryUseCount;

  ShardSession(ShardClient shard, CommandQueue commands, RandomGenerator random) {
    this.shard = shard;
    requests = new ClientSession(shard.index, shard, this, commands, random);
    channels = new ChannelQueues(requests, commands, this, () -> shard.onFirstQueue.accept(this));
    takers =
        new Takers(
            requests,
            channels,
            commands.scheduler,
            commands.budget.deliveries,
            shard::getClusterVersion);
    watches = new WatchSubscriptions(requests, commands.scheduler, commands.budget);
  }

  /** Handles a message that arrived on the connection to the leader. */
  void handleMessage(ServerMessage message) {
    if (message instanceof ServerMessage.Reply reply) {
      requests.handleReply(reply);
    } else if (message instanceof ServerMessage.Delivered delivered) {
      if (requests.isAttachedAs(delivered.sessionId())) {
        takers.handleDelivered(delivered);
      }
    } else if (message instanceof ServerMessage.WatchEvent event) {
      if (requests.isAttachedAs(event.sessionId())) {
        watches.handleEvent(event);
      }
    } else if (message instanceof ServerMessage.WatchDenied denied) {
      if (requests.isAttachedAs(denied.sessionId())) {
        watches.handleDenial(denied);
      }
    } else if (message instanceof ServerMessage.ChannelDrained drained) {
      if (requests.isAttachedAs(drained.sessionId())) {
        takers.handleDrained(drained);
      }
    } else if (message instanceof ServerMessage.TakerExpired expired) {
      if (requests.isAttachedAs(expired.sessionId())) {
        takers.advanceEpoch(expired.takerEpoch());
      }
    } else if (message instanceof ServerMessage.Attached attached) {
      requests.handleAttached(attached);
    } else if (message instanceof ServerMessage.Detached detached) {
      requests.handleDetached(detached);
    } else if (message instanceof ServerMessage.SessionExpired expired) {
      requests.handleExpired(expired.sessionId());
    }
  }

  @Override
  public boolean isDelayed(ObjectName channel) {
    TakeQueue queue = takers.findQueue(channel);
    return queue != null && queue.delaysDemand();
  }

  @Override
  public boolean isAdmitted(ObjectName channel) {
    TakeQueue queue = takers.findQueue(channel);
    return (queue == null || queue.isDemandAdmitted()) && !takers.hasStartingWindow(channel);
  }

  @Override
  public void prepareSubmission(Operation operation) {
    takers.sendDemandBefore(operation);
  }

  @Override
  public void handleOpened(long takerEpoch) {
    takers.handleSessionOpened(takerEpoch, requests.listUnsent());
  }

  @Override
  public void handleReattached(long takerEpoch) {
    takers.handleReattached(takerEpoch);
  }

  @Override
  public void handleEnded() {
    takers.handleSessionEnded();
  }

  @Override
  public void handleExpired() {
    channels.handleSessionExpired();
    watches.handleSessionExpired();
  }

  @Override
  public boolean isSessionNeeded() {
    return deliveryUseCount > 0 || channels.hasQueuedRequests();
  }

  /** Tells the shard which watch events have arrived since the last call. */
  void confirmWatchEvents() {
    if (requests.isAttached() && !requests.isClosing() && watches.hasAdvanced()) {
      shard.send(new ClientMessage.ConfirmEvents(shard.index, watches.takeAdvancedPositions()));
    }
  }

  /** Returns the transactions that were submitted to this shard, and cannot have reached it. */
  List<CallRequest> listUnsentCalls() {
    List<Request> unsent = new ArrayList<>(requests.listUnsent());
    unsent.addAll(channels.listRequestsWithoutCredit());
    return unsent.stream()
        .filter(CallRequest.class::isInstance)
        .map(CallRequest.class::cast)
        .toList();
  }

  void scanDeadlines(long now) {
    channels.scanDeadlines(now);
    requests.scanDeadlines(now);
  }

  /** Ends the takes and the watches. */
  void failSubscriptions(RequestFailure failure) {
    takers.failAll(failure);
    watches.failAll(failure);
  }

  /** Ends takes and watches, lets submitted requests finish, and then ends the session. */
  void startClosing(RequestFailure failure) {
    failSubscriptions(failure);
    if (!requests.isClosing()) {
      channels.failQueuedAwaits(failure);
      requests.cancelRequests(Operation.AwaitNotice.class::isInstance);
    }
    requests.startClosing();
  }

  /** Stops waiting for the shard, and fails every request. */
  void failRequests(RequestFailure failure) {
    channels.failAll(failure);
    requests.failAll(failure);
  }
}
