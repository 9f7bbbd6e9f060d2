package lockstep.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded schedules of proposals, stalled disks, reconnections and hand-overs. The clock never
 * advances, so no tick can hide an entry that stays deferred or an acknowledgement that is lost.
 */
class ReplicationScheduleTest {
  private static final int SEED_COUNT = 300;
  private static final int STEP_COUNT = 60;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void commitsExactlyWhatAMajorityHasSynced(int voterCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSchedule(voterCount, seed);
    }
  }

  private static void runSchedule(int voterCount, int seed) {
    Random random = new Random(seed);
    RaftGroup group = new RaftGroup(voterCount);
    group.advance(2);
    int leader = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      int node = random.nextInt(voterCount);
      int choice = random.nextInt(20);
      if (choice < 10) {
        group.propose(leader, "entry " + step);
      } else if (choice < 14) {
        group.stalledDisks.add(node);
      } else if (choice < 17) {
        group.stalledDisks.remove(node);
      } else if (node != leader && choice < 19) {
        group.reconnect(leader, node);
      } else if (node != leader) {
        RaftReplica replica = group.get(leader);
        replica.getLeader().startTransfer(replica.getMembership().findMemberOnNode(node));
        group.stalledDisks.clear();
        leader = node;
      }
      group.settle();
      checkCommitIndex(group, voterCount, leader, "seed %d, step %d".formatted(seed, step));
    }
  }

  private static void checkCommitIndex(RaftGroup group, int voterCount, int leader, String label) {
    assertThat(group.getLeaders()).as(label).containsExactly(leader);
    long[] syncedIndexes =
        IntStream.range(0, voterCount)
            .mapToLong(node -> group.get(node).getLog().getSyncedIndex())
            .sorted()
            .toArray();
    long commitIndex = group.get(leader).getCommitIndex();
    assertThat(commitIndex).as(label).isEqualTo(syncedIndexes[(voterCount - 1) / 2]);
    if (2 * group.stalledDisks.size() < voterCount) {
      assertThat(commitIndex).as(label).isEqualTo(group.get(leader).getLog().getLastIndex());
    }
  }
}
