package lockstep.client.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage;

/**
 * The client's session on one shard. It sends each request under one sequence number until the
 * shard answers. When the shard expires the session, this object opens another for later requests.
 */
public final class ClientSession implements Request.Holder {
  /**
   * How long the handler of a request that timed out waits for a definite answer to the abandon.
   */
  static final long ABANDON_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_REMEMBERED_BUNDLES = 1024;

  /** For requests of the client's own whose result changes nothing. */
  public static final ResultHandler IGNORING_HANDLER = ResultHandler.onCompletion(() -> {});

  /** The route to the shard's leader. */
  public interface Transport {
    boolean isConnected();

    /** Looks for a connection, and makes the session attach once there is one. */
    void connect();

    void disconnect();

    void send(ClientMessage message);

    void sendAttach(long attachId, ClientMessage.SessionNonce nonce, long sessionId);

    /** Reports that the leader has bound the session to the current connection. */
    void handleAttached();

    String describeTimeout(ClientCommand command);
  }

  /** The layers that keep state in the session. */
  public interface Listener {
    /** Submits the requests that were put off, and that {@code operation} must follow. */
    void prepareSubmission(Operation operation);

    /** Precedes the numbering of the session's first request. */
    void handleOpened(long takerEpoch);

    void handleReattached(long takerEpoch);

    /** The shard has forgotten the session. Requests that are submitted now go to the next one. */
    void handleEnded();

    /** Follows {@link #handleEnded} and the failures of the requests, if the shard ended it. */
    void handleExpired();

    /** Returns whether requests outside the session depend on it, so that it must not end. */
    boolean isSessionNeeded();
  }

  private enum State {
    DETACHED,
    ATTACHING,
    ATTACHED
  }

  private final int shard;
  private final Transport transport;
  private final Listener listener;
  private final CommandQueue commands;
  private final ClientScheduler scheduler;
  private final RandomGenerator random;

  /** For each bundle, the request before which it was sent. The two are resent together. */
  private final Map<BundleId, Long> installSequences = new HashMap<>();

  private RequestWindow window;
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

  public ClientSession(
      int shard,
      Transport transport,
      Listener listener,
      CommandQueue commands,
      RandomGenerator random) {
    this.shard = shard;
    this.transport = transport;
    this.listener = listener;
    this.commands = commands;
    this.scheduler = commands.scheduler;
    this.random = random;
    this.nonce = createNonce(random);
    window = new RequestWindow(commands.windowLimits);
  }

  private static ClientMessage.SessionNonce createNonce(RandomGenerator random) {
    return new ClientMessage.SessionNonce(random.nextLong(), random.nextLong());
  }

  public long getId() {
    return id;
  }

  /** Returns a number that grows with each attach. */
  public long getAttachId() {
    return attachId;
  }

  public boolean isClosing() {
    return isClosing;
  }

  /** Returns whether the client is closing, and the shard's session has ended or is about to. */
  public boolean isClosed() {
    return isClosing && (isCloseSent || !isInUse());
  }

  public long getNextSequence() {
    return window.getNextSequence();
  }

  /** Returns a copy of the requests that have no sequence number, oldest first. */
  public List<Request> listUnsent() {
    return window.listUnsent();
  }

  /** Returns the failure of a {@code command} that timed out before it could take effect. */
  public RequestFailure createTimeoutFailure(ClientCommand command) {
    return RequestFailure.createUnavailable(transport.describeTimeout(command));
  }

  /** Returns whether the session exists on the shard, or is about to. */
  public boolean isInUse() {
    return id != 0 || state != State.DETACHED || window.hasUnsent();
  }

  public boolean isAttached() {
    return state == State.ATTACHED;
  }

  public boolean isReattaching() {
    return id != 0 && state != State.ATTACHED;
  }

  /** Messages of an earlier binding are dropped: the current one repeats them in order. */
  public boolean isAttachedAs(long sessionId) {
    return state == State.ATTACHED && sessionId == id;
  }

  public void submit(Request request) {
    if (isClosed() && request.share == null) {
      // Closing makes the client's own requests redundant. The application's open a new session.
      failUnsent(request, RequestFailure.CLIENT_CLOSED);
      return;
    }
    listener.prepareSubmission(request.getOperation());
    request.setHolder(this);
    window.add(request);
    sendAdmissible();
  }

