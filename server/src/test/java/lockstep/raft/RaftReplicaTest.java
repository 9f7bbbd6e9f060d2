package lockstep.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.raft.RaftGroup.Envelope;
import lockstep.raft.RaftMessage.Append;
import lockstep.raft.RaftMessage.AppendAccepted;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftReplicaTest {
  private static RaftGroup startGroup(int voterCount) {
    RaftGroup group = new RaftGroup(voterCount);
    group.advance(2);
    assertThat(group.getLeaders()).containsExactly(0);
    return group;
  }

  private static void startTransfer(RaftGroup group, int target) {
    group.get(0).getLeader().startTransfer(group.get(0).getMembership().findMemberOnNode(target));
  }

  @Test
  void electsTheNextVoterWithoutWaitingForATimer() {
    RaftGroup group = startGroup(3);
    group.fail(0);
    assertThat(group.get(1).getLeader()).isNotNull();
    assertThat(group.get(1).getTerm()).isEqualTo(2);
  }

  @Test
  void electsTheNextVoterAfterRelayingTheEntriesThatItLacks() {
    RaftGroup group = startGroup(3);
    group.isolate(1);
    group.propose(0, "a");
    group.propose(0, "b");
    group.fail(0);
    assertThat(group.get(1).getLeader()).isNotNull();
    assertThat(group.get(1).getTerm()).isEqualTo(2);
    assertThat(group.getPayloads(1)).containsExactly("a", "b");
  }

  /** The control loop reports a failure while the leader's last messages are still queued. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void lateEntryOfAFailedLeaderDoesNotDelayTheElection(int recipientCount) {
    RaftGroup group = startGroup(3);
    group.isolate(0);
    group.propose(0, "a");
    List<Envelope> lateMessages = List.copyOf(group.droppedMessages);
    group.suspectedNodes.add(0);
    group.get(1).handleNodeFailure(0);
    group.get(2).handleNodeFailure(0);
    lateMessages.stream()
        .filter(envelope -> envelope.target() <= recipientCount)
        .forEach(group::deliver);
    group.settle();
    assertThat(group.get(1).getLeader()).isNotNull();
    assertThat(group.get(1).getTerm()).isEqualTo(2);
  }

  @Test
  void electsAVoterWithAMuchLongerLogWithoutWaitingForATimer() {
    RaftGroup group = startGroup(3);
    group.isolate(1);
    String payload = "a".repeat(2 << 20);
    group.propose(0, payload);
    group.fail(0);
    assertThat(group.get(2).getLeader()).isNotNull();
    assertThat(group.getPayloads(1)).containsExactly(payload);
  }

  @Test
  void electsTheVoterWithTheLongerLogIfTheRelayedEntriesAreLost() {
    RaftGroup group = startGroup(3);
    group.isolate(1);
    group.propose(0, "a");
    group.isDropped =
        envelope ->
            envelope.source() == 0
                || envelope.target() == 0
                || envelope.message() instanceof RaftMessage.LogSuffix;
    group.suspectedNodes.add(0);
    group.get(1).handleNodeFailure(0);
    group.get(2).handleNodeFailure(0);
    group.advance(2);
    assertThat(group.get(2).getLeader()).isNotNull();
    assertThat(group.getPayloads(1)).containsExactly("a");
  }

  @Test
  void ignoresRelayedEntriesThatDoNotContinueTheLog() {
    RaftGroup group = startGroup(3);
    group.isDropped = envelope -> true;
    group.get(1).handleNodeFailure(0);
    long lastIndex = group.get(1).getLog().getLastIndex();
    List<LogEntry> entries = List.of(new LogEntry(1, null, new byte[] {1}));
    long termId = group.get(1).getLog().getTermId(1);
    group.deliver(new Envelope(2, 1, new RaftMessage.LogSuffix(1, termId + 1, lastIndex, entries)));
    group.deliver(new Envelope(2, 1, new RaftMessage.LogSuffix(1, termId, lastIndex + 1, entries)));
    group.deliver(new Envelope(2, 1, new RaftMessage.LogSuffix(0, termId, lastIndex, entries)));
    assertThat(group.get(1).getLog().getLastIndex()).isEqualTo(lastIndex);

    group.deliver(new Envelope(2, 1, new RaftMessage.LogSuffix(1, termId, lastIndex, entries)));
    assertThat(group.get(1).getLog().getLastIndex()).isEqualTo(lastIndex + 1);
  }

  @Test
  void electsTheNextVoterEvenIfALaterOneDetectsTheFailureFirst() {
    RaftGroup group = startGroup(3);
    group.isolate(0);
    group.get(2).handleNodeFailure(0);
    group.advance(1);
    group.get(1).handleNodeFailure(0);
    group.settle();
    assertThat(group.get(1).getLeader()).isNotNull();
    assertThat(group.get(1).getTerm()).isEqualTo(2);
  }

  @Test
  void simultaneousPreVotesDoNotSplitTheVote() {
    RaftGroup group = startGroup(3);
    group.isDropped = envelope -> true;
    group.get(2).handleNodeFailure(0);
    group.advance(1);
    group.droppedMessages.clear();
    group.isolate(0);
    group.get(1).handleNodeFailure(0);
    long lastIndex = group.get(2).getLog().getLastIndex();
    group.deliver(new Envelope(2, 1, new RaftMessage.VoteRequest(2, lastIndex, 1, true)));
    group.settle();
    assertThat(group.get(1).getLeader()).isNotNull();
    assertThat(group.get(1).getTerm()).isEqualTo(2);
  }

  /** Returns a group whose node 2 has just returned, and lacks 200 entries of 64 KiB. */
  private static RaftGroup startGroupWithLaggingVoter() {
    RaftGroup group = startGroup(3);
    group.isolate(2);
    proposeForTicks(group, 200);
    group.get(0).getLog().evict(group.get(0).getCommitIndex());
    group.isTransferPaced = true;
    group.heal();
    return group;
  }

  private static void proposeForTicks(RaftGroup group, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      group.propose(0, "a".repeat(64 << 10));
      group.advanceOneTick();
    }
  }

  private static long getLag(RaftGroup group, int node) {
    return group.get(0).getLog().getLastIndex() - group.get(node).getLog().getLastIndex();
  }

  @Test
  void limitsTheCatchUpOfAVoterWhileTheOthersCommit() {
    RaftGroup group = startGroupWithLaggingVoter();
    proposeForTicks(group, 40);
    assertThat(getLag(group, 2)).isEqualTo(165);
    // Each tick sends the new entry and one old one, and 165 old ones remain.
    proposeForTicks(group, 165);
    assertThat(getLag(group, 2)).isZero();
  }

  @Test
  void sendsNothingOldUntilTheTransferIsAdmitted() {
    RaftGroup group = startGroupWithLaggingVoter();
    group.transferPlanner = request -> null;
    proposeForTicks(group, 50);
    assertThat(getLag(group, 2)).isEqualTo(250);
    assertThat(group.getLeaders()).containsExactly(0);

    group.transferPlanner = request -> TransferHost.Plan.ENTRIES_ONLY;
    group.isTransferPaced = false;
    group.advanceOneTick();
    assertThat(getLag(group, 2)).isZero();
  }

  @Test
  void readsNoEntryThatTheFetchedSnapshotCovers() {
    RaftGroup group = startGroupWithLaggingVoter();
    RaftLog log = group.get(0).getLog();
    LogPrefix snapshot = log.getPrefix(log.getLastIndex() - 3);
    log.rebase(log.getPrefix(10));
    group.transferPlanner = request -> new TransferHost.Plan(snapshot.index());
    group.advance(2);
    assertThat(group.getSnapshotSources(2)).contains(0);

    group.get(2).installSnapshot(snapshot);
    group.advance(2);
    assertThat(getLag(group, 2)).isZero();
    assertThat(group.loadedEntryCount).isEqualTo(3);
  }

  @Test
  void catchesAVoterUpAtFullSpeedOnceCommitsNeedIt() {
    RaftGroup group = startGroupWithLaggingVoter();
    proposeForTicks(group, 10);
    assertThat(getLag(group, 2)).isGreaterThan(100);
    group.fail(1);
    proposeForTicks(group, 2);
    assertThat(group.get(0).getCommitIndex()).isEqualTo(group.get(0).getLog().getLastIndex());
  }

  @Test
  void catchesAVoterUpAtFullSpeedOneFailureTimeoutAfterTheOtherIsCutOff() {
    RaftGroup group = startGroupWithLaggingVoter();
    proposeForTicks(group, 10);
    group.isolate(1);
    proposeForTicks(group, 6);
    assertThat(group.get(0).getCommitIndex()).isEqualTo(group.get(0).getLog().getLastIndex());
  }

  @Test
  void catchesAVoterUpAtFullSpeedIfTheOtherStopsSyncing() {
    RaftGroup group = startGroupWithLaggingVoter();
    proposeForTicks(group, 10);
    group.stalledDisks.add(1);
    proposeForTicks(group, 8);
    assertThat(group.get(0).getCommitIndex()).isEqualTo(group.get(0).getLog().getLastIndex());
  }

  @Test
  void answersAPreVoteAgainOnceItDetectsTheFailureToo() {
    RaftGroup group = startGroup(3);
    group.isolate(0);
    group.get(1).handleNodeFailure(0);
    group.settle();
    assertThat(group.get(1).getLeader()).isNull();

    group.get(2).handleNodeFailure(0);
    group.settle();
    assertThat(group.get(1).getLeader()).isNotNull();
  }

  @Test
  void aPartiallyPartitionedFollowerCausesNoElection() {
    RaftGroup group = startGroup(3);
    group.isDropped = envelope -> envelope.source() + envelope.target() == 1;
    group.advance(40);
    group.heal();
    group.advance(4);
    assertThat(group.getLeaders()).containsExactly(0);
    assertThat(group.get(1).getTerm()).isEqualTo(1);
  }

  @Test
  void aLeaderThatSendsButCannotReceiveIsReplaced() {
    RaftGroup group = startGroup(3);
    group.isDropped = envelope -> envelope.target() == 0;
    group.advance(24);
    assertThat(group.getLeaders()).containsExactly(1);
  }

  @Test
  void commitsOnlyWhatAMajorityHasSynced() {
    RaftGroup group = startGroup(3);
    group.stalledDisks.addAll(List.of(0, 1));
    long index = group.propose(0, "a");
    group.advance(3);
    assertThat(group.get(0).getCommitIndex()).isLessThan(index);

    group.stalledDisks.remove(1);
    group.settle();
    assertThat(group.get(0).getCommitIndex()).isEqualTo(index);
  }

  @Test
  void followersTakeTurnsWhileThePipelineIsBusy() {
    RaftGroup group = startGroup(3);
    List<Envelope> appends = new ArrayList<>();
    group.isDropped = envelope -> envelope.source() == 0 && !appends.add(envelope);
    group.stalledDisks.addAll(List.of(1, 2));
    for (int number = 1; number <= 6; number++) {
      long index = group.propose(0, "entry " + number);
      assertThat(
              Math.max(group.get(1).getLog().getLastIndex(), group.get(2).getLog().getLastIndex()))
          .isEqualTo(index);
    }
    assertThat(appends).extracting(Envelope::target).containsExactly(1, 2, 1, 2, 1, 2, 1, 2);

    group.stalledDisks.clear();
    group.settle();
    assertThat(group.get(0).getCommitIndex()).isEqualTo(group.get(0).getLog().getLastIndex());
    assertThat(group.getPayloads(1)).hasSize(6).isEqualTo(group.getPayloads(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void entryThatOnlyASilentFollowerWasSentCommitsWithoutATick(int silentNode) {
    RaftGroup group = startGroup(3);
    group.isolate(silentNode);
    group.stalledDisks.add(3 - silentNode);
    long index = 0;
    for (int number = 1; number <= 2 + silentNode; number++) {
      index = group.propose(0, "entry " + number);
    }
    assertThat(group.get(3 - silentNode).getLog().getLastIndex()).isLessThan(index);

    group.stalledDisks.clear();
    group.settle();
    assertThat(group.get(0).getCommitIndex()).isEqualTo(index);
  }

  @Test
  void acknowledgementThatANewConnectionDropsIsRepeatedAfterTheSync() {
    RaftGroup group = startGroup(3);
    group.isolate(2);
    group.stalledDisks.add(1);
    long index = group.propose(0, "a");
    group.reconnect(0, 1);
    assertThat(group.get(0).getCommitIndex()).isLessThan(index);

    group.stalledDisks.clear();
    group.settle();
    assertThat(group.get(0).getCommitIndex()).isEqualTo(index);
  }

  @Test
  void leaderAwaitsItsSyncOnlyIfThatCommitsAnEntry() {
    RaftGroup group = startGroup(3);
    group.stalledDisks.addAll(List.of(0, 1, 2));
    group.propose(0, "a");
    assertThat(group.get(0).isAwaitingSync()).isFalse();
    assertThat(group.get(1).isAwaitingSync()).isFalse();

    group.stalledDisks.remove(1);
    group.settle();
    assertThat(group.get(0).isAwaitingSync()).isTrue();

    group.stalledDisks.remove(2);
    group.settle();
    assertThat(group.get(0).isAwaitingSync()).isFalse();
  }

  @Test
  void sendsAVoteOnlyOnceItIsSynced() {
    RaftGroup group = startGroup(3);
    group.stalledDisks.add(2);
    group.fail(0);
    assertThat(group.get(2).getVotedFor()).isEqualTo(2);
    assertThat(group.get(1).getLeader()).isNull();

    group.stalledDisks.clear();
    group.settle();
    assertThat(group.get(1).getLeader()).isNotNull();
  }

  @Test
  void aLateVoteWinsAfterTheNextPreVoteHasBegun() {
    RaftGroup group = startGroup(3);
    group.stalledDisks.add(2);
    group.fail(0);
    group.advance(12);
    group.stalledDisks.clear();
    group.settle();
    assertThat(group.get(1).getLeader()).isNotNull();
    assertThat(group.get(1).getTerm()).isEqualTo(2);
  }

  @Test
  void aSlowSyncOfItsVoteExtendsTheElectionOfACandidate() {
    RaftGroup group = startGroup(3);
    group.stalledDisks.addAll(List.of(1, 2));
    group.fail(0);
    group.advance(12);
    group.stalledDisks.remove(1);
    group.settle();
    group.droppedMessages.clear();
    group.advance(4);
    assertThat(group.droppedMessages).noneMatch(envelope -> envelope.source() == 1);
  }

  @Test
  void commitsAnEarlierTermOnlyThroughAnEntryOfItsOwn() {
    RaftGroup group = startGroup(3);
    group.isDropped = envelope -> envelope.target() == 0;
    long index = group.propose(0, "a");
    group.isDropped =
        envelope ->
            envelope.source() == 0
                || envelope.target() == 0
                || envelope.message() instanceof Append;
    group.get(2).handleNodeFailure(0);
    group.get(1).handleNodeFailure(0);
    group.settle();

    group.deliver(new Envelope(2, 1, new AppendAccepted(2, index, index, 0, true)));
    assertThat(group.get(1).getLeader()).isNotNull();
    assertThat(group.get(1).getCommitIndex()).isLessThan(index);
  }

  @Test
  void delayedRepliesDoNotConfirmALaterReadRound() {
    RaftGroup group = startGroup(3);
    LeaderRole leader = group.get(0).getLeader();
    group.isDropped = envelope -> envelope.target() == 0;
    long firstRound = leader.startReadRound();
    group.settle();
    List<Envelope> delayedReplies = List.copyOf(group.droppedMessages);
    group.fail(0);

    leader.startReadRound();
    delayedReplies.forEach(group::deliver);
    assertThat(leader.getConfirmedReadRound()).isEqualTo(firstRound);
  }

  @Test
  void replacesTheUncommittedEntriesOfADeposedLeader() {
    RaftGroup group = startGroup(3);
    group.propose(0, "a");
    group.fail(0);
    group.propose(0, "lost");
    group.propose(1, "b");
    group.heal();
    group.advance(3);
    assertThat(group.getPayloads(0)).containsExactly("a", "b");
    assertThat(group.getLeaders()).containsExactly(1);
  }

  @Test
  void changesMembershipOnlyAfterACommitInItsTermAndOneStepAtATime() {
    RaftGroup group = startGroup(3);
    group.isDropped =
        envelope ->
            envelope.source() == 0
                || envelope.target() == 0
                || envelope.message() instanceof Append;
    group.get(2).handleNodeFailure(0);
    group.get(1).handleNodeFailure(0);
    group.settle();
    LeaderRole leader = group.get(1).getLeader();
    assertThat(leader.canChangeMembership()).isFalse();

    group.heal();
    group.advance(2);
    group.addReplica();
    leader.changeMembership(group.get(1).getMembership().withLearner(3, 1));
    assertThat(leader.canChangeMembership()).isFalse();
    group.settle();
    assertThat(leader.canChangeMembership()).isTrue();
  }

  @Test
  void undoesAMembershipChangeThatIsTruncated() {
    RaftGroup group = startGroup(3);
    Membership original = group.get(0).getMembership();
    group.fail(0);
    group.get(0).getLeader().changeMembership(original.withoutMember(original.findMember(3)));
    assertThat(group.get(0).getMembership().members()).hasSize(2);
    group.heal();
    group.advance(3);
    assertThat(group.get(0).getMembership()).isEqualTo(original);
  }

  @Test
  void aLearnerDoesNotCountTowardACommit() {
    RaftGroup group = startGroup(3);
    group.addReplica();
    group.get(0).getLeader().changeMembership(group.get(0).getMembership().withLearner(3, 1));
    group.settle();
    group.stalledDisks.addAll(List.of(1, 2));
    long index = group.propose(0, "a");
    assertThat(group.getPayloads(3)).containsExactly("a");
    assertThat(group.get(0).getCommitIndex()).isLessThan(index);
  }

  @Test
  void handsOverOnceTheTargetHasTheWholeLog() {
    RaftGroup group = startGroup(3);
    group.stalledDisks.add(2);
    group.propose(0, "a");
    startTransfer(group, 2);
    group.settle();
    assertThat(group.getLeaders()).containsExactly(0);

    group.stalledDisks.clear();
    group.settle();
    assertThat(group.getLeaders()).containsExactly(2);
  }

  @Test
  void anExpeditedTransferNeedsNoAcknowledgement() {
    RaftGroup group = startGroup(3);
    group.stalledDisks.add(2);
    group.propose(0, "a");
    startTransfer(group, 2);
    group.get(0).getLeader().expediteTransfer();
    group.settle();

    group.isolate(0);
    group.stalledDisks.clear();
    group.settle();
    assertThat(group.getLeaders()).contains(2);
  }

  @Test
  void earlierTransfersDoNotDelayTheElectionAfterATargetFails() {
    RaftGroup group = startGroup(3);
    for (int source = 0; source < 6; source++) {
      RaftReplica leader = group.get(source % 3);
      leader.getLeader().startTransfer(leader.getMembership().findMemberOnNode((source + 1) % 3));
      group.advance(1);
      assertThat(group.getLeaders()).containsExactly((source + 1) % 3);
    }
    group.isDropped = envelope -> envelope.source() == 2 && envelope.message() instanceof Append;
    startTransfer(group, 2);
    group.settle();
    assertThat(group.getLeaders()).containsExactly(2);

    group.fail(2);
    group.advance(3);
    assertThat(group.getLeaders()).containsAnyOf(0, 1);
  }

  @Test
  void failedElectionsBeforeItsTermDoNotDelayALeaderThatStepsDown() {
    RaftGroup group = new RaftGroup(3);
    group.isDropped =
        envelope -> envelope.message() instanceof RaftMessage.VoteReply reply && !reply.isPreVote();
    group.advance(100);
    assertThat(group.getLeaders()).isEmpty();
    group.heal();
    group.advance(40);
    RaftReplica leader = group.get(group.getLeaders().get(0));

    leader.stepDown();
    group.advance(3);
    assertThat(leader.isCandidate()).isTrue();
  }

  @Test
  void aTargetThatAnswersLateDoesNotDeposeTheLeader() {
    RaftGroup group = startGroup(3);
    group.isolate(2);
    startTransfer(group, 2);
    group.advance(2);
    group.propose(0, "a");
    group.heal();
    List.copyOf(group.droppedMessages).forEach(group::deliver);
    group.settle();
    assertThat(group.getLeaders()).containsExactly(0);
  }

  @Test
  void aLeaderWaitsForALiveTargetThatItHasToldToStand() {
    RaftGroup group = startGroup(3);
    group.isDropped = envelope -> envelope.message() instanceof RaftMessage.TimeoutNow;
    startTransfer(group, 2);
    group.advance(4);
    assertThat(group.get(0).getLeader().isTransferring()).isTrue();
    group.suspectedNodes.add(2);
    group.advance(1);
    assertThat(group.get(0).getLeader().isTransferring()).isFalse();
  }

  @Test
  void aVoterWaitsForItsCandidateOnlyWhileThatIsAlive() {
    RaftGroup group = startGroup(5);
    group.isDropped =
        envelope ->
            envelope.source() == 0
                || envelope.target() == 0
                || (envelope.source() == 1 && envelope.message() instanceof Append);
    IntStream.of(4, 3, 2, 1).forEach(node -> group.get(node).handleNodeFailure(0));
    group.advance(6);
    assertThat(group.get(2).getTerm()).isEqualTo(2);
    group.suspectedNodes.add(1);
    group.advance(2);
    assertThat(group.get(2).getTerm()).isGreaterThan(2);
  }

  @Test
  void catchesAFollowerUpFromEntriesThatAreNoLongerCached() {
    RaftGroup group = startGroup(3);
    group.isolate(2);
    group.propose(0, "a");
    group.get(0).getLog().evict(group.propose(0, "b"));
    group.heal();
    group.propose(0, "c");
    assertThat(group.getPayloads(2)).containsExactly("a", "b", "c");
  }

  @Test
  void catchesAFollowerUpFromASnapshotWhenEntriesAreDeleted() {
    RaftGroup group = startGroup(3);
    group.isolate(2);
    LogPrefix snapshot = group.get(0).getLog().getPrefix(group.propose(0, "a"));
    group.get(0).getLog().rebase(snapshot);
    group.heal();
    group.propose(0, "b");
    assertThat(group.getSnapshotSources(2)).contains(0);

    assertThat(group.get(2).installSnapshot(snapshot)).isTrue();
    group.advance(2);
    assertThat(group.getPayloads(2)).containsExactly("b");
  }

  @Test
  void resumesAfterASnapshotIfTheBaseAdvancesAtEverySecondTick() {
    assertThat(getLagAfterSnapshot(/* ticksPerRebase= */ 2)).isZero();
  }

  @Test
  void resumesAfterASnapshotIfTheBaseAdvancesAtEveryTick() {
    assertThat(getLagAfterSnapshot(/* ticksPerRebase= */ 1)).isZero();
  }

  /**
   * Returns the lag of node 2 after 20 ticks, during which its snapshot is ahead of the leader's
   * base. The base advances between a tick's message to node 2 and the reply.
   */
  private static long getLagAfterSnapshot(int ticksPerRebase) {
    RaftGroup group = startGroupWithLaggingVoter();
    RaftLog log = group.get(0).getLog();
    log.rebase(log.getPrefix(10));
    group.isTransferPaced = false;
    group.advance(2);
    assertThat(group.getSnapshotSources(2)).contains(0);
    assertThat(group.get(2).installSnapshot(log.getPrefix(log.getLastIndex() - 3))).isTrue();
    for (int tick = 0; tick < 20; tick++) {
      group.droppedMessages.clear();
      group.isDropped = envelope -> envelope.source() == 2;
      group.advanceOneTick();
      if (tick % ticksPerRebase == 0) {
        log.rebase(log.getPrefix(log.getBaseIndex() + 1));
      }
      group.heal();
      group.droppedMessages.forEach(group::deliver);
      group.settle();
    }
    return getLag(group, 2);
  }

  @Test
  void ignoresASnapshotThatTheLogAlreadyCovers() {
    RaftGroup group = startGroup(3);
    LogPrefix snapshot = group.get(0).getLog().getPrefix(group.propose(0, "a"));
    group.propose(0, "b");
    assertThat(group.get(2).installSnapshot(snapshot)).isFalse();
    assertThat(group.getPayloads(2)).containsExactly("a", "b");
  }
}
