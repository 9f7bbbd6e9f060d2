package lockstep.client.core;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** One {@link Operation}, from its submission until the shard answers it. */
final class Request extends ClientCommand implements Cancellable {
  /** Upper estimate of the encoded size of a message without payload or names. */
  private static final int HEADER_BYTES = 48;

  /**
   * A refusal for a stuck key can name an unrelated shard, from which a second redirect returns.
   */
  private static final int MAX_REDIRECT_COUNT = 2;

  private final CommandQueue commands;
  final boolean canPark;
  final boolean failsFast;

  /** Whether this is a transaction that may not need the shard of any one of its keys. */
  final boolean canUseAnyOrigin;

  private final @Nullable List<ObjectName> putChannels;

  /** Changes only while the request is in no {@link RequestWindow}. */
  int encodedBytes;

  final byte @Nullable [] bundle;
  Operation operation;

  /** Null once it has been called. */
  private @Nullable ResultHandler handler;

  private @Nullable CompletableFuture<Result> resolution;

  @Nullable ClientSession session;

  /** 0 until the request is first sent. */
  long sequence;

  boolean isAbandoned;

  /** The position among the requests of its {@link RequestWindow}. */
  long submissionNumber;

  /** Whether the shard has answered this write to a channel with anything but a refusal. */
  boolean isAccepted;

  /** How many transactions of its thread have started since this put was sent. */
  int followerCount;

  /** The pending put that this transaction follows on each of its {@code fullChannels}. */
  private Map<ObjectName, Request> blockedPuts = Map.of();

  /** Positive while the origin may be the wrong shard, so that it should refuse and not wait. */
  private int remainingRedirectCount;

  /** The shard that the previous origin could not reach, if it has answered this client since. */
  private @Nullable ShardClient redirectTarget;

  private @Nullable Router router;
  private @Nullable Request precedingPut;
  private long precedingPutSequence;

  /** The next put on the channel, if its success arrived before the result of this one. */
  private @Nullable Request succeededPut;

  /** The result of this put, while it is the {@link #succeededPut} of another. */
  private @Nullable Result deferredResult;

  Request(
      CommandQueue commands,
      Operation operation,
      byte @Nullable [] bundle,
      long timeoutNanos,
      ResultHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.operation =
        operation instanceof Operation.Transact call && handler.areKeysPredicted()
            ? call.withPredictedKeys()
            : operation;
    this.bundle = bundle;
    this.handler = handler;
    this.failsFast = operation instanceof Operation.Transact && handler.failsFast();
    this.canUseAnyOrigin =
        operation instanceof Operation.Transact transact
            && (transact.keys().size() != 1 || handler.areKeysPredicted());
    // A probe delays the error of a fail-fast transaction, which leaves only a default shard.
    this.remainingRedirectCount =
        operation instanceof Operation.Transact transact
                && handler.areKeysPredicted()
                && (!failsFast
                    || (transact.keys().isEmpty()
                        && transact.putChannels().isEmpty()
                        && transact.deliveries().isEmpty()))
            ? MAX_REDIRECT_COUNT
            : 0;
    this.putChannels = handler.getPutChannels();
    this.canPark = operation.canPark();
    this.encodedBytes = countEncodedBytes(operation);
  }

  private static int countEncodedBytes(Operation operation) {
    return HEADER_BYTES + operation.getPayloadBytes() + countNameBytes(operation);
  }

  private static int countNameBytes(List<ObjectName> names) {
    int byteCount = 0;
    for (int index = 0; index < names.size(); index++) {
      byteCount += names.get(index).getBytes().length + Short.BYTES;
    }
    return byteCount;
  }

  private static int countNameBytes(Operation operation) {
    if (operation instanceof Operation.Transact transact) {
      return countNameBytes(transact.keys()) + countNameBytes(transact.fullChannels());
    }
    return operation instanceof Operation.ChannelOperation channelOperation
        ? channelOperation.channel().getBytes().length
        : 0;
  }

  @Override
  boolean expectsPromptResult() {
    return operation instanceof Operation.Transact;
  }

