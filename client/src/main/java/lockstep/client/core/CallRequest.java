package lockstep.client.core;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lockstep.client.channel.queue.ChannelQueue;
import lockstep.client.channel.queue.EarlierPuts;
import lockstep.client.session.CallRepeater;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The request of an {@link Operation.Transact}. It chooses its shard, and is submitted again if
 * that shard refuses it for an unreachable shard or for the client's {@link EarlierPuts}.
 */
final class CallRequest extends Request {
  /**
   * A refusal for a stuck key can name an unrelated shard, from which a second redirect returns.
   */
  private static final int MAX_REDIRECT_COUNT = 2;

  // The calls of checkForFullChannel, since the request was sent, at which it is abandoned.
  private static final int FIRST_ROOM_CHECK_COUNT = 2;
  private static final int LAST_ROOM_CHECK_COUNT = 8;

  final boolean failsFast;

  // The neighbours in the CallList.
  @Nullable CallRequest olderCall;
  @Nullable CallRequest newerCall;

  private boolean isStarted;
  private int roomCheckCount;

  /** Whether the request was abandoned by {@link #withdraw}, and not by its caller. */
  private boolean isWithdrawn;

  private boolean hasReturned;

  /** Whether the transaction may not need the shard of any one of its keys. */
  private final boolean canUseAnyOrigin;

  private final Router router;
  private final long threadId;
  private final @Nullable CallRepeater repeater;
  private @Nullable Bundle bundle;

  /** Null if the client had none. */
  private @Nullable EarlierPuts earlierPuts;

  /** Positive while the origin may be the wrong shard, so that it should refuse and not wait. */
  private int remainingRedirectCount;

  /** The shard that the previous origin could not reach, if it has answered this client since. */
  private @Nullable ShardClient redirectTarget;

  // Where an ordered call is counted, once it has started.
  private UnfinishedCalls.@Nullable Batch keyBatch;
  private UnfinishedCalls.@Nullable Batch movedKeyBatch;
  private UnfinishedCalls.@Nullable Batch threadBatch;

  CallRequest(
      CommandQueue commands,
      Router router,
      Operation.Transact transact,
      byte @Nullable [] bundle,
      long timeoutNanos,
      ResultHandler handler) {
    super(
        commands,
        handler.areKeysPredicted() ? transact.withPredictedKeys() : transact,
        timeoutNanos,
        handler);
    this.router = router;
    this.bundle = createBundle(transact.call(), bundle);
    threadId = handler.getThreadId();
    repeater = transact.isOrdered() ? handler.getRepeater() : null;
    failsFast = handler.failsFast();
    canUseAnyOrigin = transact.keys().size() != 1 || handler.areKeysPredicted();
    remainingRedirectCount = handler.areKeysPredicted() ? MAX_REDIRECT_COUNT : 0;
  }

  private static @Nullable Bundle createBundle(Call call, byte @Nullable [] content) {
    BundleId bundleId = call.bundleId();
    return content == null || bundleId == null ? null : new Bundle(bundleId, content);
  }

  Operation.Transact getTransact() {
    return (Operation.Transact) getOperation();
  }

  @Override
  protected int prefetchState() {
    Operation.Transact transact = getTransact();
    return transact.keys().size() + transact.call().payload().length;
  }

  @Override
  protected boolean expectsPromptResult() {
    return true;
  }

  @Override
  protected @Nullable Bundle getBundle() {
    return bundle;
  }

  /**
   * Any transaction may turn out to wait for room in a channel. The deliveries bound the number of
   * those that have one, and credit that of those that are predicted to put.
   */
  @Override
  protected boolean yieldsWindow() {
    return getTransact().deliveries().isEmpty() && !needsCredit();
  }

  private boolean needsCredit() {
    Operation.Transact transact = getTransact();
    return transact.deliveries().isEmpty()
        && !transact.putChannels().isEmpty()
        && !transact.isOrdered();
  }

  void start() {
    Operation.Transact transact = getTransact();
    UnfinishedCalls calls = router.unfinishedCalls;
    isStarted = true;
    router.calls.addCall(this);
    if (transact.isOrdered()) {
      ObjectName key = transact.keys().get(0);
      keyBatch = calls.addCall(key);
      movedKeyBatch = router.isKnownToHaveMoved(key) ? calls.addCallOnMovedKey() : null;
      threadBatch = threadId == 0 ? null : calls.addCallOfThread(threadId, router.getShard(key));
      CallRepetition repetition = calls.findRepetition(key);
      if (repetition == null) {
        submitToShard();
      } else {
        repetition.addCall(this);
      }
      return;
    }
    if (transact.areKeysPredicted() || !transact.putChannels().isEmpty()) {
      for (int index = 0; index < router.orderingSessions.size(); index++) {
        followChannelOperations(router.orderingSessions.get(index));
      }
    }
    calls.followCalls(
        this,
        transact.keys(),
        transact.areKeysPredicted(),
        threadId,
        failsFast,
        () -> followPredictedPuts(0));
  }

