package lockstep.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import lockstep.cluster.ClusterDescriptor;
import lockstep.memory.MemoryBudget;
import lockstep.peer.PeerDirectory;
import lockstep.peer.PeerHello;
import lockstep.raft.LogEntry;
import lockstep.raft.LogPrefix;
import lockstep.raft.Membership;
import lockstep.raft.RaftLog;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachine;
import lockstep.shard.StateMachineFactory;
import lockstep.storage.WriteAheadLog;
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
          }
          return new ShardStatistics(0, stateBytes[0], 0, 0, 0, 0, 0, 0, 0, 0, 0);
        });
  }

  @SuppressWarnings("unchecked")
  private ReplicaContext createContext(long peakBytes) {
    ClusterDescriptor descriptor =
        new ClusterDescriptor(1, 1, 1, List.of(new ClusterDescriptor.Founder(0, 1, "")), List.of());
    NodeServices services =
        new NodeServices(
            new PeerDirectory("test", new PeerHello.Boot(0, 1, 1, 1), descriptor),
            null,
            null,
            createProxy(
                WriteAheadLog.class,
                (proxy, method, arguments) ->
                    WalRecord.CODEC.encode(new WalRecord.Entry(0, 1, 0, ENTRY))),
            null,
            null,
            createProxy(
                StateMachineFactory.class, (proxy, method, arguments) -> createMachine(peakBytes)),
            null,
            0,
            new MemoryBudget(1L << 30, 100_000_000),
            largeLoads::add,
            Map.of());
    return createProxy(
        ReplicaContext.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("runInBackground")) {
            ((Executor) arguments[0])
                .execute(
                    new FutureTask<>(
                        () -> {
                          ((Consumer<Object>) arguments[2])
                              .accept(((ReplicaContext.IoTask<?>) arguments[1]).run());
                          return null;
                        }));
          }
          return method.getName().equals("getServices") ? services : (Executor) Runnable::run;
        });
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
