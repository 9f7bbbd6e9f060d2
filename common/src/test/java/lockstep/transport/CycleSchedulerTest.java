package lockstep.transport;

import static lockstep.transport.CycleScheduler.MAX_CYCLE_NANOS;
import static lockstep.transport.CycleScheduler.MAX_TARGET_NANOS;
import static lockstep.transport.CycleScheduler.STALL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import lockstep.transport.CycleScheduler.Loop;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts at time 0, on two cores, at the end of the network turn of a longest cycle. */
class CycleSchedulerTest {
  private final Loop network = new Loop(/* isBlocking= */ false);
  private final CycleScheduler<Loop> scheduler = new CycleScheduler<>(network, 2, 0);

  @BeforeEach
  void startCycle() {
    network.expectedNanos = MAX_TARGET_NANOS;
    assertThat(scheduler.startTurn(0)).isSameAs(network);
    network.expectedNanos = 1;
  }

  @Test
  void oneThreadRunsALightCycleAndStartsTheNextAtOnce() {
    Loop shard = addLoop(MAX_TARGET_NANOS / 4, false);
    Loop wal = addLoop(MAX_TARGET_NANOS / 4, true);
    assertThat(scheduler.needsThread(0, 0)).isFalse();
    scheduler.finishTurn(network, 1);
    for (Loop loop : new Loop[] {wal, shard}) {
      assertThat(scheduler.startTurn(1)).isSameAs(loop);
      assertThat(scheduler.needsThread(1, 0)).isFalse();
      scheduler.finishTurn(loop, 1);
    }
    assertThat(scheduler.startTurn(1)).isSameAs(network);
    assertThat(scheduler.trySuspendNetwork()).isTrue();
  }

  @Test
  void addsAThreadForEachCycleOfWorkUpToTheCoreCount() {
    addLoop(MAX_TARGET_NANOS * 3 / 4, false);
    addLoop(MAX_TARGET_NANOS * 3 / 4, false);
    assertThat(scheduler.needsThread(0, 0)).isTrue();
    assertThat(scheduler.needsThread(0, 1)).isFalse();
    addLoop(MAX_TARGET_NANOS, false);
    assertThat(scheduler.needsThread(0, 1)).isFalse();
    addLoop(1, true);
    assertThat(scheduler.needsThread(0, 1)).isTrue();
  }

  @Test
  void freeThreadWaitsForARunningTurnUntilTheDeadline() {
    Loop shard = addLoop(MAX_TARGET_NANOS, false);
    assertThat(scheduler.trySuspendNetwork()).isFalse();
    scheduler.finishTurn(network, 0);
    assertThat(scheduler.startTurn(0)).isSameAs(shard);
    assertThat(scheduler.needsThread(MAX_CYCLE_NANOS, 0)).isTrue();
    assertThat(scheduler.needsThread(MAX_CYCLE_NANOS - 1, 0)).isFalse();
    assertThat(scheduler.startTurn(10)).isNull();
    assertThat(scheduler.getRemainingNanos(10)).isEqualTo(MAX_CYCLE_NANOS - 10);
    assertThat(scheduler.startTurn(MAX_CYCLE_NANOS)).isSameAs(network);
  }

  @Test
  void deadlineIsShortWhileTheNetworkLoopCostsLittle() {
    network.expectedNanos = 10;
    scheduler.finishTurn(network, 10);
    assertThat(scheduler.startTurn(0)).isSameAs(network);
    scheduler.finishTurn(network, 10);
    Loop shard = addLoop(MAX_TARGET_NANOS, false);
    assertThat(scheduler.startTurn(10)).isSameAs(shard);
    assertThat(scheduler.startTurn(CycleScheduler.MIN_CYCLE_NANOS + 19)).isNull();
    assertThat(scheduler.startTurn(CycleScheduler.MIN_CYCLE_NANOS + 20)).isSameAs(network);
  }

  @Test
  void shortDeadlineAddsNoThreadForLittleWork() {
    scheduler.finishTurn(network, 0);
    assertThat(scheduler.startTurn(0)).isSameAs(network);
    addLoop(CycleScheduler.MIN_TARGET_NANOS - 1, false);
    assertThat(scheduler.needsThread(0, 0)).isFalse();
    addLoop(2, false);
    assertThat(scheduler.needsThread(0, 0)).isTrue();
  }

  @Test
  void syncDelaysNoCycle() {
    Loop wal = addLoop(MAX_TARGET_NANOS, true);
    scheduler.finishTurn(network, 0);
    assertThat(scheduler.startTurn(0)).isSameAs(wal);
    assertThat(scheduler.needsThread(0, 0)).isTrue();
    assertThat(scheduler.startTurn(0)).isSameAs(network);
  }

  @Test
  void stalledTurnsKeepNoCoreAndDelayNoCycle() {
    addLoop(1, false);
    addLoop(1, false);
    scheduler.finishTurn(network, 0);
    scheduler.startTurn(0);
    scheduler.startTurn(0);
    assertThat(scheduler.needsThread(STALL_NANOS - 1, 0)).isFalse();
    assertThat(scheduler.startTurn(STALL_NANOS - 1)).isNull();
    assertThat(scheduler.needsThread(STALL_NANOS, 0)).isTrue();
    assertThat(scheduler.startTurn(STALL_NANOS)).isSameAs(network);
    scheduler.finishTurn(network, STALL_NANOS + 1);
    assertThat(scheduler.startTurn(STALL_NANOS + 1)).isSameAs(network);
  }

  private Loop addLoop(long expectedNanos, boolean isBlocking) {
    Loop loop = new Loop(isBlocking);
    loop.expectedNanos = expectedNanos;
    scheduler.addReadyLoop(loop);
    return loop;
  }
}
