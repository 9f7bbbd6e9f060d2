package lockstep.client.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage;

/**
 * The client's session on one shard. It sends each request under one sequence number until the
 * shard answers. When the shard expires the session, this object opens another for later requests.
 */
final class ClientSession {
  /**
   * How long the handler of a request that timed out waits for a definite answer to the abandon.
   */
  static final long ABANDON_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_REMEMBERED_BUNDLES = 1024;

  /** For requests of the client's own whose result changes nothing. */
  static final ResultHandler IGNORING_HANDLER = ResultHandler.onCompletion(() -> {});

  private enum State {
    DETACHED,
    ATTACHING,
    ATTACHED
  }

  private final ShardClient shard;
  private final CommandQueue commands;
  private final ClientScheduler scheduler;
  private final RandomGenerator random;
  final Takers takers;
  final PutBarriers putBarriers;
  final PendingPuts pendingPuts;
  final QueuedCloses queuedCloses = new QueuedCloses(this);
  final WatchSubscriptions watches;

  /** For each bundle, the request before which it was sent. The two are resent together. */
  private final Map<BundleId, Long> installSequences = new HashMap<>();

  private RequestWindow window = new RequestWindow();
  private State state = State.DETACHED;
  private ClientMessage.SessionNonce nonce;

  /** 0 until the shard has opened the session. */
  private long id;

  private long attachId;

  /** Whether the unanswered requests followed the last attach at once. */
  private boolean hasResentRequests;

  private boolean hasRecentReply;
  private boolean isClosing;
  private boolean isCloseSent;
  private boolean areParkedRequestsAbandoned;

  ClientSession(ShardClient shard, CommandQueue commands, RandomGenerator random) {
    this.shard = shard;
    this.commands = commands;
    this.scheduler = commands.scheduler;
    this.random = random;
    this.nonce = createNonce(random);
    this.pendingPuts = new PendingPuts(this, scheduler);
    this.putBarriers = new PutBarriers(this, scheduler);
    this.takers = new Takers(this, scheduler, commands.budget.deliveries);
    this.watches = new WatchSubscriptions(this, scheduler, commands.budget);
  }

  private static ClientMessage.SessionNonce createNonce(RandomGenerator random) {
    return new ClientMessage.SessionNonce(random.nextLong(), random.nextLong());
  }

  long getId() {
    return id;
  }

  RequestWindow getWindow() {
    return window;
  }

  boolean isClosing() {
    return isClosing;
  }

  long getNextSequence() {
    return window.getNextSequence();
  }

  String describeTimeout(ClientCommand command) {
    return shard.describeTimeout(command);
  }

  /** Returns whether the session exists on the shard, or is about to. */
  boolean isInUse() {
    return id != 0 || state != State.DETACHED || window.hasUnsent();
  }

  boolean isReattaching() {
    return id != 0 && state != State.ATTACHED;
  }

  void submit(Request request) {
    if (isClosing && (isCloseSent || !isInUse())) {
      // Only follow-up requests of the client's own arrive now, and closing makes them redundant.
      request.fail(RequestFailure.CLIENT_CLOSED);
      return;
    }
    takers.sendDemandBefore(request.operation);
    request.session = this;
    window.add(request);
    sendAdmissible();
  }

  /** Submits an operation that the client itself needs. It does not count as pending memory. */
  Request submitInternal(Operation operation, long deadline, ResultHandler handler) {
    long timeoutNanos =
        deadline == ClientScheduler.NEVER ? deadline : deadline - scheduler.getTime();
    Request request = new Request(commands, operation, null, timeoutNanos, handler);
    request.deadline = deadline;
    scheduler.registerDeadline(deadline);
    submit(request);
    return request;
  }

  private void sendAdmissible() {
    if (state == State.ATTACHED) {
      Request request;
      while (!isCloseSent && (request = window.admitNext()) != null) {
        send(request);
      }
      if (isClosing) {
        continueClosing();
      }
    } else if (state == State.DETACHED && isInUse()) {
      attach();
    }
  }

  private void send(Request request) {
    if (request.bundle != null
        && request.operation instanceof Operation.Transact transact
        && transact.call().bundleId() != null) {
      installBundle(transact.call().bundleId(), request.bundle, request.sequence);
    }
    shard.send(
        request.createMessage(shard.index, id, request.isAbandoned ? 0 : window.releasePrefix()));
  }

  private void installBundle(BundleId bundleId, byte[] bundle, long sequence) {
    Long installSequence = installSequences.get(bundleId);
    if (installSequence == null || installSequence == sequence) {
      if (installSequences.size() >= MAX_REMEMBERED_BUNDLES) {
        installSequences.clear();
      }
      installSequences.put(bundleId, sequence);
      shard.send(new ClientMessage.InstallBundle(shard.index, bundle));
    }
  }

