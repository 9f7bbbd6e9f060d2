package lockstep.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import lockstep.time.Timeouts;

/** Raft replicas whose messages, syncs, failure detector and clock a test script controls. */
final class RaftGroup {
  static final long FAILURE_NANOS = 250_000_000;

  record Envelope(int source, int target, RaftMessage message) {}

  final Set<Integer> suspectedNodes = new HashSet<>();
  final Set<Integer> stalledDisks = new HashSet<>();
  final List<Envelope> droppedMessages = new ArrayList<>();
  Predicate<Envelope> isDropped = envelope -> false;

  /** Decides each transfer; null makes it wait. */
  Function<TransferHost.Request, TransferHost.Plan> transferPlanner =
      request -> TransferHost.Plan.ENTRIES_ONLY;

  /** While true, a transfer may continue only once per tick. */
  boolean isTransferPaced;

  int loadedEntryCount;

  private final List<Runnable> pacedTransfers = new ArrayList<>();
  private final List<Host> hosts = new ArrayList<>();
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();
  private final Random random = new Random(1);
  private final LogPrefix origin;
  private long nowNanos;

  /** Starts {@code voterCount} voters; node {@code i} has replica id {@code i + 1}. */
  RaftGroup(int voterCount) {
    List<Member> members =
        IntStream.range(0, voterCount)
            .mapToObj(node -> new Member(node + 1L, node, 1, true))
            .toList();
    origin = new LogPrefix(0, 0, new Membership(members, voterCount + 1L));
    members.forEach(member -> addReplica());
    hosts.forEach(host -> host.replica.start());
  }

  void addReplica() {
    hosts.add(new Host(hosts.size()));
  }

  RaftReplica get(int node) {
    return hosts.get(node).replica;
  }

  List<Integer> getSnapshotSources(int node) {
    return hosts.get(node).snapshotSources;
  }

  List<Integer> getLeaders() {
    return IntStream.range(0, hosts.size())
        .filter(node -> get(node).getLeader() != null)
        .boxed()
        .toList();
  }

  long propose(int node, String payload) {
    long index = get(node).getLeader().propose(payload.getBytes(UTF_8));
    settle();
    return index;
  }

  List<String> getPayloads(int node) {
    RaftLog log = get(node).getLog();
    return LongStream.rangeClosed(log.getBaseIndex() + 1, log.getLastIndex())
        .mapToObj(index -> hosts.get(node).savedEntries.get(log.getPosition(index)))
        .filter(LogEntry::hasCommands)
        .map(entry -> new String(entry.payload(), UTF_8))
        .toList();
  }

  void isolate(int node) {
    isDropped = envelope -> envelope.source() == node || envelope.target() == node;
  }

  /** Isolates {@code node} and lets the failure detector of every other node report it. */
  void fail(int node) {
    isolate(node);
    suspectedNodes.add(node);
    hosts.forEach(host -> host.replica.handleNodeFailure(node));
    settle();
  }

  /** Replaces the connection of two nodes, which drops their messages that await a sync. */
  void reconnect(int first, int second) {
    hosts.get(first).heldMessages.clear();
    hosts.get(second).heldMessages.clear();
    get(first).handleNodeConnected(second);
    get(second).handleNodeConnected(first);
    settle();
  }

  void heal() {
    isDropped = envelope -> false;
    suspectedNodes.clear();
  }

  void deliver(Envelope envelope) {
    get(envelope.target())
        .handleMessage(
            new ReplicaAddress(envelope.source(), envelope.source() + 1L), envelope.message());
  }

  /** Delivers messages and completes syncs until nothing is left, without advancing the clock. */
  void settle() {
    do {
      while (!events.isEmpty()) {
        events.remove().run();
      }
      hosts.stream().filter(host -> !stalledDisks.contains(host.node)).forEach(Host::sync);
    } while (!events.isEmpty() || hosts.stream().anyMatch(Host::canSync));
  }

  void advance(int failureTimeoutCount) {
    for (int tick = 0; tick < 5 * failureTimeoutCount; tick++) {
      advanceOneTick();
    }
  }

  void advanceOneTick() {
    nowNanos += FAILURE_NANOS / 5;
    events.addAll(pacedTransfers);
    pacedTransfers.clear();
    for (Host host : hosts) {
      host.replica.handleTick();
      settle();
    }
  }

  private final class Host implements RaftHost, TransferHost {
    final int node;
    final RaftReplica replica;
    final Map<Long, LogEntry> savedEntries = new HashMap<>();
    final List<Integer> snapshotSources = new ArrayList<>();
    final List<Runnable> heldMessages = new ArrayList<>();
    long endPosition;
    long syncedPosition;

    Host(int node) {
      this.node = node;
      replica =
          new RaftReplica(
              new SavedState(node + 1L, 0, 0, 0, new RaftLog(origin)),
              this,
              Timeouts.DEFAULTS.withFailureTimeout(Duration.ofNanos(FAILURE_NANOS)));
    }

    boolean canSync() {
      return syncedPosition < endPosition && !stalledDisks.contains(node);
    }

    void sync() {
      syncedPosition = endPosition;
      heldMessages.forEach(Runnable::run);
      heldMessages.clear();
      replica.handleSynced(syncedPosition);
    }

    @Override
    public long nanoTime() {
      return nowNanos;
    }

    @Override
    public long nextRandom(long bound) {
      return random.nextLong(bound);
    }

    @Override
    public void send(ReplicaAddress target, RaftMessage message) {
      Envelope envelope = new Envelope(node, target.nodeId(), message);
      if (isDropped.test(envelope)) {
        droppedMessages.add(envelope);
      } else {
        events.add(() -> deliver(envelope));
      }
    }

    @Override
    public void sendAfterSync(ReplicaAddress target, RaftMessage message) {
      heldMessages.add(() -> send(target, message));
    }

    @Override
    public boolean wasBlockedSince(int nodeId, long startNanos) {
      return false;
    }

    @Override
    public boolean isNodeAlive(int nodeId) {
      return !suspectedNodes.contains(nodeId);
    }

    @Override
    public boolean isReadyToLead() {
      return true;
    }

    @Override
    public long saveVote(long term, long votedFor) {
      return endPosition++;
    }

    @Override
    public long saveEntry(long index, LogEntry entry, long commitIndex) {
      savedEntries.put(endPosition, entry);
      return endPosition++;
    }

    @Override
    public long saveReset(LogPrefix prefix) {
      return endPosition++;
    }

    @Override
    public void loadEntries(long[] positions, Consumer<List<LogEntry>> consumer) {
      loadedEntryCount += positions.length;
      events.add(
          () -> consumer.accept(Arrays.stream(positions).mapToObj(savedEntries::get).toList()));
    }

    @Override
    public TransferHost getTransferHost() {
      return this;
    }

    @Override
    public Plan planTransfer(Request request) {
      return transferPlanner.apply(request);
    }

    @Override
    public void finishTransfer(int nodeId) {}

    @Override
    public void paceTransfer(int nodeId, long bytes, Runnable onAllowed) {
      (isTransferPaced ? pacedTransfers : events).add(onAllowed);
    }

    @Override
    public void fetchSnapshot(int nodeId) {
      snapshotSources.add(nodeId);
    }

    @Override
    public void handleTruncation(long firstRemovedIndex) {}
  }
}