  @Override
  void start(Router router) {
    this.router = router;
    if (handler != null && handler.getCallerThreadId() != 0) {
      threadId = handler.getCallerThreadId();
    }
    if (operation instanceof Operation.Transact transact && !transact.isOrdered()) {
      List<ObjectName> channels = putChannels != null ? putChannels : transact.putChannels();
      followEarlierPuts(
          router,
          transact.areKeysPredicted() ? guardUnpredictedPuts(router, transact, channels) : channels,
          0);
    } else {
      submitToShard(router);
    }
  }

  /**
   * A {@code dosync} can put on any channel, but must not wait for one that it does not use. So the
   * other channels with pending puts of its thread become its {@code fullChannels}. That would not
   * stop a requeue, so the channels of its deliveries are treated like {@code predictedChannels}.
   *
   * @return the channels whose pending puts to follow before the first submission
   */
  private List<ObjectName> guardUnpredictedPuts(
      Router router, Operation.Transact transact, List<ObjectName> predictedChannels) {
    Map<ObjectName, Request> puts = new LinkedHashMap<>();
    router.forEachSession(other -> other.pendingPuts.collectLastPuts(threadId, puts));
    if (puts.isEmpty() && blockedPuts.isEmpty()) {
      return predictedChannels;
    }
    List<ObjectName> channels = new ArrayList<>(predictedChannels);
    predictedChannels.forEach(puts::remove);
    for (DeliveryId delivery : transact.deliveries()) {
      if (puts.remove(delivery.channel()) != null) {
        channels.add(delivery.channel());
      }
    }
    Map<ObjectName, Request> guardedPuts = new LinkedHashMap<>();
    Stream.concat(
            handler == null ? Stream.empty() : handler.getCapturedChannels().stream(),
            puts.keySet().stream())
        .filter(puts::containsKey)
        .distinct()
        .limit(Math.max(0, Limits.MAX_TRANSACTION_PUTS - channels.size()))
        .forEach(channel -> guardedPuts.put(channel, puts.get(channel)));
    setBlockedPuts(guardedPuts);
    return channels;
  }

  private void setBlockedPuts(Map<ObjectName, Request> puts) {
    blockedPuts = puts;
    operation = ((Operation.Transact) operation).withFullChannels(puts.keySet());
    encodedBytes = countEncodedBytes(operation);
  }

  /** Only a run shows whether a {@code dosync} acknowledges a value, held or revoked. */
  boolean mayAcknowledge(ObjectName channel) {
    Operation.Transact transact = (Operation.Transact) operation;
    return transact.areKeysPredicted()
        || !transact.putChannels().contains(channel)
        || transact.deliveries().stream().anyMatch(id -> id.channel().equals(channel));
  }

  /** Lets this transaction overtake {@code put} only if it acknowledges a value of that channel. */
  void addBlockedPut(Request put) {
    Map<ObjectName, Request> puts = new LinkedHashMap<>(blockedPuts);
    puts.put(put.getChannel(), put);
    setBlockedPuts(puts);
  }

  /** Submits this transaction again after its blocked put on {@code channel}, if it has one. */
  private boolean tryFollowBlockedPut(ObjectName channel) {
    if (isAbandoned || !blockedPuts.containsKey(channel)) {
      return false;
    }
    Request put = Objects.requireNonNull(blockedPuts.remove(channel));
    sequence = 0;
    Runnable submitUnlessCancelled =
        () -> {
          if (isHandlerPending()) {
            // Each channel that remains can cost another refusal.
            blockedPuts.values().removeIf(other -> !other.isHandlerPending());
            setBlockedPuts(blockedPuts);
            submitToShard(Objects.requireNonNull(router));
          }
        };
    Objects.requireNonNull(router)
        .getShard(channel)
        .getSession()
        .pendingPuts
        .deferTransaction(this, put, submitUnlessCancelled);
    return true;
  }

