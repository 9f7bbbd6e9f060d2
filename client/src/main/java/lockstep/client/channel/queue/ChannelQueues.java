package lockstep.client.channel.queue;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import lockstep.client.session.ClientCommand;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;

/**
 * Orders the requests that use the channels of one shard, and shares the session's credit among
 * them. A channel has a {@link ChannelQueue} only while it has writes or demand under way.
 */
public final class ChannelQueues {
  /**
   * The demand of the takes that have left their queues. {@link #advanceQueue} reports progress.
   */
  public interface Demand {
    /** Returns whether takes must wait for an answer before they send their demand. */
    boolean isDelayed(ObjectName channel);

    /** Returns whether the shard has all the demand for which the client has memory. */
    boolean isAdmitted(ObjectName channel);
  }

  final Demand demand;
  final ParkingCredit credit = new ParkingCredit();

  private final ClientSession session;
  private final CommandQueue commands;
  private final Map<ObjectName, ChannelQueue> queues = new LinkedHashMap<>();
  private final Set<ChannelQueue> queuesWithUnadmittedEntries = new LinkedHashSet<>();
  private final CreditLanes awaits;
  private final CreditLanes transactions;
  private final Runnable onFirstQueue;
  private boolean hasHadQueue;

  public ChannelQueues(
      ClientSession session, CommandQueue commands, Demand demand, Runnable onFirstQueue) {
    this.onFirstQueue = onFirstQueue;
    this.session = session;
    this.commands = commands;
    this.demand = demand;
    awaits = new CreditLanes(session, credit, ParkingCredit.Purpose.VALUE);
    transactions = new CreditLanes(session, credit, ParkingCredit.Purpose.ROOM);
  }

  public void submit(ObjectName channel, Request request) {
    Operation operation = request.getOperation();
    if (request instanceof ChannelWrite write) {
      getQueue(channel).addWrite(write);
    } else if (operation instanceof Operation.DeleteChannel) {
      getQueue(channel).addDeletion(request);
    } else if (operation.isChannelRead()
        || operation instanceof Operation.SetBuffer
        || operation instanceof Operation.CreateChannel
        || operation instanceof Operation.SetChannelTtl) {
      startInOrder(request, channel, () -> submitNow(request));
    } else if (operation.canPark()) {
      awaits.submit(channel, request);
    } else {
      submitNow(request);
    }
  }

  /** Submits an operation that the client itself needs. It does not count as pending memory. */
  public Request submitInternal(Operation.ChannelOperation operation, ResultHandler handler) {
    Request request = new Request(commands, operation, ClientScheduler.NEVER, handler);
    submit(operation.channel(), request);
    return request;
  }

  /** Submits a transaction that is expected to wait for room in {@code channel}, of any shard. */
  public void submitTransaction(ObjectName channel, Request transaction) {
    transactions.submit(channel, transaction);
  }

  /**
   * Runs {@code action} after the earlier writes to {@code channel} are sent or found to be
   * blocked, and before any later write. Fails {@code command} if its deadline passes first.
   */
  public void startInOrder(ClientCommand command, ObjectName channel, Runnable action) {
    ChannelQueue queue = queues.get(channel);
    if ((queue == null || !queue.hasEntries()) && !demand.isDelayed(channel)) {
      action.run();
    } else {
      getQueue(channel).addCommand(command, action);
    }
  }

  /** Like {@link #startInOrder}, for a take that the puts of later transactions must follow. */
  public void startTake(ClientCommand take, ObjectName channel, Runnable action) {
    getQueue(channel).addTake(take, action);
  }

  /** Like {@link #advanceQueue}, for a caller that may be submitting a request. */
  public void scheduleAdvance(ObjectName channel) {
    if (queues.containsKey(channel)) {
      commands.scheduler.loop.execute(() -> advanceQueue(channel));
    }
  }

  public void advanceQueue(ObjectName channel) {
    ChannelQueue queue = queues.get(channel);
    if (queue != null) {
      queue.advance();
    }
  }

  private ChannelQueue getQueue(ObjectName channel) {
    ChannelQueue queue = queues.get(channel);
    if (queue == null) {
      queue = new ChannelQueue(channel, this, session, commands.scheduler);
      queues.put(channel, queue);
    }
    if (!hasHadQueue) {
      hasHadQueue = true;
      onFirstQueue.run();
    }
    return queue;
  }

  /** Submits {@code request} unless it has been cancelled. */
  void submitNow(Request request) {
    if (request.isHandlerPending()) {
      session.submit(request);
    } else {
      request.handleRemoval();
    }
  }

  ChannelWrite createInternalWrite(Operation operation) {
    return new ChannelWrite(
        commands, operation, ClientScheduler.NEVER, ClientSession.IGNORING_HANDLER);
  }

  void updateQueue(ChannelQueue queue, boolean hasUnadmittedEntries, boolean isIdle) {
    if (hasUnadmittedEntries) {
      queuesWithUnadmittedEntries.add(queue);
    } else {
      queuesWithUnadmittedEntries.remove(queue);
    }
    if (isIdle) {
      queues.remove(queue.channel, queue);
    }
  }

  /** Returns a copy. */
  public List<ChannelQueue> listQueuesWithUnadmittedEntries() {
    return queuesWithUnadmittedEntries.isEmpty()
        ? List.of()
        : List.copyOf(queuesWithUnadmittedEntries);
  }

  /** Returns a copy of the waits for a value and the transactions that have no credit. */
  public List<Request> listRequestsWithoutCredit() {
    return Stream.concat(awaits.listRequests().stream(), transactions.listRequests().stream())
        .toList();
  }

  public void handleSessionExpired() {
    List.copyOf(queues.values()).forEach(ChannelQueue::handleSessionExpired);
  }

  public boolean hasQueuedRequests() {
    return queues.values().stream().anyMatch(queue -> queue.hasEntries() || queue.hasFollowers())
        || awaits.hasRequests()
        || transactions.hasRequests();
  }

  public void scanDeadlines(long now) {
    List.copyOf(queues.values()).forEach(queue -> queue.scanDeadlines(now));
    for (Request request : listRequestsWithoutCredit()) {
      if (request.getDeadline() > now) {
        commands.scheduler.registerDeadline(request.getDeadline());
      } else if (request.isUnsent()) {
        request.failUnsent(session.createTimeoutFailure(request));
      }
    }
  }

  public int countAwaitsWithoutCredit(ObjectName channel) {
    return awaits.countRequests(channel);
  }

  /** Fails the waits for a value that have no credit. */
  public void failQueuedAwaits(RequestFailure failure) {
    awaits.listRequests().forEach(request -> request.failUnsent(failure));
  }

  /** Ends without effect the writes that a barrier shows to be blocked, for a closing client. */
  public void cancelBlockedWrites() {
    List.copyOf(queues.values()).forEach(ChannelQueue::scheduleCancellation);
  }

  /** Fails all that the session does not have. */
  public void failAll(RequestFailure failure) {
    listRequestsWithoutCredit().forEach(request -> request.failUnsent(failure));
    List.copyOf(queues.values()).forEach(queue -> queue.failAll(failure));
  }
}
