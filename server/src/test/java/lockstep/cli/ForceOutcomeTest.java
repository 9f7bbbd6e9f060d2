package lockstep.cli;

import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminRequest;
import lockstep.admin.CopyRequest;
import lockstep.admin.NodeRelease;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.Survivor;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Lineage;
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
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "RUNNING, RUNNING",
    "RUNNING, DIVERGED",
    "DIVERGED, RUNNING",
    "DIVERGED, DIVERGED",
    "QUARANTINED, DIVERGED",
    "QUARANTINED, RUNNING",
    "QUARANTINED, QUARANTINED"
  })
  void operatorNamesOneOfTwoHistories(Survivor.Condition first, Survivor.Condition second)
      throws IOException {
    assertOperatorChooses(
        createSurvivor(0, first, SERVED_TERM), createSurvivor(1, second, DIVERGED_TERM));
  }

  @Test
  void operatorNamesOneOfTwoRecoveriesWithOneEpoch() throws IOException {
    assertOperatorChooses(
        createForcedSurvivor(0, 1, List.of()), createForcedSurvivor(1, 1, List.of()));
  }

  @Test
  void operatorNamesOneOfTwoUnrelatedRecoveriesWithDifferentEpochs() throws IOException {
    assertOperatorChooses(
        createForcedSurvivor(0, 2, List.of()), createForcedSurvivor(1, 1, List.of()));
  }

  @Test
  void operatorNamesOneOfTwoUnrelatedTermSkipsWithDifferentLinkEpochs() throws IOException {
    assertOperatorChooses(
        createSurvivor(0, Survivor.Condition.RUNNING, SERVED_TERM),
        createSurvivor(1, Survivor.Condition.RUNNING, Epochs.raiseLinkEpoch(1, 2)));
  }

  /** Format 3 records no lineage. */
  @Test
  void operatorNamesOneOfTwoRecoveriesOfAnEarlierRelease() throws IOException {
    assertOperatorChooses(
        createSurvivorOfGroup(0, 2, List.of()), createSurvivorOfGroup(1, 1, List.of()));
  }

  private static void assertOperatorChooses(Survivor... copies) throws IOException {
    planForce(copies).assertFailure(1, "shard 0 has different histories");
    for (Survivor copy : copies) {
      assertThat(
              runForce(
                      List.of("--dry-run", "--from-node", "7," + copy.nodeId()),
                      List.of(copies),
                      /* finalTerm= */ 1,
                      ReplicaRole.FOLLOWER)
                  .requireOutput())
          .contains(copy.formatDescription());
    }
  }

  @Test
  void soleDivergedReplicaMustBeNamed() throws IOException {
    assertOperatorChooses(createSurvivor(1, Survivor.Condition.DIVERGED, DIVERGED_TERM));
  }

  @Test
  void copyThatAnEarlierRecoveryDidNotChooseCannotBeNamed() throws IOException {
    Survivor ancestor = createForcedSurvivor(1, 1, List.of());
    List<Survivor> copies =
        List.of(createForcedSurvivor(0, 2, List.of(ancestor.lineage())), ancestor);
    assertThat(
            runForce(
                    List.of("--dry-run", "--from-node", "1"),
                    copies,
                    /* finalTerm= */ 1,
                    ReplicaRole.FOLLOWER)
                .requireOutput())
        .contains("the quarantine on node 0");
  }

  @Test
  void acceptsADivergedReplicaBesideARunningMajority() throws IOException {
    CommandOutcome outcome =
        planForce(
            createSurvivor(0, Survivor.Condition.RUNNING, SERVED_TERM),
            createSurvivor(1, Survivor.Condition.RUNNING, SERVED_TERM),
            createSurvivor(2, Survivor.Condition.DIVERGED, DIVERGED_TERM));
    assertThat(outcome.requireOutput()).contains("nothing to force");
  }

  private static Survivor createForcedSurvivor(int nodeId, int epoch, List<Lineage> parents) {
    return createSurvivorOfGroup(
        nodeId, epoch, Lineage.createLineageIds(/* groupId= */ 100 + nodeId, parents));
  }

  private static Survivor createSurvivorOfGroup(int nodeId, int epoch, List<Long> lineageIds) {
    long replicaId = Epochs.createFirstReplicaId(epoch, 1_800_000_000);
    Membership membership =
        Membership.createForced(new Member(replicaId, nodeId, 1, true), lineageIds);
    long term = Epochs.getBase(epoch) + 1;
    return new Survivor(
        0,
        nodeId,
        1,
        Survivor.Condition.QUARANTINED,
        0,
        term,
        5,
        membership,
        Lineage.of(membership, term));
  }

  /** Returns a copy whose history has only {@code term}. */
  private static Survivor createSurvivor(int nodeId, Survivor.Condition condition, long term) {
    return new Survivor(0, nodeId, 1, condition, term, term, 5, VOTERS, Lineage.of(VOTERS, term));
  }

  private static CommandOutcome planForce(Survivor... survivors) throws IOException {
    return runForce(
        List.of("--dry-run"), List.of(survivors), /* finalTerm= */ 1, ReplicaRole.FOLLOWER);
  }

  private static CommandOutcome runForce(ReplicaRole... roles) throws IOException {
    return runForce(/* finalTerm= */ 1, roles);
  }

  /**
   * The replica reports one of {@code roles} per status request, and then leads. Its term changes
   * from 1 to {@code finalTerm} with the last role.
   */
  private static CommandOutcome runForce(long finalTerm, ReplicaRole... roles) throws IOException {
    Survivor survivor =
        new Survivor(0, 0, 1, Survivor.Condition.RUNNING, 0, 1, 1, VOTERS, Lineage.of(VOTERS, 1));
    return runForce(List.of("--accept-data-loss"), List.of(survivor), finalTerm, roles);
  }

  private static CommandOutcome runForce(
      List<String> options, List<Survivor> survivors, long finalTerm, ReplicaRole... roles)
      throws IOException {
    Address address = FreeAddresses.reserveAddress();
    NettyEventLoop loop = new NettyEventLoop("scripted", 0, Throwable::printStackTrace);
    Closeable listener =
        new NettyNetwork()
            .listen(
                address, new ScriptedServer(address, loop, survivors, List.of(roles), finalTerm));
    try (listener) {
      return runCommand(
          Stream.concat(Stream.of("force", "--servers", address), options.stream()).toArray());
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
              List.of(new ClusterDescriptor.NodeDescriptor(0, address, "zone")),
              FormatVersion.SUPPORTED.newest());
    }

    private AdminReply createReply(AdminRequest request) {
      if (!(request instanceof AdminRequest.Recover recover)) {
        ReplicaRole role =
            statusCount < roles.size() ? roles.get(statusCount++) : ReplicaRole.LEADER;
        long term = statusCount < roles.size() ? 1 : finalTerm;
        var replica =
            new AdminReply.ReplicaStatus(0, role, term, 1, 1, 1, List.of(), List.of(), false, null);
        return new AdminReply.NodeStatus(
            0,
            1,
            "zone",
            new NodeRelease(
                FormatVersion.getRelease(),
                FormatVersion.SUPPORTED,
                FormatVersion.SUPPORTED.newest(),
                List.of()),
            descriptor,
            0,
            List.of(),
            List.of(replica),
            null);
      } else if (recover.step() instanceof RecoveryRequest.FindSurvivors) {
        return new AdminReply.Survivors(survivors, 0, List.of(), List.of());
      } else if (recover.step() instanceof RecoveryRequest.InspectCopy inspect
          && inspect.request() instanceof CopyRequest.FindDamage) {
        return new AdminReply.DamagedRanges(List.of());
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
