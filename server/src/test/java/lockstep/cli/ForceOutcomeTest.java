package lockstep.cli;

import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminRequest;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.Survivor;
import lockstep.cluster.ClusterDescriptor;
import lockstep.local.FreeAddresses;
import lockstep.protocol.HandshakeReply;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.shard.link.Epochs;
import lockstep.transport.Address;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.NettyEventLoop;
import lockstep.transport.NettyNetwork;
import lockstep.transport.Network;
import lockstep.wire.Codec;
import org.junit.jupiter.api.Test;

/** Runs {@code force} against a scripted server, which has one of the two voters of one shard. */
class ForceOutcomeTest {
  private static final long SERVED_TERM = Epochs.raiseLinkEpoch(1, 1);
  private static final long DIVERGED_TERM = Epochs.raiseLinkEpoch(1 << 22, 1);
  private static final Membership VOTERS =
      new Membership(List.of(new Member(0, 0, 1, true), new Member(1, 1, 1, true)), 2);

  @Test
  void failsIfTheShardStopsBeforeItsLeaderIsSeen() throws IOException {
    CommandOutcome outcome =
        runForce(ReplicaRole.FOLLOWER, ReplicaRole.CANDIDATE, ReplicaRole.OUTDATED);
    assertThat(outcome.errors()).contains("shards [0] stopped again");
    assertThat(outcome.exitCode()).isOne();
  }

  @Test
  void awaitsTheLeaderOfAShardThatHadStoppedBeforeThePlan() throws IOException {
    assertThat(runForce(ReplicaRole.OUTDATED, ReplicaRole.OUTDATED).requireOutput())
        .contains("forced 1 shards");
  }

  @Test
  void failsIfAStoppedShardStopsAgainInTheForcedEpoch() throws IOException {
    CommandOutcome outcome =
        runForce(Epochs.raiseLinkEpoch(1, 1), ReplicaRole.OUTDATED, ReplicaRole.OUTDATED);
    assertThat(outcome.errors()).contains("shards [0] stopped again");
    assertThat(outcome.exitCode()).isOne();
  }

  @Test
  void continuesFromTheRunningReplicaIfAnotherHistoryHasHigherTerms() throws IOException {
    assertThat(planBesideDivergedReplica(Epochs.raiseLinkEpoch(1, 1)))
        .contains("the replica on node 0");
  }

  @Test
  void continuesFromTheDivergedReplicaIfTheRunningOneIsAPrefixOfIt() throws IOException {
    assertThat(planBesideDivergedReplica(DIVERGED_TERM)).contains("the diverged replica on node 1");
    assertThat(planBesideDivergedReplica(1)).contains("the diverged replica on node 1");
  }

  @Test
  void refusesToChooseBetweenTwoHistoriesWithoutAMajority() throws IOException {
    long term = Epochs.raiseLinkEpoch(1, 1);
    Survivor unresolved =
        new Survivor(0, 0, 1, Survivor.Condition.UNRESOLVED, term, term, 5, VOTERS);
    Survivor other =
        new Survivor(0, 1, 1, Survivor.Condition.RUNNING, DIVERGED_TERM, DIVERGED_TERM, 9, VOTERS);
    CommandOutcome outcome =
        runForce("--dry-run", List.of(unresolved, other), /* finalTerm= */ 1, ReplicaRole.FOLLOWER);
    assertThat(outcome.errors()).contains("nodes 0 and 1 have different histories of shard 0");
    assertThat(outcome.exitCode()).isOne();

    outcome = runForce("--dry-run", List.of(unresolved), /* finalTerm= */ 1, ReplicaRole.FOLLOWER);
    assertThat(outcome.requireOutput()).contains("the diverged replica on node 0");
  }

  @Test
  void refusesToChooseBetweenRestartedReplicasThatHaveNotComparedTheirHistories()
      throws IOException {
    CommandOutcome outcome =
        planForce(
            createSurvivor(0, Survivor.Condition.RUNNING, SERVED_TERM),
            createSurvivor(1, Survivor.Condition.RUNNING, DIVERGED_TERM));
    assertThat(outcome.errors()).contains("nodes 0 and 1 have different histories of shard 0");
    assertThat(outcome.exitCode()).isOne();
  }

  @Test
  void acceptsAnUnresolvedReplicaBesideARunningMajority() throws IOException {
    CommandOutcome outcome =
        planForce(
            createSurvivor(0, Survivor.Condition.RUNNING, SERVED_TERM),
            createSurvivor(1, Survivor.Condition.RUNNING, SERVED_TERM),
            createSurvivor(2, Survivor.Condition.UNRESOLVED, DIVERGED_TERM));
    assertThat(outcome.requireOutput()).contains("nothing to force");
  }

  @Test
  void prefersAnUnresolvedReplicaToADivergedOneWithHigherTerms() throws IOException {
    CommandOutcome outcome =
        planForce(
            createSurvivor(0, Survivor.Condition.UNRESOLVED, SERVED_TERM),
            createSurvivor(1, Survivor.Condition.DIVERGED, DIVERGED_TERM));
    assertThat(outcome.requireOutput()).contains("replica on node 0");
  }

