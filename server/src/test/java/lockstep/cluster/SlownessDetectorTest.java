package lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.Test;

class SlownessDetectorTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long TICK_MILLIS = 25;

  private final List<SlownessDetector> detectors =
      Stream.generate(
              () ->
                  new SlownessDetector(
                      Timeouts.DEFAULTS.withFailureTimeout(Duration.ofMillis(250)), 0))
          .limit(5)
          .toList();
  private long nowNanos;
  private int slowTickCount;
  private boolean hasBacklog;

  /** Runs all nodes for {@code millis}. {@code delayMillis} maps a node to its delay. */
  private void runNodes(long millis, IntToLongFunction delayMillis) {
    for (long tick = 0; tick < millis / TICK_MILLIS; tick++) {
      nowNanos += TICK_MILLIS * MILLISECOND;
      List<NodeLoad> reports =
          detectors.stream()
              .map(
                  node ->
                      new NodeLoad(
                          0,
                          node.getPeakDelayNanos(),
                          node.isSlow(),
                          1,
                          List.of(),
                          List.of(),
                          NodeCapacity.UNKNOWN))
              .toList();
      for (int index = 0; index < detectors.size(); index++) {
        List<NodeLoad> peers = new ArrayList<>(reports);
        peers.remove(index);
        detectors
            .get(index)
            .update(delayMillis.applyAsLong(index) * MILLISECOND, hasBacklog, peers, nowNanos);
        slowTickCount += detectors.get(index).isSlow() ? 1 : 0;
      }
    }
  }

  /** Delays node 0 briefly, and returns the seconds for which it then stays slow. */
  private int measureSlowSeconds() {
    runNodes(250, node -> node == 0 ? 50 : 0);
    int seconds = 0;
    for (; detectors.get(0).isSlow(); seconds++) {
      runNodes(1000, node -> 0);
    }
    return seconds;
  }

  @Test
  void ignoresASmallDelay() {
    runNodes(1000, node -> node == 0 ? 20 : 0);
    assertThat(slowTickCount).isZero();
  }

  @Test
  void actsOnASevereDelayAtOnce() {
    runNodes(125, node -> node == 0 ? 80 : 0);
    assertThat(detectors.get(0).isSlow()).isTrue();
  }

  @Test
  void actsOnAMildDelayOnlyIfItLasts() {
    runNodes(1000, node -> node == 0 ? 30 : 0);
    assertThat(slowTickCount).isZero();
    runNodes(500, node -> node == 0 ? 30 : 0);
    assertThat(detectors.get(0).isSlow()).isTrue();
  }

  @Test
  void actsOnAMildDelaySoonerWithABacklog() {
    hasBacklog = true;
    runNodes(1000, node -> node == 0 ? 20 : 0);
    assertThat(slowTickCount).isZero();
    runNodes(400, node -> node == 0 ? 30 : 0);
    assertThat(detectors.get(0).isSlow()).isTrue();
  }

  @Test
  void ignoresADelayThatReachesMostNodesAtOnce() {
    runNodes(1000, node -> node == 0 ? 0 : 60);
    assertThat(slowTickCount).isZero();
  }

  @Test
  void ignoresNoiseThatReachesTheNodesInTurn() {
    runNodes(1000, node -> 20);
    for (int turn = 0; turn < 50; turn++) {
      int delayedNode = turn % detectors.size();
      runNodes(1000, node -> node == delayedNode ? 50 : 0);
    }
    assertThat(slowTickCount).isZero();
  }

  @Test
  void marksOnlyAMinorityAsSlow() {
    runNodes(250, node -> node < 2 ? 50 : 0);
    runNodes(1000, node -> node == 2 ? 500 : 0);
    assertThat(detectors)
        .map(SlownessDetector::isSlow)
        .containsExactly(true, true, false, false, false);
  }

  @Test
  void staysSlowLongerAfterEachRelapse() {
    assertThat(List.of(measureSlowSeconds(), measureSlowSeconds(), measureSlowSeconds()))
        .containsExactly(5, 10, 20);
    runNodes(100_000, node -> 0);
    assertThat(measureSlowSeconds()).isEqualTo(5);
  }
}
