package lockstep.replica.leader;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.cluster.Route;
import lockstep.gateway.ClientScheduler;
import lockstep.invariant.Invariants;
import lockstep.memory.MemoryBudget;
import lockstep.memory.QueueLimits;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.ShardMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;
import lockstep.raft.EntryId;
import lockstep.raft.LeaderRole;
import lockstep.raft.Membership;
import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.state.ReplicaState;
import lockstep.replica.topic.LeaderTopicContext;
import lockstep.resource.WriteAdmission;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.CutMessage;
import lockstep.shard.LeaderContext;
import lockstep.shard.LinkInput;
import lockstep.shard.LinkMessage;
import lockstep.shard.ReceiptStatus;
import lockstep.shard.ShardLeader;
import lockstep.shard.StateMachine;
import lockstep.shard.TopicContext;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.routing.KeyTable;
import lockstep.shard.topic.SegmentDrop;
import lockstep.storage.LostRange;
import lockstep.time.TimerQueue;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * One term as a shard's leader: feeds inputs to the state machine, turns each loop cycle's commands
 * into one entry, and releases outputs on commit. Every input passes a {@code step} method, which
 * runs it or makes it wait.
 */
public final class Leadership implements LeaderContext {
  /** Time without a handled input after which link messages are dropped; senders repeat them. */
  private static final long MAX_LINK_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private final int shard;
  private final RaftReplica raft;
  private final LeaderRole leader;
  private final ReplicaState state;
  private final ReplicaContext context;
  private final QueueLimits limits;
  private final ShardLeader shardLeader;
  private final OutputQueue outputs;
  private final GroupMaintenance maintenance;
  private final WaitingInputs waitingInputs = new WaitingInputs();

  private final LinkInbox linkInbox = new LinkInbox();
  private final long term;
  private final ReceiptIssuer receipts;
  private final TopicContext topicContext;
  private final TimerQueue.Timer backupTimer;

  /** The result of the backup that holds all inputs until it has paused the other leaders too. */
  private @Nullable CompletableFuture<StateMachine.Snapshot> backupPause;

  /** Scheduled while a cut holds all inputs, for the pause {@link #cutPauseId}. */
  private final TimerQueue.Timer cutTimer;

  private long cutPauseId;

  private @Nullable Route route;

  private boolean isStopped;
  private long lastInputNanos;

  /** A committed entry that the log lacks, and the round that confirms this leader since. */
  private @Nullable EntryId missingEntry;

  private long missingEntryRound;

  public Leadership(
      int shard, RaftReplica raft, LeaderRole leader, ReplicaState state, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.leader = leader;
    this.state = state;
    this.context = context;
    limits = context.getServices().memory().getQueueLimits();
    term = raft.getTerm();
    receipts =
        new ReceiptIssuer(
            shard, raft.getLog(), term, context.getServices().directory().getDescriptor());
    topicContext = new LeaderTopicContext(state.getSegments(), this::collectBlocks, context);
    outputs = new OutputQueue(shard, context);
    maintenance = new GroupMaintenance(shard, raft, leader, context, this::changeMembership);
    backupTimer =
        context
            .getTimers()
            .createTimer(
                () -> failPause("shard " + shard + " resumed before all shards had paused"));
    cutTimer =
        context.getTimers().createTimer(() -> endCutPause(new CutMessage.Resume(cutPauseId, null)));
    context.getBatch().getActivity().countTerm(raft.isHandOver());
    state.applyThrough(getLastIndex(), Long.MAX_VALUE);
    shardLeader = Objects.requireNonNull(state.acquireMachine()).startLeading(this);
    finishInput();
  }

  public GroupMaintenance getMaintenance() {
    return maintenance;
  }

  public LeaderRole getLeader() {
    return leader;
  }

  /** Returns a committed entry that the whole shard is known to lack, or null. */
  public @Nullable EntryId findLostEntry() {
    return missingEntry != null && leader.getConfirmedReadRound() >= missingEntryRound
        ? missingEntry
        : null;
  }