  @Override
  protected void handleCompletion() {
    CallRepetition repetition = findRepetition();
    if (repetition != null) {
      repetition.removeCall(this, hasReturned || isOutcomeUnknown());
    }
    if (threadBatch != null) {
      router.unfinishedCalls.removeCall(threadBatch);
    }
    if (keyBatch != null) {
      router.unfinishedCalls.removeCall(keyBatch);
    }
    if (movedKeyBatch != null) {
      router.unfinishedCalls.removeCall(movedKeyBatch);
    }
    if (isStarted) {
      router.removeCall(this);
    }
  }

  /**
   * Called periodically while the client closes. Only the answer to an abandon tells whether a
   * transaction waits for room, so one that does not is then submitted again.
   */
  void checkForFullChannel() {
    Operation.Transact transact = getTransact();
    boolean canPut = transact.areKeysPredicted() || !transact.putChannels().isEmpty();
    if (canPut && !transact.isOrdered() && isAwaitingAnswer() && !isAbandoned()) {
      roomCheckCount++;
      if (roomCheckCount == FIRST_ROOM_CHECK_COUNT || roomCheckCount == LAST_ROOM_CHECK_COUNT) {
        withdraw();
      }
    }
  }

  /** Abandons this sent request, in order to submit it again if that leaves it without effect. */
  void withdraw() {
    if (!isAbandoned()) {
      isWithdrawn = true;
      cancelOnLoop();
    }
  }

  private @Nullable CallRepetition findRepetition() {
    return keyBatch == null
        ? null
        : router.unfinishedCalls.findRepetition(getTransact().keys().get(0));
  }

  /** See {@link CallRepeater#encodeCall}. */
  CompletableFuture<CallRepeater.@Nullable EncodedCall> encodeCall() {
    return repeater == null
        ? CompletableFuture.completedFuture(
            new CallRepeater.EncodedCall(
                getTransact().call(), bundle == null ? null : bundle.content()))
        : repeater.encodeCall();
  }

  void setCall(CallRepeater.EncodedCall encoded) {
    Operation.Transact old = getTransact();
    bundle = createBundle(encoded.call(), encoded.bundle());
    setOperation(
        new Operation.Transact(encoded.call(), old.keys(), List.of(), List.of(), old.isOrdered())
            .withRecordedValues(old.recordedValues()));
  }

  boolean isOrderedCallOn(ObjectName key) {
    return keyBatch != null && getTransact().keys().get(0).equals(key);
  }

  /** Returns the keys of the unfinished ordered calls that the thread made before this call. */
  private List<ObjectName> listKeysOfEarlierCalls() {
    Set<ObjectName> keys = new LinkedHashSet<>();
    for (CallRequest call = olderCall; threadId != 0 && call != null; call = call.olderCall) {
      if (call.threadBatch != null && call.threadId == threadId) {
        keys.add(call.getTransact().keys().get(0));
      }
    }
    return List.copyOf(keys);
  }

  private void followChannelOperations(ShardSession session) {
    session.takers.sendDemand();
    for (ChannelQueue queue : session.channels.listQueuesWithUnadmittedEntries()) {
      earlierPuts = earlierPuts == null ? new EarlierPuts(this) : earlierPuts;
      earlierPuts.addQueue(queue);
    }
  }

  /** Saves the runs that the shard would refuse, from predicted channel {@code index} on. */
  private void followPredictedPuts(int startIndex) {
    if (!isHandlerPending()) {
      return;
    }
    List<ObjectName> channels = getTransact().putChannels();
    for (int index = startIndex; earlierPuts != null && index < channels.size(); index++) {
      ObjectName channel = channels.get(index);
      int nextIndex = index + 1;
      if (earlierPuts.containsChannel(channel)
          && (!failsFast || router.getShard(channel).isReachable())) {
        followPuts(earlierPuts, channel, () -> followPredictedPuts(nextIndex));
        return;
      }
    }
    if (earlierPuts == null) {
      submitToShard();
    } else {
      earlierPuts.awaitListable(this::submitToShard);
    }
  }

  private void followPuts(EarlierPuts puts, ObjectName channel, Runnable action) {
    boolean canRequeue =
        getTransact().listAllDeliveries().stream().anyMatch(id -> id.channel().equals(channel));
    commands.scheduler.registerDeadline(getDeadline());
    puts.followPuts(channel, canRequeue, action);
  }

  /** Returns whether another shard than {@code origin}, which has an outage, may serve it. */
  boolean canLeaveOrigin(ShardClient origin) {
    return canUseAnyOrigin || !origin.equals(router.selectOrigin(getTransact()));
  }