  private void followEarlierPuts(Router router, List<ObjectName> channels, int channelIndex) {
    for (int index = channelIndex; index < channels.size(); index++) {
      ObjectName channel = channels.get(index);
      ShardClient shard = router.getShard(channel);
      ClientSession putSession = shard.findSession();
      int nextIndex = index + 1;
      if (putSession != null) {
        putSession.takers.sendDemand();
      }
      if (putSession != null
          && (!failsFast || shard.isReachable())
          && putSession.pendingPuts.tryDefer(
              this, channel, () -> followEarlierPuts(router, channels, nextIndex))) {
        return;
      }
    }
    submitToShard(router);
  }

  private void submitToShard(Router router) {
    ShardClient shard = redirectTarget != null ? redirectTarget : router.selectShard(operation);
    if (canUseAnyOrigin && shard.hasOutage()) {
      shard = router.selectOtherOrigin((Operation.Transact) operation);
    }
    if (failsFast && shard.tryRefuse(this)) {
      return;
    }
    ClientSession target = shard.getSession();
    if (operation instanceof Operation.DeleteChannel
        || operation instanceof Operation.GetStatistics) {
      target.putBarriers.startInOrder(this, getChannel(), () -> target.submit(this));
      return;
    }
    if (operation.isPut()) {
      target.pendingPuts.addPut(this);
    }
    target.submit(this);
    if (operation instanceof Operation.Offer
        || (operation instanceof Operation.Reserve && !canPark)) {
      target.queuedCloses.handleWrite(this);
      target.putBarriers.refuseIfFull(this);
    } else if (DeferredWrites.isWrite(operation)) {
      target.queuedCloses.handleWrite(this);
    }
  }

  ObjectName getChannel() {
    return ((Operation.ChannelOperation) operation).channel();
  }

  boolean isUnsent() {
    return sequence == 0 && handler != null;
  }

  /**
   * Only a transaction carries its deadline: refusing anything else costs as much as running it.
   */
  ClientMessage createMessage(int shard, long sessionId, long releaseBelow) {
    if (isAbandoned) {
      return new ClientMessage.Abandon(shard, sequence);
    } else if (!(operation instanceof Operation.Transact)) {
      return new ClientMessage.Request(
          shard, sessionId, sequence, releaseBelow, getPrecedingPutSequence(), operation);
    }
    long now = commands.scheduler.getTime();
    return new ClientMessage.Request(
        shard,
        sessionId,
        sequence,
        releaseBelow,
        getPrecedingPutSequence(),
        computeSentMillis(now),
        computeRemainingMillis(now),
        failsFast || remainingRedirectCount > 0,
        operation);
  }

  @Override
  public void cancel() {
    commands.addAction(
        () -> {
          if (session != null && handler != null) {
            session.cancel(this);
          }
        });
  }

  @Nullable Request getPrecedingPut() {
    return precedingPut;
  }

  void setPrecedingPut(@Nullable Request put) {
    precedingPut = put;
    precedingPutSequence = put == null ? 0 : put.sequence;
  }

  /** Returns the sequence number of the put that the shard must have admitted first, or 0. */
  long getPrecedingPutSequence() {
    return precedingPut == null || precedingPut.isAccepted ? 0 : precedingPutSequence;
  }

  boolean acceptsRefusal() {
    return handler != null && handler.acceptsRefusal();
  }

  boolean isHandlerPending() {
    return handler != null;
  }

  /** Passes the shard's answer to the handler or, if that was told "unknown", to the resolution. */
  void complete(Result result) {
    ResultHandler pendingHandler = handler;
    if (result instanceof Result.OutcomeLost) {
      failAsUnresolvable("a forced recovery lost the result of the transaction");
    } else if (resolution != null) {
      boolean isRefused =
          result instanceof Result.ChannelFull || result instanceof Result.ShardUnreachable;
      resolution.complete(isRefused ? new Result.NotApplied() : result);
    } else if (result instanceof Result.ShardUnreachable unreachable) {
      handleUnreachableShard(unreachable.shard());
    } else if (result instanceof Result.ChannelFull full) {
      if (tryFollowBlockedPut(full.channel())) {
        return;
      }
      fail(
          RequestFailure.createUnavailable(
              describeAbandonment()
                  + ", because channel "
                  + full.channel()
                  + " was full; take from it, or use a channel with a larger buffer"));
    } else if (result instanceof Result.NotApplied) {
      fail(RequestFailure.createUnavailable(describeAbandonment()));
    } else if (pendingHandler != null) {
      handler = null;
      commands.complete(this, () -> pendingHandler.handleResult(result));
      finishPut();
    }
  }