  /** A missing entry ends the term: either a later leader committed it, or the shard lost it. */
  private void detectMissingEntry(CommitReceipt receipt) {
    if (missingEntry == null && checkReceipt(receipt) == ReceiptStatus.MISSING) {
      missingEntry = new EntryId(receipt.term(), receipt.index(), receipt.termId());
      missingEntryRound = leader.startReadRound();
    }
  }

  /** Returns false if {@code message}, or an input that it has caused, has to wait. */
  public boolean step(ClientEndpoint client, ShardMessage message) {
    ClientMessage.Query query = message.asQuery();
    if (query != null) {
      detectMissingEntry(query.receipt());
    } else if (message instanceof ClientMessage.Attach attach) {
      detectMissingEntry(attach.receipt());
    }
    if (mustWait()) {
      waitingInputs.addInput(() -> shardLeader.handleClientMessage(client, message), nanoTime());
    } else {
      shardLeader.handleClientMessage(client, message);
      finishInput();
    }
    return waitingInputs.isEmpty();
  }

  /** Collects the messages in {@code body}, for {@link #stepLinkMessages}. */
  public void receiveLinkMessages(WireReader body) {
    while (body.hasRemaining()) {
      linkInbox.readMessage(body);
      if (linkInbox.isFull()) {
        stepLinkMessages();
      }
    }
  }

  /** Handles the collected link messages. A cycle that has received any must call this. */
  public void stepLinkMessages() {
    if (linkInbox.isEmpty()) {
      return;
    }
    List<LinkInput> inputs = linkInbox.takeBatch();
    context.getMeter().startWork(shard);
    if (inputs.size() > 1) {
      shardLeader.prefetchState(inputs);
    }
    for (int index = 0; index < inputs.size(); index++) {
      LinkInput input = inputs.get(index);
      // The time of an input decides whether its function counts as slow.
      if (input.message() instanceof LinkMessage.Granted) {
        context.readClock();
        context.getMeter().startWork(shard);
      }
      step(input.source(), input.message());
    }
    context.readClock();
  }

  private void step(int sourceShard, LinkMessage message) {
    if (!mustWait()) {
      shardLeader.handleLinkMessage(sourceShard, message);
      finishInput();
    } else if (cutTimer.isScheduled()
        && message instanceof LinkMessage.Cut cut
        && cut.message() instanceof CutMessage.Resume resume
        && resume.pauseId() == cutPauseId) {
      endCutPause(resume);
      resumeInputs();
    } else {
      deferLinkMessage(sourceShard, message);
    }
  }

  /** The acknowledgement in {@code message}, if it has one, does not wait with the rest. */
  private void deferLinkMessage(int sourceShard, LinkMessage message) {
    if (message instanceof LinkMessage.Acknowledgement acknowledgement) {
      LinkMessage acknowledge = new LinkMessage.Acknowledge(acknowledgement.receivedCount());
      waitingInputs.addAcknowledgement(
          sourceShard, () -> shardLeader.handleLinkMessage(sourceShard, acknowledge));
    }
    if (!(message instanceof LinkMessage.Acknowledge)
        && nanoTime() - lastInputNanos < MAX_LINK_WAIT_NANOS) {
      waitingInputs.addInput(() -> shardLeader.handleLinkMessage(sourceShard, message), nanoTime());
    }
  }

  @Override
  public void pauseInputs(long pauseId, long timeoutNanos) {
    cutPauseId = pauseId;
    cutTimer.schedule(timeoutNanos);
  }

  private void endCutPause(CutMessage.Resume resume) {
    cutTimer.cancel();
    waitingInputs.addResume(
        () ->
            shardLeader.handleLinkMessage(
                ClientMessage.OpenSnapshot.SHARD, new LinkMessage.Cut(resume)));
  }