  /** Submits this unsent transaction to the best shard, unless it has ended. */
  void submitToShard() {
    if (!isHandlerPending()) {
      return;
    }
    if (earlierPuts != null) {
      setOperation(getTransact().withUnadmittedPuts(earlierPuts.listUnadmittedPuts()));
    }
    Operation.Transact transact = getTransact();
    ShardClient shard = redirectTarget != null ? redirectTarget : router.selectOrigin(transact);
    if (canUseAnyOrigin && shard.hasOutage()) {
      shard = router.selectOtherOrigin(transact);
    }
    if (failsFast && shard.tryRefuse(this)) {
      return;
    } else if (needsCredit()) {
      shard.getSession().channels.submitTransaction(transact.putChannels().get(0), this);
    } else {
      shard.getSession().requests.submit(this);
    }
  }

  /**
   * Only a transaction carries its deadline: refusing anything else costs as much as running it.
   */
  @Override
  protected ClientMessage createMessage(int shard, long sessionId, long releaseBelow) {
    long now = commands.scheduler.getTime();
    return new ClientMessage.Request(
        shard,
        sessionId,
        getSequence(),
        releaseBelow,
        0,
        computeSentMillis(now),
        computeRemainingMillis(now),
        failsFast || remainingRedirectCount > 0,
        getOperation());
  }

  @Override
  protected void handleResult(Result result) {
    boolean wasWithdrawn = isWithdrawn && isHandlerPending();
    isWithdrawn = false;
    if (wasWithdrawn) {
      clearAbandonment();
    }
    if (wasWithdrawn && result instanceof Result.NotApplied) {
      submitAgain();
    } else if (result instanceof Result.Failed
        && repeater != null
        && isHandlerPending()
        && !isAbandoned()
        && repeater.acceptClassRequest(result)) {
      router.unfinishedCalls.getRepetition(this, getTransact().keys().get(0)).handleRefusal(this);
    } else if (result instanceof Result.RejectedAfterRun rejected) {
      setOperation(getTransact().withRecordedValues(rejected.values()));
      reportRecordedValues(rejected.values());
      handleResult(rejected.rejection());
    } else if (result instanceof Result.OutcomeLost) {
      failAsUnresolvable("a forced recovery lost the result of the transaction");
    } else if (!(result instanceof Result.ChannelFull
        || result instanceof Result.ShardUnreachable)) {
      hasReturned = result instanceof Result.Returned;
      complete(result);
    } else if (!isHandlerPending()) {
      complete(new Result.NotApplied());
    } else if (result instanceof Result.ShardUnreachable unreachable) {
      handleUnreachableShard(unreachable.shard());
    } else {
      handleFullChannel(((Result.ChannelFull) result).channel());
    }
  }

  private void submitAgain() {
    CallRepetition repetition = findRepetition();
    if (repetition == null) {
      submitToShard();
    } else {
      repetition.handleReturn(this);
    }
  }

  private void handleFullChannel(ObjectName channel) {
    if (!isAbandoned() && earlierPuts != null && earlierPuts.containsChannel(channel)) {
      followPuts(earlierPuts, channel, this::submitToShard);
      return;
    }
    fail(
        RequestFailure.createUnavailable(
            describeAbandonment()
                + ", because channel "
                + channel
                + " was full; take from it, or use a channel with a larger buffer"));
  }

  /** In a partition among servers, this client may reach a shard that the origin does not. */
  private void handleUnreachableShard(int shardIndex) {
    if (isAbandoned() && !failsFast) {
      fail(RequestFailure.createUnavailable(describeAbandonment()));
    } else if (isAbandoned() || remainingRedirectCount == 0) {
      fail(RequestFailure.createUnreachable(shardIndex));
    } else {
      ShardClient shard = router.getCheckedShard(shardIndex);
      ShardProbe.startProbe(
          commands,
          router,
          shardIndex,
          failsFast,
          getDeadline(),
          hasAnswered -> resubmitAfterProbe(shard, hasAnswered));
    }
  }

  private void resubmitAfterProbe(ShardClient shard, boolean hasAnswered) {
    if (!hasAnswered && failsFast) {
      fail(RequestFailure.createUnreachable(shard.index));
    } else if (getDeadline() <= commands.scheduler.getTime()) {
      fail(RequestFailure.createUnavailable(shard.describeTimeout(this)));
    } else {
      // Without an answer the origin is asked again, because either may reach the shard first.
      remainingRedirectCount -= hasAnswered ? 1 : 0;
      redirectTarget = hasAnswered ? shard : null;
      commands.scheduler.registerDeadline(getDeadline());
      // The lost shard may have a key that the transaction has discovered, and whose calls it
      // passed.
      router.unfinishedCalls.followCalls(
          this,
          listKeysOfEarlierCalls(),
          /* canDiscoverKeys= */ false,
          failsFast,
          this::submitToShard);
    }
  }

  @Override
  protected String describeAbandonment() {
    if (router.isClosing() && getDeadline() > commands.scheduler.getTime()) {
      return RequestFailure.CLIENT_CLOSED.message();
    }
    return !isAbandoned() && timeoutNanos != ClientScheduler.NEVER
        ? describeTimeout() + " was possible, because its shard is overloaded"
        : super.describeAbandonment();
  }
}
