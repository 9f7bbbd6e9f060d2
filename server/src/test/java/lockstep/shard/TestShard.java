package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import lockstep.memory.MemoryBudget;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.Epochs;
import lockstep.shard.routing.KeyTable;
import lockstep.storage.TopicBlock;

/** A leader and one follower. Outputs are held until {@link #commit}, as on a node. */
final class TestShard implements LeaderContext {
  /** A new budget takes effect in the next term. */
  MemoryBudget memory = new MemoryBudget(8L << 30, 3L << 30);

  private final ShardFixture fixture;
  private final int index;
  final TestTopicFiles topicFiles;
  private final List<Runnable> heldOutputs = new ArrayList<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  private record ScheduledTask(long dueNanos, Runnable action) {}

  private final List<ScheduledTask> scheduledTasks = new ArrayList<>();
  private StateMachine leaderState;
  StateMachine follower;
  ShardLeader leader;
  long lastIndex;
  long logBytes;
  int maxEntryBytes;
  long inputWaitNanos;
  long term;

  /** Limits the commit index that the leader sees, while it still gets inputs. */
  long maxCommitIndex = Long.MAX_VALUE;

  long maxFullyReplicatedIndex = Long.MAX_VALUE;

  /** Whether the shard has no majority: it gets no input and commits nothing. */
  boolean isDown;

  boolean isEveryCallSlow;
  long busyNanos;

  /** Each shard has a server of its own. */
  final KeyTable keyTable;

  /** The test runs these. */
  final ArrayDeque<Runnable> slowCalls = new ArrayDeque<>();

  private final ArrayDeque<Runnable> pausedInputs = new ArrayDeque<>();

  /** Ends the pause of a cut at {@link #pauseDeadlineNanos}; null without a pause. */
  private CutMessage.Resume pauseTimeout;

  private long pauseDeadlineNanos;

  TestShard(ShardFixture fixture, int index) {
    this.fixture = fixture;
    this.index = index;
    topicFiles = new TestTopicFiles(fixture, this::takeSealedBlocks);
    keyTable = new KeyTable(fixture::broadcastReport);
    follower = fixture.factory.createEmpty(index, fixture.shardCount);
    failOver();
  }

  /** Replaces the leader by the follower. The open entry and the held outputs are lost. */
  void failOver() {
    if (leader != null) {
      leader.stop();
    }
    heldOutputs.clear();
    tasks.clear();
    scheduledTasks.clear();
    pausedInputs.clear();
    pauseTimeout = null;
    term++;
    leaderState = follower;
    follower = restoreCopy(leaderState);
    leader = leaderState.startLeading(this);
  }

  /** Returns the committed state, as a replica that is cut off now would keep it. */
  StateMachine copyCommittedState() {
    return restoreCopy(follower);
  }

  /** Makes {@code survivor}, in {@code epoch}, the state that the next leader starts from. */
  void forceState(StateMachine survivor, int epoch) {
    survivor.startEpoch(epoch);
    term = Epochs.getBase(epoch);
    replaceState(survivor);
  }

  /** Makes {@code state} the one that the next leader starts from. */
  void replaceState(StateMachine state) {
    follower = restoreCopy(state);
  }

  /** Runs {@code input} unless a cut has paused the leader, and otherwise after the pause. */
  void runInput(Runnable input) {
    if (pauseTimeout == null) {
      input.run();
    } else {
      pausedInputs.add(input);
    }
  }

  void handleLinkMessage(int source, LinkMessage message) {
    if (pauseTimeout != null
        && message instanceof LinkMessage.Cut cut
        && cut.message() instanceof CutMessage.Resume resume
        && resume.pauseId() == pauseTimeout.pauseId()) {
      pauseTimeout = null;
      leader.handleLinkMessage(source, message);
      while (pauseTimeout == null && !pausedInputs.isEmpty()) {
        pausedInputs.remove().run();
      }
    } else {
      runInput(() -> leader.handleLinkMessage(source, message));
    }
  }

  void handleTick() {
    if (pauseTimeout != null && fixture.nowNanos >= pauseDeadlineNanos) {
      handleLinkMessage(0, new LinkMessage.Cut(pauseTimeout));
    }
    releaseDueTasks();
    runInput(leader::handleTick);
  }

  @Override
  public void pauseInputs(long pauseId, long timeoutNanos) {
    pauseTimeout = new CutMessage.Resume(pauseId, null);
    pauseDeadlineNanos = fixture.nowNanos + timeoutNanos;
  }

  /** Commits the open entry without releasing the outputs. */
  void replicate() {
    if (leader.getEntryBytes() > 0) {
      byte[] entry = leader.takeEntry();
      logBytes += entry.length;
      maxEntryBytes = Math.max(maxEntryBytes, entry.length);
      if (LogFixture.IS_RECORDING) {
        LogFixture.recordEntry(index, fixture.shardCount, follower, entry);
      }
      follower.applyEntry(++lastIndex, entry);
      topicFiles.storeBlocks();
    }
  }