  /** Announces this leader again if {@code known} is a resignation that another server made. */
  public void handleRoute(Route known) {
    if (route != null && known.term() == term && known.isNewerThan(route)) {
      route = new Route(shard, term, known.version() + 1, route.leader(), route.membership());
      context.getServices().routePublisher().accept(route);
    }
  }

  public void handleLinkReset(int otherShard) {
    step(() -> shardLeader.handleLinkReset(otherShard));
  }

  /**
   * Holds all inputs for at most {@code timeoutNanos}; returns null if they are held already. The
   * result completes after {@link #captureAndResume}, once the captured state has committed and a
   * majority has confirmed the leader, which proves that no other leader changed the shard during
   * the pause. It fails if the pause or the term ends first.
   */
  public @Nullable CompletableFuture<StateMachine.Snapshot> pauseForBackup(long timeoutNanos) {
    if (backupPause != null) {
      return null;
    }
    backupPause = new CompletableFuture<>();
    backupTimer.schedule(timeoutNanos);
    return backupPause;
  }

  /** Call it in a step of the replica. */
  public void captureAndResume(CompletableFuture<StateMachine.Snapshot> pause) {
    if (isCurrentPause(pause)) {
      checkEntryIsClosed();
      StateMachine.Snapshot snapshot =
          Objects.requireNonNull(state.acquireMachine()).captureSnapshot();
      Completion confirmation =
          new Completion(
              () -> pause.complete(snapshot),
              () -> pause.completeExceptionally(new IOException(describeLeaderChange())));
      outputs.addCompletion(confirmation);
      backupPause = null;
    }
  }

  public void cancelPause(CompletableFuture<StateMachine.Snapshot> pause) {
    if (isCurrentPause(pause)) {
      failPause("the backup was cancelled");
    }
  }

  @SuppressWarnings("ReferenceEquality") // A future is the identity of its pause.
  private boolean isCurrentPause(CompletableFuture<StateMachine.Snapshot> pause) {
    return pause == backupPause;
  }

  private void failPause(String reason) {
    backupTimer.cancel();
    if (backupPause != null) {
      backupPause.completeExceptionally(new IOException(reason));
      backupPause = null;
    }
  }

  public void handleTick() {
    maintenance.handleTick();
    if (mustWait()) {
      waitingInputs.addTick(shardLeader::handleTick);
    } else {
      step(shardLeader::handleTick);
    }
  }

  /** Runs {@code task} once the inputs that wait now have been handled or dropped. */
  public void runAfterWaitingInputs(Runnable task) {
    waitingInputs.addInput(new Completion(task, task), nanoTime());
  }

  public List<ObjectName> findStuckKeys(int limit) {
    return shardLeader.findStuckKeys(limit);
  }

  /**
   * Answers {@code query} once the state that it saw has committed, and passes {@code onReport}
   * null if the term ends first.
   */
  public void inspect(ShardQuery query, Consumer<@Nullable ShardReport> onReport) {
    if (query instanceof ShardQuery.ListValues list) {
      shardLeader.peekValues(
          list.peek(), result -> sendReport(() -> new ShardReport.Values(result), onReport));
    } else {
      sendReport(shardLeader.inspect(query), onReport);
    }
  }

  private void sendReport(Supplier<ShardReport> report, Consumer<@Nullable ShardReport> onReport) {
    Completion completion =
        new Completion(
            () ->
                context.runInBackground(
                    report::get, (ShardReport result) -> onReport.accept(result)),
            () -> onReport.accept(null));
    outputs.addCompletion(completion);
  }

  /** See {@link ShardLeader#changePolicy}. */
  public void changePolicy(AccessPolicy changed) {
    execute(() -> shardLeader.changePolicy(changed));
  }

  /** See {@link ShardLeader#requestMove}. */
  public void requestMove(ObjectName key, int destination) {
    execute(() -> shardLeader.requestMove(key, destination));
  }

