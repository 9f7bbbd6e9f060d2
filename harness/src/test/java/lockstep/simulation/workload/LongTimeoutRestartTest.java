package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.shard.ShardOptions;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedDisk;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart with a long failure timeout, while the third server is down. */
class LongTimeoutRestartTest {
  private static final long FAILURE_TIMEOUT = 5 * SECOND;

  private final ScriptedNodes nodes =
      new ScriptedNodes(
          3,
          3,
          1,
          Duration.ofHours(1),
          SimulatedCluster.DEFAULT_HEAP_BYTES,
          new ShardOptions(
              Timeouts.DEFAULTS.withFailureTimeout(Duration.ofNanos(FAILURE_TIMEOUT))));
  private final SimulatedServer restarted = nodes.getLeader(0);
  private final SimulatedServer holder = nodes.getPeers(restarted).get(0);
  private final SimulatedServer observer = nodes.getPeers(restarted).get(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 6, 7, 8, 9, 30})
  void serverRejoinsSoonAfterTheElectionTimeout(int hangTimeoutCount) {
    nodes.scheduler.runFor(FAILURE_TIMEOUT);
    holder.startOutage(true);
    restarted.getProcess().pause();
    nodes.scheduler.runFor(hangTimeoutCount * FAILURE_TIMEOUT);
    restarted.startOutage(false);
    nodes.scheduler.runFor(SECOND);
    restarted.endOutage();

    CompletableFuture<Long> write = nodes.connectClient().increment(0);
    nodes.scheduler.runFor(11 * FAILURE_TIMEOUT);
    assertThat(write).isCompletedWithValue(1L);
  }

  @Test
  void rollbackOfAShortBootThatThePeerMissedWaits() {
    nodes.scheduler.runFor(FAILURE_TIMEOUT);
    restarted.startOutage(false);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    nodes.scheduler.runFor(FAILURE_TIMEOUT);
    Runnable reconnect = nodes.separate(observer.getHost(), List.of(restarted, holder));
    restarted.endOutage();
    nodes.scheduler.runFor(5 * FAILURE_TIMEOUT);
    nodes.writeIncrements(0, 1);
    holder.startOutage(true);
    restarted.startOutage(true);
    restarted.getDisk().restoreImage(image, /* isInPlace= */ true);
    reconnect.run();
    restarted.endOutage();

    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    nodes.scheduler.runFor(20 * FAILURE_TIMEOUT);
    assertThat(read).isNotDone();
    holder.endOutage();
    assertThat(nodes.awaitResult(read)).isEqualTo(1);
  }
}