  /** Runs tasks, commits and releases the outputs. Returns whether there was anything to do. */
  boolean commit() {
    if (isDown || (tasks.isEmpty() && heldOutputs.isEmpty() && leader.getEntryBytes() == 0)) {
      return false;
    }
    for (int count = tasks.size(); count > 0; count--) {
      runInput(tasks.removeFirst());
    }
    replicate();
    List<Runnable> outputs = List.copyOf(heldOutputs);
    heldOutputs.clear();
    outputs.forEach(Runnable::run);
    return true;
  }

  /**
   * Checks that the leader, the follower and a restored copy are equal, and continues on the copy.
   */
  void checkReplicas() {
    replicate();
    byte[] expected = writeSnapshot(leaderState);
    StateMachine restored = restoreCopy(leaderState);
    for (StateMachine replica : List.of(follower, restored)) {
      assertThat(Arrays.mismatch(writeSnapshot(replica), expected))
          .as("first different snapshot byte of shard %d", index)
          .isEqualTo(-1);
      assertThat(replica.getStatistics()).isEqualTo(leaderState.getStatistics());
    }
    follower = restored;
  }

  private List<TopicBlock> takeSealedBlocks() {
    return leaderState.takeSealedBlocks();
  }

  ShardStatistics getStatistics() {
    return leaderState.getStatistics();
  }

  private StateMachine restoreCopy(StateMachine source) {
    try {
      return fixture.factory.restore(
          index, fixture.shardCount, new ByteArrayInputStream(writeSnapshot(source)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static byte[] writeSnapshot(StateMachine source) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      source.captureSnapshot().writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  @Override
  public long nanoTime() {
    return fixture.nowNanos;
  }

  @Override
  public void closeEntry() {
    replicate();
  }

  @Override
  public long getInputWaitNanos() {
    return inputWaitNanos;
  }

  @Override
  public long getOpenEntryIndex() {
    return lastIndex + 1;
  }

  @Override
  public long getCommitLatencyNanos() {
    return 1_000_000;
  }

  @Override
  public long getCommitIndex() {
    return Math.min(lastIndex, maxCommitIndex);
  }

  @Override
  public long getFullyReplicatedIndex() {
    return Math.min(getCommitIndex(), maxFullyReplicatedIndex);
  }

  @Override
  public CommitReceipt createReceipt(long index) {
    return new CommitReceipt(getTerm(), index, 0);
  }

  @Override
  public ReceiptStatus checkReceipt(CommitReceipt receipt) {
    return receipt.index() <= lastIndex ? ReceiptStatus.PRESENT : ReceiptStatus.FORGED;
  }

  @Override
  public long getLastIndex() {
    return lastIndex;
  }

  @Override
  public void sendToClient(ClientEndpoint client, ServerMessage message) {
    heldOutputs.add(() -> ((TestClient.Connection) client).receive(message));
  }

  @Override
  public void sendToShard(int shard, LinkMessage message) {
    assertThat(shard).isNotEqualTo(index);
    heldOutputs.add(() -> fixture.sendMessage(index, shard, message));
  }

  @Override
  public int getClusterVersion() {
    return fixture.clusterVersion;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public void sendToClientImmediately(ClientEndpoint client, ServerMessage message) {
    ((TestClient.Connection) client).receive(message);
  }

  @Override
  public void sendToShardImmediately(int shard, LinkMessage message) {
    assertThat(shard).isNotEqualTo(index);
    fixture.sendMessage(index, shard, message);
  }

  @Override
  public boolean isShardReachable(int shard) {
    return !fixture.shards.get(shard).isDown;
  }

  @Override
  public void execute(Runnable task) {
    tasks.addLast(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    scheduledTasks.add(new ScheduledTask(fixture.nowNanos + delayNanos, task));
  }

  /** Queues the scheduled tasks whose time has come. */
  void releaseDueTasks() {
    scheduledTasks.removeIf(
        task -> task.dueNanos() <= fixture.nowNanos && tasks.add(task.action()));
  }

  @Override
  public void executeForClient(ClientEndpoint client, Runnable task) {
    tasks.addLast(() -> client.execute(task));
  }

  @Override
  public boolean isInputSlow() {
    return isEveryCallSlow;
  }

  @Override
  public void executeSlowCall(Runnable task) {
    slowCalls.addLast(task);
  }

  @Override
  public KeyTable getKeyTable() {
    return keyTable;
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  @Override
  public MemoryBudget getMemory() {
    return memory;
  }

  @Override
  public boolean isLogThrottled() {
    return false;
  }

  @Override
  public Map<Integer, ResourcePressure> getResourcePressures() {
    return fixture.pressures;
  }

  @Override
  public boolean isInputOverdue() {
    return false;
  }

  @Override
  public TopicContext getTopicContext() {
    return topicFiles;
  }
}