  /**
   * Attaches, and resends the unanswered requests without waiting for the answer. That saves a
   * round trip, and suits a leader that has just announced itself and so is likely to accept them.
   */
  void attachAndResend() {
    attach();
    if (state == State.ATTACHING && id != 0) {
      resendRequests();
      hasResentRequests = true;
    }
  }

  private void resendRequests() {
    sendRelease();
    window.getUnanswered().forEach(this::send);
  }

  /** Binds the session to the leader's connection, or does so when there is one. */
  void attach() {
    hasResentRequests = false;
    if (!shard.isConnected()) {
      shard.connect();
      return;
    }
    state = State.ATTACHING;
    shard.sendAttach(
        new ClientMessage.Attach(
            shard.index,
            ++attachId,
            nonce,
            id,
            shard.getAttachReceipt(),
            takers.getLastDeliveryNumber(),
            watches.listPositions()));
  }

  void handleDisconnect() {
    state = State.DETACHED;
  }

  /** Handles a message that arrived on the connection to the leader. */
  void handleMessage(ServerMessage message) {
    if (message instanceof ServerMessage.Reply reply) {
      if (isAttachedAs(reply.sessionId())) {
        handleReply(reply);
      }
    } else if (message instanceof ServerMessage.Delivered delivered) {
      if (isAttachedAs(delivered.sessionId())) {
        takers.handleDelivered(delivered);
      }
    } else if (message instanceof ServerMessage.WatchEvent event) {
      if (isAttachedAs(event.sessionId())) {
        watches.handleEvent(event);
      }
    } else if (message instanceof ServerMessage.ChannelDrained drained) {
      if (isAttachedAs(drained.sessionId())) {
        takers.handleDrained(drained);
      }
    } else if (message instanceof ServerMessage.TakerExpired expired) {
      if (isAttachedAs(expired.sessionId())) {
        takers.advanceEpoch(expired.takerEpoch());
      }
    } else if (message instanceof ServerMessage.Attached attached) {
      handleAttached(attached);
    } else if (message instanceof ServerMessage.Detached detached) {
      handleDetached(detached);
    } else if (message instanceof ServerMessage.SessionExpired expired) {
      handleExpired(expired.sessionId());
    }
  }

  /** Messages of an earlier binding are dropped: the current one repeats them in order. */
  private boolean isAttachedAs(long sessionId) {
    return state == State.ATTACHED && sessionId == id;
  }

  private void handleReply(ServerMessage.Reply reply) {
    Request request = window.removeAnswered(reply.sequence(), reply.result());
    if (request == null) {
      return;
    }
    hasRecentReply = true;
    if (window.isReleaseDue()) {
      sendRelease();
    }
    Request precedingPut = request.getPrecedingPut();
    if (!window.tryDeferRefused(request, reply.result(), scheduler)) {
      window.endDeletedWrites(request, reply.result());
      request.completeAfter(precedingPut, reply.result());
    }
    sendAdmissible();
  }

  private void handleAttached(ServerMessage.Attached attached) {
    if (state != State.ATTACHING || attached.attachId() != attachId) {
      return;
    }
    state = State.ATTACHED;
    isCloseSent = false;
    shard.handleAttached();
    if (!hasResentRequests) {
      resendRequests();
    }
    if (id == 0) {
      id = attached.sessionId();
      takers.handleSessionOpened(attached.takerEpoch(), window.listUnsent());
    } else {
      takers.handleReattached(attached.takerEpoch());
    }
    sendAdmissible();
  }

  private void handleDetached(ServerMessage.Detached detached) {
    if (detached.missingBundle() != null) {
      installSequences.remove(detached.missingBundle());
    }
    if (state != State.DETACHED && detached.attachId() == attachId) {
      attach();
    } else if (state == State.ATTACHED && detached.attachId() == 0) {
      attach();
    }
  }

  private void handleExpired(long sessionId) {
    if (sessionId != id || state == State.DETACHED) {
      return;
    }
    if (id == 0) {
      shard.disconnect();
      return;
    }
    RequestWindow expiredWindow = reset();
    expiredWindow.listUnsent().forEach(this::carryOver);
    String message = "the session on shard " + shard.index + " ended before the result arrived";
    expiredWindow.getUnanswered().forEach(request -> request.failAsUnresolvable(message));
    watches.handleSessionExpired();
    sendAdmissible();
  }

  /** Forgets the shard's session, and returns its requests. */
  private RequestWindow reset() {
    RequestWindow oldWindow = window;
    window = new RequestWindow();
    state = State.DETACHED;
    id = 0;
    nonce = createNonce(random);
    installSequences.clear();
    takers.handleSessionEnded();
    return oldWindow;
  }