  /** See {@link ShardLeader#dropBlocks}. {@code onDropped} does not wait for the commit. */
  public void dropBlocks(
      LostRange range, boolean isDryRun, Consumer<@Nullable SegmentDrop> onDropped) {
    execute(() -> onDropped.accept(shardLeader.dropBlocks(range, isDryRun)));
  }

  /** As {@link #inspect}, but includes uncommitted changes. Any thread may use the result. */
  public Supplier<ShardReport> captureReport(ShardQuery query) {
    return shardLeader.inspect(query);
  }

  /** Releases the outputs that Raft's progress allows, and resumes the inputs that waited. */
  public void processRaftOutput() {
    Invariants.check(
        state.getAppliedIndex() == getLastIndex(),
        "a leader has applied index %d, but its log ends at %d",
        state.getAppliedIndex(),
        getLastIndex());
    announceRoute();
    outputs.release(raft.getCommitIndex(), leader.getConfirmedReadRound());
    resumeInputs();
  }

  private void resumeInputs() {
    while (!waitingInputs.isEmpty() && !isBlocked()) {
      waitingInputs.removeFirst().run();
      finishInput();
    }
  }

  /** Ends the loop cycle: its outputs wait for its entry or, without one, for a ReadIndex round. */
  public void flush() {
    closeEntry();
    if (outputs.hasUnsealedOutputs()) {
      outputs.seal(getLastIndex(), leader.startReadRound(), 0);
    }
  }

  /** Proposes the open entry, if it has a command. */
  @Override
  public void closeEntry() {
    if (shardLeader.getEntryBytes() > 0) {
      byte[] entry = shardLeader.takeEntry();
      // Once in the WAL, an entry that no frame can carry would stop this server at every start.
      Invariants.checkOrder("an entry's size", entry.length, "its limit", limits.maxEntryBytes());
      long index = leader.propose(entry);
      state.markApplied(index);
      // A majority that accepts the entry also confirms this leader, so no round is needed.
      outputs.seal(index, 0, entry.length);
    }
  }

  private void collectBlocks() {
    state.collectBlocks(shardLeader.getEntryBytes() > 0 ? getOpenEntryIndex() : getLastIndex());
    state.getSegments().handleCommit(getCommitIndex());
  }

  private void changeMembership(Membership membership) {
    checkEntryIsClosed();
    leader.changeMembership(membership);
    state.markApplied(getLastIndex());
  }

  /** The state has the commands of an open entry, so nothing may precede it in the log. */
  private void checkEntryIsClosed() {
    int entryBytes = shardLeader.getEntryBytes();
    Invariants.check(entryBytes == 0, "shard %d has an open entry of %d bytes", shard, entryBytes);
  }

  public void stop() {
    checkEntryIsClosed();
    isStopped = true;
    shardLeader.stop();
    while (!waitingInputs.isEmpty()) {
      if (waitingInputs.removeFirst() instanceof Completion completion) {
        completion.onDropped().run();
      }
    }
    outputs.discard();
    failPause(describeLeaderChange());
    cutTimer.cancel();
    if (route != null) {
      context.getServices().routePublisher().accept(route.withoutLeader());
    }
  }

  @Override
  public long nanoTime() {
    return context.nanoTime();
  }

