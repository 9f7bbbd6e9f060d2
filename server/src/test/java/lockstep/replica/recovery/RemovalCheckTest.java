package lockstep.replica.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.raft.EntryId;
import lockstep.raft.LogPrefix;
import lockstep.raft.Membership;
import lockstep.raft.RaftLog;
import org.junit.jupiter.api.Test;

class RemovalCheckTest {
  private static final Membership MEMBERSHIP = new Membership(List.of(), 1);

  /** Snapshots of formats 1 and 2 record no earlier terms. */
  @Test
  void snapshotWithoutTermsContainsAnEarlierCommitUnlessForceCameBetween() {
    EntryId commit = new EntryId(2, 50);
    assertThat(RemovalCheck.containsCommit(new RaftLog(new LogPrefix(100, 3, MEMBERSHIP)), commit))
        .isTrue();
    long forcedTerm = new TermSkip(1, 0).skipTerms(2);
    assertThat(
            RemovalCheck.containsCommit(
                new RaftLog(new LogPrefix(100, forcedTerm, MEMBERSHIP)), commit))
        .isFalse();
  }
}
