package lockstep.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import lockstep.cluster.ClusterDescriptor;
import lockstep.environment.NodeEnvironment;
import lockstep.environment.NodeLifecycle;
import lockstep.environment.NodeOptions;
import lockstep.memory.MemoryBudget;
import lockstep.peer.PeerDirectory;
import lockstep.peer.PeerHello;
import lockstep.raft.LogEntry;
import lockstep.raft.LogPrefix;
import lockstep.raft.Membership;
import lockstep.raft.RaftLog;
import lockstep.replica.context.NodeServices;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.wal.WalRecord;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachine;
import lockstep.shard.StateMachineFactory;
import lockstep.shard.topic.TopicUsage;
import lockstep.storage.SegmentStore;
import lockstep.storage.WriteAheadLog;
import lockstep.time.Timeouts;
import lockstep.transport.EventLoop;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaStateTest {
  private static final LogEntry ENTRY = new LogEntry(1, null, new byte[1 << 20]);

  private final List<Runnable> largeLoads = new ArrayList<>();

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Returns a machine that takes {@code peakBytes} after its first entry, and then nothing. */
  private static StateMachine createMachine(long peakBytes) {
    long[] stateBytes = {0};
    return createProxy(
        StateMachine.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("applyEntry")) {
            stateBytes[0] = arguments[0].equals(1L) ? peakBytes : 0;
          } else if (method.getName().equals("takeSealedBlocks")) {
            return List.of();
          }
          return new ShardStatistics(
              0, stateBytes[0], 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, TopicUsage.NONE);
        });
  }

  private ReplicaContext createContext(long peakBytes) {
    ClusterDescriptor descriptor =
        new ClusterDescriptor(
            1,
            1,
            1,
            List.of(new ClusterDescriptor.Founder(0, 1, "")),
            List.of(),
            FormatVersion.SUPPORTED.newest());
    NodeOptions options =
        new NodeOptions(
            "test",
            0,
            "",
            null,
            Timeouts.DEFAULTS,
            null,
            0,
            0,
            0,
            0,
            null,
            FormatVersion.SUPPORTED);
    StateMachineFactory factory =
        createProxy(
            StateMachineFactory.class, (proxy, method, arguments) -> createMachine(peakBytes));
    MemoryBudget memory = new MemoryBudget(1L << 30, 100_000_000);
    NodeEnvironment environment =
        new NodeEnvironment(
            null,
            null,
            null,
            1,
            null,
            Runnable::run,
            null,
            null,
            null,
            null,
            null,
            memory,
            new Random(0),
            factory,
            null,
            null);
    PeerDirectory directory =
        new PeerDirectory("test", descriptor.version(), new PeerHello.Boot(0, 1, 1, 1), descriptor);
    WriteAheadLog wal =
        createProxy(
            WriteAheadLog.class,
            (proxy, method, arguments) ->
                WalRecord.CODEC.encode(new WalRecord.Entry(0, 1, 0, ENTRY)));
    NodeServices services =
        new NodeServices(
            options,
            environment,
            new NodeLifecycle(null, null),
            directory,
            null,
            null,
            null,
            null,
            null,
            wal,
            null,
            new SegmentStore(null, 1),
            null,
            null,
            null,
            largeLoads::add,
            Map.of());
    EventLoop inlineLoop =
        createProxy(
            EventLoop.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("execute")) {
                ((Runnable) arguments[0]).run();
              }
              return 0L;
            });
    return new ReplicaContext(inlineLoop, services, null, null);
  }

  @ParameterizedTest
  @CsvSource({"1000000, 0", "80000000, 1"})
  void replayThatPassesThroughALargeStateWaitsForOtherLargeLoads(long peakBytes, int queuedCount) {
    RaftLog log = new RaftLog(new LogPrefix(0, 0, new Membership(List.of(), 0)));
    log.append(ENTRY, 0);
    log.append(ENTRY, 1);
    log.markSynced(Long.MAX_VALUE);
    log.evict(1);
    ReplicaState state = new ReplicaState(0, log, createContext(peakBytes), () -> {});

    state.reloadThrough(0, 2);
    assertThat(largeLoads).hasSize(queuedCount);
    largeLoads.forEach(Runnable::run);
    assertThat(state.isLoaded()).isTrue();
    assertThat(state.getAppliedIndex()).isEqualTo(2);
    assertThat(state.takeLoadPeakHeapBytes()).isEqualTo(peakBytes);
  }
}
