package lockstep.simulation.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.evaluation.StalledCalls.CallDigest;
import lockstep.evaluation.StalledCalls.Stall;
import lockstep.protocol.Call;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls that outlast the election timeout, as they do on servers that are short of CPU. */
class LongCallTest {
  private static final long SAMPLE_PERIOD_NANOS = Duration.ofMillis(5).toNanos();

  private final ScriptedNodes nodes = new ScriptedNodes(3, 1);
  private final ScriptedNodes.Client client = nodes.connectClient();
  private SimulatedServer leader;
  private long term;

  @BeforeEach
  void findLeader() {
    nodes.awaitResult(client.increment(0));
    nodes.awaitHealthy();
    leader = nodes.getLeader(0);
    term = nodes.getReplicaStatus(leader, 0).term();
  }

  /** Blocks the shard loops of {@code servers}, and reports that as the sandbox does. */
  private void runLongCalls(List<SimulatedServer> servers, Duration duration) {
    for (SimulatedServer server : servers) {
      server.executeOnShardLoops(
          () -> requireNonNull(server.getProcess()).useCpu(duration.toNanos()));
    }
    for (long nanos = 0; nanos < duration.toNanos(); nanos += SAMPLE_PERIOD_NANOS) {
      servers.forEach(server -> server.getStalledCalls().reportLongRun());
      nodes.scheduler.runFor(SAMPLE_PERIOD_NANOS);
    }
  }

  private long getTermAfterWrite() {
    assertThat(nodes.awaitResult(client.increment(0))).isEqualTo(2);
    nodes.awaitHealthy();
    return nodes.getReplicaStatus(nodes.getLeader(0), 0).term();
  }

  @Test
  void longCallOnTheLeaderCausesNoElection() {
    runLongCalls(List.of(leader), Duration.ofSeconds(6));
    assertThat(getTermAfterWrite()).isEqualTo(term);
  }

  @Test
  void longCallsOnTheFollowersCauseNoElection() {
    runLongCalls(nodes.getPeers(leader), Duration.ofSeconds(6));
    assertThat(getTermAfterWrite()).isEqualTo(term);
  }

  @Test
  void longCallsOnAllServersCauseNoElection() {
    runLongCalls(nodes.cluster.getServers(), Duration.ofSeconds(6));
    assertThat(getTermAfterWrite()).isEqualTo(term);
  }

  @Test
  void leaderThatCannotAbortItsCallIsReplaced() {
    leader
        .getStalledCalls()
        .reportStall(this, new Stall(CallDigest.compute(new Call(null, new byte[0])), 300));
    runLongCalls(List.of(leader), Duration.ofSeconds(3));
    assertThat(getTermAfterWrite()).isGreaterThan(term);
  }

  @Test
  void callThatEndsAServerStaysRefusedAfterItsRestart() {
    Call call = new Call(null, new byte[0]);
    leader.getStalledCalls().reportStall(this, new Stall(CallDigest.compute(call), 19_000));
    nodes.scheduler.runFor(Duration.ofSeconds(1).toNanos());
    leader.startOutage(/* isPowerLoss= */ false);
    nodes.scheduler.runFor(Duration.ofSeconds(1).toNanos());
    leader.endOutage();
    nodes.scheduler.runFor(Duration.ofMinutes(2).toNanos());

    assertThat(nodes.cluster.getServers())
        .allMatch(server -> server.getStalledCalls().isRefused(call));
  }

  @Test
  void leaderThatGetsAlmostNoCpuIsReplaced() {
    runLongCalls(List.of(leader), Duration.ofSeconds(20));
    assertThat(getTermAfterWrite()).isGreaterThan(term);
  }
}
