package lockstep.replica.state;

import static lockstep.replica.context.InlineContexts.createProxy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.memory.MemoryPool;
import lockstep.raft.LogEntry;
import lockstep.raft.LogPrefix;
import lockstep.raft.Membership;
import lockstep.raft.RaftLog;
import lockstep.replica.context.InlineContexts;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.wal.WalRecord;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachine;
import lockstep.shard.StateMachineFactory;
import lockstep.shard.topic.TopicUsage;
import lockstep.storage.WriteAheadLog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaStateTest {
  private static final long CUT_BYTES = 1 << 20;
  private static final LogEntry ENTRY = new LogEntry(1, null, new byte[1 << 20]);

  private final List<Runnable> serialSteps = new ArrayList<>();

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
          } else if (method.getName().equals("limitCuts")) {
            ((MemoryAccount) arguments[0]).setBytes(CUT_BYTES);
          }
          return new ShardStatistics(
              0, stateBytes[0], 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, TopicUsage.NONE);
        });
  }

  private ReplicaContext createContext(long peakBytes) {
    StateMachineFactory factory =
        createProxy(
            StateMachineFactory.class, (proxy, method, arguments) -> createMachine(peakBytes));
    WriteAheadLog wal =
        createProxy(
            WriteAheadLog.class,
            (proxy, method, arguments) ->
                WalRecord.CODEC.encode(new WalRecord.Entry(0, 1, 0, ENTRY)));
    return InlineContexts.createContext(factory, wal, null, null, serialSteps::add);
  }

  @ParameterizedTest
  @CsvSource({"1000000, 1", "80000000, 2"})
  void replayThatOutgrowsTheSharedMemoryIsRepeatedAlone(long peakBytes, int serialStepCount) {
    RaftLog log = new RaftLog(new LogPrefix(0, 0, new Membership(List.of(), 0)));
    log.append(ENTRY, 0);
    log.append(ENTRY, 1);
    log.markSynced(Long.MAX_VALUE);
    log.evict(1);
    ReplicaState state = new ReplicaState(0, log, createContext(peakBytes), () -> {});

    state.reloadThrough(0, 2);
    for (int step = 0; step < serialStepCount; step++) {
      assertThat(state.isLoaded()).isFalse();
      serialSteps.remove(0).run();
    }
    assertThat(serialSteps).isEmpty();
    assertThat(state.isLoaded()).isTrue();
    assertThat(state.getAppliedIndex()).isEqualTo(2);
    assertThat(state.takeLoadPeakHeapBytes()).isEqualTo(peakBytes);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void cutsOfAFollowerCountUntilItLeadsOrIsDiscarded(boolean leads) {
    RaftLog log = new RaftLog(new LogPrefix(0, 0, new Membership(List.of(), 0)));
    ReplicaContext context = createContext(0);
    MemoryPool pool = context.getServices().memory().getPool(MemoryBudget.Use.FOLLOWER_SNAPSHOTS);
    ReplicaState state = new ReplicaState(0, log, context, () -> {});
    state.reload(0);
    serialSteps.forEach(Runnable::run);
    log.append(ENTRY, 0);
    state.applyThrough(1, Long.MAX_VALUE);
    assertThat(pool.getUsedBytes()).isEqualTo(CUT_BYTES);

    if (leads) {
      state.markApplied(2);
    } else {
      state.discard();
    }
    assertThat(pool.getUsedBytes()).isZero();
  }
}