  @Override
  public int getClusterVersion() {
    return context.getServices().directory().getDescriptor().version();
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public long getOpenEntryIndex() {
    return getLastIndex() + 1;
  }

  @Override
  public long getCommitLatencyNanos() {
    return context.getMeter().getReading().commitLatencyNanos();
  }

  @Override
  public long getCommitIndex() {
    return raft.getCommitIndex();
  }

  @Override
  public long getFullyReplicatedIndex() {
    return leader.getFullyReplicatedIndex();
  }

  @Override
  public CommitReceipt createReceipt(long index) {
    return receipts.createReceipt(index);
  }

  @Override
  public ReceiptStatus checkReceipt(CommitReceipt receipt) {
    return receipts.checkReceipt(receipt);
  }

  @Override
  public long getLastIndex() {
    return raft.getLog().getLastIndex();
  }

  @Override
  public void sendToClient(ClientEndpoint client, ServerMessage message) {
    outputs.addClientMessage(client, message);
  }

  @Override
  public void sendToShard(int targetShard, LinkMessage message) {
    outputs.addLinkMessage(targetShard, message);
  }

  @Override
  public void sendToClientImmediately(ClientEndpoint client, ServerMessage message) {
    context.getBatch().addReply(shard, client, message);
  }

  @Override
  public void sendToShardImmediately(int targetShard, LinkMessage message) {
    // A proposal locks keys until this shard decides. Like any lost one, it is sent again.
    if (message instanceof LinkMessage.Propose && !leader.hasLiveQuorum()) {
      return;
    }
    context.getBatch().getLinkBatches().addMessage(shard, targetShard, message);
  }

  @Override
  public boolean isShardReachable(int otherShard) {
    return otherShard == shard || context.getServices().reachability().isReachable(otherShard);
  }

  @Override
  public KeyTable getKeyTable() {
    return context.getServices().keyTable();
  }

  @Override
  public long getBusyNanos() {
    return context.getMeter().getBusyNanos(shard);
  }

  @Override
  public MemoryBudget getMemory() {
    return context.getServices().memory();
  }

  @Override
  public TopicContext getTopicContext() {
    return topicContext;
  }

  @Override
  public boolean isLogThrottled() {
    return context.getServices().admission().admitInputs(shard) != WriteAdmission.Decision.ACCEPT;
  }

  @Override
  public Map<Integer, ResourcePressure> getResourcePressures() {
    return context.getServices().admission().getStatus().pressuresByShard();
  }

  @Override
  public long getInputWaitNanos() {
    return waitingInputs.measureWaitNanos(nanoTime());
  }

  @Override
  public boolean isInputOverdue() {
    return context.measureInputNanos() > ClientScheduler.TIME_SLICE_NANOS;
  }

  @Override
  public boolean isInputSlow() {
    return context.measureInputNanos() >= ClientScheduler.SLOW_WORK_NANOS;
  }

  @Override
  public void executeSlowCall(Runnable task) {
    context.getSlowCallExecutor().execute(() -> step(task));
  }

  @Override
  public void execute(Runnable task) {
    context.executeAfterIo(() -> step(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    context.schedule(delayNanos, () -> step(task));
  }

  @Override
  public void executeForClient(ClientEndpoint client, Runnable task) {
    client.execute(() -> step(task));
  }

  private void step(Runnable input) {
    if (isStopped) {
      return;
    }
    if (mustWait()) {
      waitingInputs.addInput(input, nanoTime());
    } else {
      input.run();
      finishInput();
    }
  }

  private void finishInput() {
    lastInputNanos = nanoTime();
    if (shardLeader.getEntryBytes() >= limits.targetEntryBytes()) {
      closeEntry();
    }
  }

  private boolean isBlocked() {
    return leader.isTransferring()
        || missingEntry != null
        || backupPause != null
        || cutTimer.isScheduled()
        || outputs.getHeldBytes() > limits.maxHeldBytes()
        || context.getBatch().isLogBackedUp()
        || context.getServices().admission().admitInputs(shard) == WriteAdmission.Decision.PAUSE;
  }

  private String describeLeaderChange() {
    return "the leader of shard " + shard + " changed";
  }

  private boolean mustWait() {
    return !waitingInputs.isEmpty() || isBlocked();
  }

  @SuppressWarnings("ReferenceEquality") // The log returns one instance per membership entry.
  private void announceRoute() {
    Membership committed = raft.getLog().getMembership(raft.getCommitIndex());
    if (route == null || route.membership() != committed) {
      int nodeId = context.getServices().directory().getOwnNodeId();
      route = new Route(shard, term, route == null ? 0 : route.version() + 1, nodeId, committed);
      context.getServices().routePublisher().accept(route);
    }
  }
}
