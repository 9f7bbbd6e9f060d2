package lockstep.replica;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import lockstep.cluster.Route;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.ShardMessage;
import lockstep.protocol.ServerMessage;
import lockstep.raft.Leader;
import lockstep.raft.Membership;
import lockstep.raft.RaftReplica;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LeaderContext;
import lockstep.shard.LinkMessage;
import lockstep.shard.ShardLeader;
import lockstep.shard.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * One term as a shard's leader: feeds inputs to the state machine, turns each loop cycle's commands
 * into one entry, and releases outputs on commit.
 */
public final class Leadership implements LeaderContext {
  /** An entry is closed early at this size, so that its replication overlaps further work. */
  private static final int TARGET_ENTRY_BYTES = 64 * 1024;

  /** Size of held outputs and uncommitted entries above which inputs wait. */
  private static final long MAX_HELD_BYTES = 32L << 20;

  /** Size of the node's unsynced log above which inputs wait. */
  private static final long MAX_UNSYNCED_BYTES = 256L << 20;

  private static final int OUTPUT_OVERHEAD_BYTES = 64;

  /** A message for {@code client}, or for another shard if that is null. */
  private record Output(@Nullable ClientEndpoint client, Object message) {}

  private final int shard;
  private final RaftReplica raft;
  private final Leader leader;
  private final ReplicaState state;
  private final ReplicaContext context;
  private final ShardLeader shardLeader;
  private final OutputQueue<Output> outputs = new OutputQueue<>();
  private final Consumer<Output> outputSink = this::deliver;
  private final ArrayDeque<Runnable> waitingInputs = new ArrayDeque<>();
  private final long term;

  private @Nullable Route route;
  private boolean isFlushScheduled;
  private boolean isStopped;

  /** The round whose confirmation proves that this leader lacks committed entries, or 0. */
  private long staleLogRound;

  Leadership(
      int shard,
      RaftReplica raft,
      Leader leader,
      ReplicaState state,
      StateMachine machine,
      ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.leader = leader;
    this.state = state;
    this.context = context;
    term = raft.getTerm();
    state.applyThrough(getLastIndex(), Long.MAX_VALUE);
    shardLeader = machine.startLeading(this);
    finishInput();
  }

  Leader getLeader() {
    return leader;
  }

  /** Returns whether a client has seen an entry that this confirmed leader does not have. */
  boolean hasLostCommittedEntries() {
    return staleLogRound != 0 && leader.getConfirmedReadRound() >= staleLogRound;
  }

  void handleClientMessage(ClientEndpoint client, ShardMessage message) {
    if (getHighestIndex(message) > getLastIndex()) {
      staleLogRound = staleLogRound != 0 ? staleLogRound : leader.startReadRound();
      Route known = context.getServices().routes().getRoute(shard);
      context.sendToClient(
          client, new ServerMessage.NotLeader(known.withoutLeader().toShardRoute()));
    } else if (mustWait()) {
      waitingInputs.add(() -> shardLeader.handleClientMessage(client, message));
    } else {
      shardLeader.handleClientMessage(client, message);
      finishInput();
    }
  }

  void handleLinkMessage(int sourceShard, LinkMessage message) {
    if (mustWait()) {
      waitingInputs.add(() -> shardLeader.handleLinkMessage(sourceShard, message));
    } else {
      shardLeader.handleLinkMessage(sourceShard, message);
      finishInput();
    }
  }

  void handleLinkReset(int otherShard) {
    handleInput(() -> shardLeader.handleLinkReset(otherShard));
  }

  void handleTick() {
    if (!mustWait()) {
      handleInput(shardLeader::handleTick);
    }
  }

  /** Returns how many inputs wait for a hand-over to end or for the log to drain. */
  int getWaitingInputCount() {
    return waitingInputs.size();
  }

  /** Releases the outputs that Raft's progress allows, and resumes the inputs that waited. */
  void advance() {
    announceRoute();
    outputs.release(raft.getCommitIndex(), leader.getConfirmedReadRound(), outputSink);
    while (!waitingInputs.isEmpty() && !isBlocked()) {
      waitingInputs.remove().run();
      finishInput();
    }
  }