  /** Moves an unsent request to the next session, unless it refers to state of the last one. */
  private void carryOver(Request request) {
    if (request.operation instanceof Operation.AddDemand
        || request.operation instanceof Operation.CancelDemand
        || request.operation instanceof Operation.CancelReservation) {
      request.fail(RequestFailure.createUnavailable("the session ended"));
      return;
    }
    if (request.operation instanceof Operation.PutReserved put) {
      request.operation = new Operation.PutReserved(put.channel(), 0, put.value());
    } else if (request.operation instanceof Operation.PutAll put) {
      request.operation = new Operation.PutAll(put.channel(), put.values(), 0);
    }
    window.add(request);
  }

  private void sendRelease() {
    List<ClientMessage.SequenceRange> ranges = window.releaseAll();
    if (!ranges.isEmpty()) {
      shard.send(new ClientMessage.Release(shard.index, ranges));
    }
  }

  /** Tells the shard which watch events have arrived since the last call. */
  void confirmWatchEvents() {
    if (state == State.ATTACHED && !isClosing && watches.hasAdvanced()) {
      shard.send(new ClientMessage.ConfirmEvents(shard.index, watches.takeAdvancedPositions()));
    }
  }

  /** Releases retained results if no reply has arrived since the last call. */
  void releaseIfIdle() {
    if (!hasRecentReply && state == State.ATTACHED && window.hasRetainedResults()) {
      sendRelease();
    }
    hasRecentReply = false;
  }

  void cancel(Request request) {
    if (request.sequence == 0) {
      window.removeUnsent(request);
      request.fail(RequestFailure.createUnavailable("the request was cancelled"));
      sendAdmissible();
    } else {
      abandon(request);
    }
  }

  /** Refuses the fail-fast requests that have not been sent. The others may have taken effect. */
  void refuseUnsentRequests() {
    for (Request request : window.listUnsent()) {
      if (request.failsFast && shard.tryRefuse(request)) {
        window.removeUnsent(request);
      }
    }
  }

  /** Removes and returns the unsent transactions that another shard can take. */
  List<Request> removeMovableRequests() {
    List<Request> requests =
        window.listUnsent().stream()
            .filter(request -> request.canUseAnyOrigin && !isClosing)
            .toList();
    requests.forEach(window::removeUnsent);
    return requests;
  }

  boolean isAttached() {
    return state == State.ATTACHED;
  }

  private void abandon(Request request) {
    if (!request.isAbandoned) {
      request.isAbandoned = true;
      if (state == State.ATTACHED || (state == State.ATTACHING && hasResentRequests)) {
        shard.send(new ClientMessage.Abandon(shard.index, request.sequence));
      }
    }
  }

  void scanDeadlines(long now) {
    List<Request> unsent = window.removeExpiredUnsent(scheduler, now);
    List<Request> unknown = new ArrayList<>();
    for (Request request : window.getUnanswered()) {
      if (!request.isHandlerPending()) {
        continue;
      }
      if (request.deadline <= now) {
        boolean canAnswerSoon = !request.isAbandoned && state == State.ATTACHED;
        abandon(request);
        if (!canAnswerSoon) {
          unknown.add(request);
          continue;
        }
        request.deadline = now + ABANDON_GRACE_NANOS;
      }
      scheduler.registerDeadline(request.deadline);
    }
    for (Request request : unsent) {
      request.fail(RequestFailure.createUnavailable(shard.describeTimeout(request)));
    }
    for (Request request : unknown) {
      request.failAsUnknown(shard.describeTimeout(request));
    }
    sendAdmissible();
  }

  /** Ends takes and watches, lets submitted requests finish, and then ends the session. */
  void startClosing(RequestFailure failure) {
    takers.failAll(failure);
    watches.failAll(failure);
    isClosing = true;
    sendAdmissible();
  }

  private void continueClosing() {
    if (window.hasUnsent() || isCloseSent) {
      return;
    }
    if (!areParkedRequestsAbandoned) {
      areParkedRequestsAbandoned = true;
      window.getUnanswered().stream().filter(request -> request.canPark).forEach(this::abandon);
    }
    if (window.getUnanswered().isEmpty()) {
      sendClose();
    }
  }

  private void sendClose() {
    isCloseSent = true;
    shard.send(new ClientMessage.CloseSession(shard.index));
  }

  /** Stops waiting for the shard, and fails every request. */
  void finishClosing(RequestFailure failure) {
    if (state == State.ATTACHED && !isCloseSent) {
      sendClose();
    }
    RequestWindow closedWindow = reset();
    closedWindow.listUnsent().forEach(request -> request.fail(failure));
    closedWindow.getUnanswered().forEach(request -> request.failAsUnresolvable(failure.message()));
  }
}