  /** Submits an operation that the client itself needs. It does not count as pending memory. */
  public Request submitInternal(Operation operation, long deadline, ResultHandler handler) {
    long timeoutNanos =
        deadline == ClientScheduler.NEVER ? deadline : deadline - scheduler.getTime();
    Request request = new Request(commands, operation, timeoutNanos, handler);
    request.setDeadline(scheduler, deadline);
    submit(request);
    return request;
  }

  /** Submits an operation on state of the current session. It fails if that session ends first. */
  public Request submitBound(Operation operation, ResultHandler handler) {
    Request request = new Request(commands, operation, ClientScheduler.NEVER, handler);
    request.isBoundToSession = true;
    submit(request);
    return request;
  }

  @Override
  public void removeRequest(Request request) {
    window.removeUnsent(request);
    request.handleRemoval();
    sendAdmissible();
  }

  private static void failUnsent(Request request, RequestFailure failure) {
    request.fail(failure);
    request.handleRemoval();
  }

  private void sendAdmissible() {
    if (state == State.ATTACHED) {
      Request request;
      while (!isCloseSent && (request = window.pollSendable()) != null) {
        request.handleNumbered(this, window.assignSequence(request));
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
    Request.Bundle bundle = request.getBundle();
    if (bundle != null) {
      installBundle(bundle, request.getSequence());
    }
    transport.send(
        request.isAbandoned()
            ? new ClientMessage.Abandon(shard, request.getSequence())
            : request.createMessage(shard, id, window.releasePrefix()));
  }

  private void installBundle(Request.Bundle bundle, long sequence) {
    Long installSequence = installSequences.get(bundle.id());
    if (installSequence == null || installSequence == sequence) {
      if (installSequences.size() >= MAX_REMEMBERED_BUNDLES) {
        installSequences.clear();
      }
      installSequences.put(bundle.id(), sequence);
      transport.send(new ClientMessage.InstallBundle(shard, bundle.content()));
    }
  }

  /**
   * Attaches, and resends the unanswered requests without waiting for the answer. That saves a
   * round trip, and suits a leader that has just announced itself and so is likely to accept them.
   */
  public void attachAndResend() {
    attach();
    if (state == State.ATTACHING && id != 0) {
      resendRequests();
      hasResentRequests = true;
    }
  }

  private void resendRequests() {
    sendRelease();
    window.listUnanswered().forEach(this::send);
  }

  /** Binds the session to the leader's connection, or does so when there is one. */
  public void attach() {
    hasResentRequests = false;
    if (!transport.isConnected()) {
      transport.connect();
      return;
    }
    state = State.ATTACHING;
    transport.sendAttach(++attachId, nonce, id);
  }

  public void handleDisconnect() {
    state = State.DETACHED;
  }

  public void handleReply(ServerMessage.Reply reply) {
    Request request =
        isAttachedAs(reply.sessionId())
            ? window.removeAnswered(reply.sequence(), reply.result())
            : null;
    if (request == null) {
      return;
    }
    hasRecentReply = true;
    if (window.isReleaseDue()) {
      sendRelease();
    }
    request.handleAnswer(reply.result());
    sendAdmissible();
  }

  public void handleAttached(ServerMessage.Attached attached) {
    if (state != State.ATTACHING || attached.attachId() != attachId) {
      return;
    }
    state = State.ATTACHED;
    isCloseSent = false;
    transport.handleAttached();
    if (!hasResentRequests) {
      resendRequests();
    }
    if (id == 0) {
      id = attached.sessionId();
      listener.handleOpened(attached.takerEpoch());
    } else {
      listener.handleReattached(attached.takerEpoch());
    }
    sendAdmissible();
  }

  public void handleDetached(ServerMessage.Detached detached) {
    if (detached.missingBundle() != null) {
      installSequences.remove(detached.missingBundle());
    }
    if (state != State.DETACHED && detached.attachId() == attachId) {
      attach();
    } else if (state == State.ATTACHED && detached.attachId() == 0) {
      attach();
    }
  }

  public void handleExpired(long sessionId) {
    if (sessionId != id || state == State.DETACHED) {
      return;
    }
    if (id == 0) {
      transport.disconnect();
      return;
    }
    RequestWindow expiredWindow = reset();
    List<Request> unsent = expiredWindow.listUnsent();
    // The handlers below may submit requests, which must follow these.
    unsent.stream().filter(request -> !request.isBoundToSession).forEach(window::add);
    unsent.removeIf(request -> !request.isBoundToSession);
    failRequests(
        expiredWindow,
        unsent,
        RequestFailure.createUnavailable(
            "the session on shard " + shard + " ended before the result arrived"));
    listener.handleExpired();
    sendAdmissible();
  }

  /** Forgets the shard's session, and returns its requests. */
  private RequestWindow reset() {
    RequestWindow oldWindow = window;
    window = new RequestWindow(commands.windowLimits);
    state = State.DETACHED;
    id = 0;
    nonce = createNonce(random);
    installSequences.clear();
    return oldWindow;
  }

  private void failRequests(RequestWindow oldWindow, List<Request> unsent, RequestFailure failure) {
    listener.handleEnded();
    for (Request request : oldWindow.listUnanswered()) {
      request.failAsUnresolvable(failure.message());
      request.handleRemoval();
    }
    unsent.forEach(request -> failUnsent(request, failure));
  }

  private void sendRelease() {
    List<ClientMessage.SequenceRange> ranges = window.releaseAll();
    if (!ranges.isEmpty()) {
      transport.send(new ClientMessage.Release(shard, ranges));
    }
  }

  /** Releases retained results if no reply has arrived since the last call. */
  public void releaseIfIdle() {
    if (!hasRecentReply && state == State.ATTACHED && window.hasRetainedResults()) {
      sendRelease();
    }
    hasRecentReply = false;
  }

  /** Asks the shard to end the numbered {@code request} without effect, if it still can. */
  void abandon(Request request) {
    if (!request.isAbandoned()) {
      request.markAbandoned();
      if (state == State.ATTACHED || (state == State.ATTACHING && hasResentRequests)) {
        transport.send(new ClientMessage.Abandon(shard, request.getSequence()));
      }
    }
  }

  public void scanDeadlines(long now) {
    List<Request> unsent = window.removeExpiredUnsent(scheduler, now);
    List<Request> unknown = new ArrayList<>();
    for (Request request : window.listUnanswered()) {
      if (!request.isHandlerPending()) {
        continue;
      }
      if (request.deadline <= now) {
        boolean canAnswerSoon = !request.isAbandoned() && state == State.ATTACHED;
        abandon(request);
        if (!canAnswerSoon) {
          unknown.add(request);
          continue;
        }
        request.deadline = now + ABANDON_GRACE_NANOS;
      }
      scheduler.registerDeadline(request.deadline);
    }
    unsent.forEach(request -> failUnsent(request, createTimeoutFailure(request)));
    unknown.forEach(request -> request.failAsUnknown(transport.describeTimeout(request)));
    sendAdmissible();
  }

  /** Cancels the requests whose operation satisfies {@code filter}. */
  public void cancelRequests(Predicate<Operation> filter) {
    Stream.concat(window.listUnsent().stream(), window.listUnanswered().stream())
        .filter(request -> filter.test(request.getOperation()))
        .forEach(Request::cancelOnLoop);
  }

  /** Lets submitted requests finish, and then ends the session. */
  public void startClosing() {
    isClosing = true;
    sendAdmissible();
  }

  private void continueClosing() {
    if (!isCloseSent
        && !window.hasUnsent()
        && !window.hasUnanswered()
        && !listener.isSessionNeeded()) {
      sendClose();
    }
  }

  private void sendClose() {
    isCloseSent = true;
    transport.send(new ClientMessage.CloseSession(shard));
  }

  /** Stops waiting for the shard: gives up the session, and fails every request. */
  public void failAll(RequestFailure failure) {
    if (state == State.ATTACHED && !isCloseSent) {
      sendClose();
    }
    RequestWindow oldWindow = reset();
    failRequests(oldWindow, oldWindow.listUnsent(), failure);
  }
}