  /** Ends the loop cycle: its outputs wait for its entry or, without one, for a ReadIndex round. */
  public void flush() {
    isFlushScheduled = false;
    if (isStopped) {
      return;
    }
    closeEntry();
    if (outputs.hasUnsealedOutputs()) {
      outputs.seal(getLastIndex(), leader.startReadRound(), 0);
      advance();
    }
  }

  /** Proposes the open entry. Must precede anything that can end the term or append an entry. */
  void closeEntry() {
    if (shardLeader.getEntryBytes() > 0) {
      byte[] entry = shardLeader.takeEntry();
      long index = leader.propose(entry);
      state.markApplied(index);
      // A majority that accepts the entry also confirms this leader, so no round is needed.
      outputs.seal(index, 0, entry.length);
    }
  }

  void changeMembership(Membership membership) {
    closeEntry();
    leader.changeMembership(membership);
    state.markApplied(getLastIndex());
  }

  void stop() {
    isStopped = true;
    shardLeader.stop();
    if (route != null) {
      context.publishRoute(route.withoutLeader());
    }
  }

  @Override
  public long nanoTime() {
    return context.nanoTime();
  }

  @Override
  public long getOpenEntryIndex() {
    return getLastIndex() + 1;
  }

  @Override
  public long getLastIndex() {
    return raft.getLog().getLastIndex();
  }

  @Override
  public void sendToClient(ClientEndpoint client, ServerMessage message) {
    int valueBytes =
        message instanceof ServerMessage.ReadReply reply && reply.object() != null
            ? reply.object().value().length
            : 0;
    outputs.add(new Output(client, message), OUTPUT_OVERHEAD_BYTES + valueBytes);
  }

  @Override
  public void sendToShard(int targetShard, LinkMessage message) {
    outputs.add(
        new Output(null, new ReplicaMessage.Link(targetShard, shard, message)),
        OUTPUT_OVERHEAD_BYTES);
  }

  @Override
  public boolean isShardReachable(int otherShard) {
    return otherShard == shard || context.isShardReachable(otherShard);
  }

  @Override
  public void execute(Runnable task) {
    context.execute(() -> handleInput(task));
  }

  private void handleInput(Runnable input) {
    if (isStopped) {
      return;
    }
    if (mustWait()) {
      waitingInputs.add(input);
    } else {
      input.run();
      finishInput();
    }
  }

  private void finishInput() {
    int entryBytes = shardLeader.getEntryBytes();
    if (entryBytes >= TARGET_ENTRY_BYTES) {
      closeEntry();
    } else if (!isFlushScheduled && (entryBytes > 0 || outputs.hasUnsealedOutputs())) {
      isFlushScheduled = true;
      context.scheduleFlush(this);
    }
  }

  private boolean mustWait() {
    return !waitingInputs.isEmpty() || isBlocked();
  }

  private boolean isBlocked() {
    return leader.isTransferring()
        || outputs.getHeldBytes() > MAX_HELD_BYTES
        || context.getUnsyncedBytes() > MAX_UNSYNCED_BYTES;
  }

  private void deliver(Output output) {
    if (output.client() != null) {
      context.sendToClient(output.client(), (ServerMessage) output.message());
      return;
    }
    ReplicaMessage.Link link = (ReplicaMessage.Link) output.message();
    Integer targetNodeId = context.getServices().routes().getRoute(link.shard()).leader();
    if (targetNodeId != null) {
      context.sendToNode(targetNodeId, link);
    }
  }

  @SuppressWarnings("ReferenceEquality") // The log returns one instance per membership entry.
  private void announceRoute() {
    Membership committed = raft.getLog().getMembership(raft.getCommitIndex());
    if (route == null || route.membership() != committed) {
      int nodeId = context.getServices().directory().getOwnNodeId();
      route = new Route(shard, term, route == null ? 0 : route.version() + 1, nodeId, committed);
      context.publishRoute(route);
    }
  }

  private static long getHighestIndex(ShardMessage message) {
    if (message instanceof ClientMessage.Read read) {
      return read.highestIndex();
    }
    return message instanceof ClientMessage.Attach attach ? attach.highestIndex() : 0;
  }
}