  /** In a partition among servers, this client may reach a shard that the origin does not. */
  private void handleUnreachableShard(int shardIndex) {
    if (isAbandoned && !failsFast) {
      fail(RequestFailure.createUnavailable(describeAbandonment()));
    } else if (isAbandoned || remainingRedirectCount == 0) {
      fail(RequestFailure.createUnreachable(shardIndex));
    } else {
      sequence = 0;
      Router currentRouter = Objects.requireNonNull(router);
      ShardClient shard = currentRouter.getCheckedShard(shardIndex);
      ShardProbe.startProbe(
          commands,
          currentRouter,
          shardIndex,
          deadline,
          hasAnswered -> resubmitAfterProbe(shard, hasAnswered));
    }
  }

  private void resubmitAfterProbe(ShardClient shard, boolean hasAnswered) {
    if (!hasAnswered && failsFast) {
      fail(RequestFailure.createUnreachable(shard.index));
    } else if (Objects.requireNonNull(session).isClosing()) {
      fail(RequestFailure.CLIENT_CLOSED);
    } else if (deadline <= commands.scheduler.getTime()) {
      fail(RequestFailure.createUnavailable(shard.describeTimeout(this)));
    } else if (isHandlerPending()) {
      remainingRedirectCount = hasAnswered ? remainingRedirectCount - 1 : 0;
      redirectTarget = hasAnswered ? shard : null;
      commands.scheduler.registerDeadline(deadline);
      submitToShard(Objects.requireNonNull(router));
    }
  }

  /**
   * Like {@link #complete}, but keeps puts in order. A new leader answers parked puts at once, and
   * those that succeeded earlier only when they are sent again.
   */
  void completeAfter(@Nullable Request put, Result result) {
    if (put != null
        && put.handler != null
        && put.succeededPut == null
        && canPark
        && operation.isPut()
        && result instanceof Result.Done) {
      deferredResult = result;
      put.succeededPut = this;
    } else {
      complete(result);
    }
  }

  private void finishPut() {
    if (session != null && operation.isPut()) {
      session.pendingPuts.removePut(this);
    }
    Request put = succeededPut;
    succeededPut = null;
    while (put != null) {
      Request nextPut = put.succeededPut;
      put.succeededPut = null;
      put.complete(Objects.requireNonNull(put.deferredResult));
      put = nextPut;
    }
  }

  private String describeAbandonment() {
    if (!isAbandoned
        && timeoutNanos != ClientScheduler.NEVER
        && operation instanceof Operation.Transact) {
      return describeTimeout() + " was possible, because its shard is overloaded";
    }
    return isAbandoned && timeoutNanos != ClientScheduler.NEVER
        ? describeTimeout()
        : "the request was cancelled, or the client was closed";
  }

  @Override
  void fail(RequestFailure failure) {
    ResultHandler pendingHandler = handler;
    if (pendingHandler != null) {
      handler = null;
      commands.complete(this, () -> pendingHandler.handleFailure(failure));
      finishPut();
    }
  }

  /** Tells the handler that the outcome is unknown; {@link #complete} may still resolve it. */
  void failAsUnknown(String message) {
    if (handler != null) {
      resolution = new CompletableFuture<>();
      fail(new RequestFailure(RequestFailure.Kind.OUTCOME_UNKNOWN, message, resolution));
    }
  }

  /** Reports that the outcome will never be known. */
  void failAsUnresolvable(String message) {
    failAsUnknown(message);
    if (resolution != null) {
      resolution.completeExceptionally(new IllegalStateException(message));
    }
  }
}
