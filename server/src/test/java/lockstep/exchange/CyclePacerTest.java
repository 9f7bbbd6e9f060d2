package lockstep.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CyclePacerTest {
  private static final long MICROSECOND = 1_000;

  private long commitLatencyNanos = 100_000 * MICROSECOND;
  private final CyclePacer pacer = new CyclePacer(0, () -> commitLatencyNanos);
  private long nowNanos;
  private int messagesPerCycle = 1;

  /** Runs 50 ms in which every connection has a frame in each cycle. */
  private long runCycles(int clientCount, int peerCount) {
    List<CyclePacer.Mark> clients =
        Stream.generate(CyclePacer.Mark::new).limit(clientCount).toList();
    List<CyclePacer.Mark> peers = Stream.generate(CyclePacer.Mark::new).limit(peerCount).toList();
    long cycleNanos = 0;
    for (int count = 0; count < 250; count++) {
      clients.forEach(pacer::countClient);
      peers.forEach(pacer::countPeer);
      pacer.countMessages(messagesPerCycle);
      cycleNanos = pacer.startCycle(nowNanos);
      nowNanos += 200 * MICROSECOND;
    }
    return cycleNanos;
  }

  @Test
  void neverDelaysOneClientOfThreeServers() {
    assertThat(runCycles(1, 2)).isZero();
    assertThat(pacer.isServingOneCaller()).isTrue();
  }

  @Test
  void doesNotSpinForAClientWithManyRequestsInFlight() {
    messagesPerCycle = 50;
    assertThat(runCycles(1, 2)).isZero();
    assertThat(pacer.isServingOneCaller()).isFalse();
  }

  @Test
  void lengthensCyclesWithClientsUpToALimitThatGrowsWithPeers() {
    long fewClientsNanos = runCycles(8, 2);
    long manyClientsNanos = runCycles(100, 2);
    assertThat(fewClientsNanos).isPositive().isLessThan(manyClientsNanos);
    assertThat(runCycles(1000, 2)).isEqualTo(manyClientsNanos);
    assertThat(runCycles(1000, 29)).isGreaterThan(3 * manyClientsNanos);
    assertThat(pacer.isServingOneCaller()).isFalse();
  }

  @Test
  void stopsWaitingOnceOnlyTheCyclesDelayCommits() {
    long cycleNanos = runCycles(100, 2);
    assertThat(cycleNanos).isPositive();
    for (int count = 0; count < 10; count++) {
      commitLatencyNanos = 1000 * MICROSECOND + 3 * cycleNanos;
      cycleNanos = runCycles(100, 2);
    }
    assertThat(cycleNanos).isZero();
  }

  @Test
  void neitherWaitsNorSpinsAfterAnIdlePeriod() {
    runCycles(100, 2);
    nowNanos += 100_000 * MICROSECOND;
    pacer.startCycle(nowNanos);
    nowNanos += 100_000 * MICROSECOND;
    assertThat(pacer.startCycle(nowNanos)).isZero();
    assertThat(pacer.isServingOneCaller()).isFalse();
  }
}