  @Test
  void refusesADivergedReplicaBesideTheQuarantineOfAnotherNode() throws IOException {
    Survivor quarantine =
        new Survivor(0, 0, 1, Survivor.Condition.QUARANTINED, 0, SERVED_TERM, 5, VOTERS);
    Survivor diverged = createSurvivor(1, Survivor.Condition.DIVERGED, DIVERGED_TERM);
    CommandOutcome outcome = planForce(quarantine, diverged);
    assertThat(outcome.errors()).contains("nodes 1 and 0 may have different histories of shard 0");
    assertThat(outcome.exitCode()).isOne();

    assertThat(planForce(diverged).requireOutput()).contains("the diverged replica on node 1");
    assertThat(planForce(quarantine).requireOutput()).contains("the quarantine on node 0");
  }

  /** Returns a copy whose history has only {@code term}. */
  private static Survivor createSurvivor(int nodeId, Survivor.Condition condition, long term) {
    return new Survivor(0, nodeId, 1, condition, term, term, 5, VOTERS);
  }

  private static CommandOutcome planForce(Survivor... survivors) throws IOException {
    return runForce("--dry-run", List.of(survivors), /* finalTerm= */ 1, ReplicaRole.FOLLOWER);
  }

  /** Each history has one term, which is its id unless no loss was accepted. */
  private static String planBesideDivergedReplica(long runningTerm) throws IOException {
    long historyId = Epochs.getLinkEpoch(runningTerm) == 0 ? 0 : runningTerm;
    List<Survivor> survivors =
        List.of(
            new Survivor(0, 0, 1, Survivor.Condition.RUNNING, historyId, runningTerm, 5, VOTERS),
            new Survivor(
                0, 1, 1, Survivor.Condition.DIVERGED, DIVERGED_TERM, DIVERGED_TERM, 9, VOTERS));
    return runForce("--dry-run", survivors, /* finalTerm= */ 1, ReplicaRole.FOLLOWER)
        .requireOutput();
  }

  private static CommandOutcome runForce(ReplicaRole... roles) throws IOException {
    return runForce(/* finalTerm= */ 1, roles);
  }

  /**
   * The replica reports one of {@code roles} per status request, and then leads. Its term changes
   * from 1 to {@code finalTerm} with the last role.
   */
  private static CommandOutcome runForce(long finalTerm, ReplicaRole... roles) throws IOException {
    Survivor survivor = new Survivor(0, 0, 1, Survivor.Condition.RUNNING, 0, 1, 1, VOTERS);
    return runForce("--accept-data-loss", List.of(survivor), finalTerm, roles);
  }

  private static CommandOutcome runForce(
      String option, List<Survivor> survivors, long finalTerm, ReplicaRole... roles)
      throws IOException {
    Address address = FreeAddresses.reserveAddress();
    NettyEventLoop loop =
        new NettyEventLoop("scripted", 0, /* isDaemon= */ true, Throwable::printStackTrace);
    Closeable listener =
        new NettyNetwork()
            .listen(
                address, new ScriptedServer(address, loop, survivors, List.of(roles), finalTerm));
    try (listener) {
      return runCommand("force", "--servers", address, option);
    } finally {
      loop.close();
    }
  }

  private static final class ScriptedServer implements Network.Acceptor {
    private final ClusterDescriptor descriptor;
    private final EventLoop loop;
    private final List<Survivor> survivors;
    private final List<ReplicaRole> roles;
    private final long finalTerm;
    private int statusCount;

    ScriptedServer(
        Address address,
        EventLoop loop,
        List<Survivor> survivors,
        List<ReplicaRole> roles,
        long finalTerm) {
      this.survivors = survivors;
      this.loop = loop;
      this.roles = roles;
      this.finalTerm = finalTerm;
      descriptor =
          new ClusterDescriptor(
              1,
              1,
              1,
              List.of(new ClusterDescriptor.Founder(0, 1, "zone")),
              List.of(new ClusterDescriptor.NodeDescriptor(0, address, "zone")));
    }

    private AdminReply createReply(AdminRequest request) {
      if (!(request instanceof AdminRequest.Recover recover)) {
        ReplicaRole role =
            statusCount < roles.size() ? roles.get(statusCount++) : ReplicaRole.LEADER;
        long term = statusCount < roles.size() ? 1 : finalTerm;
        var replica =
            new AdminReply.ReplicaStatus(0, role, term, 1, 1, 1, List.of(), List.of(), false, null);
        return new AdminReply.NodeStatus(
            0, 1, "zone", descriptor, 0, List.of(), List.of(replica), null);
      } else if (recover.step() instanceof RecoveryRequest.FindSurvivors) {
        return new AdminReply.Survivors(survivors, 0, List.of());
      }
      return new AdminReply.Done();
    }

    @Override
    public EventLoop selectLoop(int lane) {
      return loop;
    }

    @Override
    public ConnectionHandler createHandler(int lane, EventLoop selectedLoop) {
      return new ConnectionHandler() {
        private Connection connection;
        private boolean isAccepted;

        @Override
        public void handleOpen(Connection opened) {
          connection = opened;
        }

        @Override
        public void handleFrame(byte[] frame, int length) {
          byte[] reply;
          if (isAccepted) {
            AdminRequest request =
                Codec.of(AdminRequest.class).decode(Arrays.copyOf(frame, length));
            reply = Codec.of(AdminReply.class).encode(createReply(request));
          } else {
            isAccepted = true;
            connection.finishHandshake();
            reply = HandshakeReply.CODEC.encode(new HandshakeReply.Accepted(1, 0, 1));
          }
          connection.send(reply, reply.length);
        }

        @Override
        public void handleClose(String reason) {}
      };
    }
  }
}
