package lockstep.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import lockstep.admin.client.ClusterStatus.Shard;
import org.junit.jupiter.api.Test;

class MajorityLossTest {
  private static final List<Shard> SHARDS =
      List.of(createShard(0, 0, 1, 2), createShard(1, 0, 1, 3), createShard(2, 0, 2, 3));

  private static Shard createShard(int id, Integer... replicas) {
    return new Shard(id, replicas[0], 1, List.of(replicas), true, null);
  }

  @Test
  void lossAffectsFewestShardsAndNoSparedOne() {
    assertThat(MajorityLoss.findSmallest(SHARDS, Set.of(0, 2), Set.of()))
        .contains(new MajorityLoss(List.of(1, 3), Set.of(1)));
    assertThat(MajorityLoss.findSmallest(SHARDS, Set.of(2), Set.of()).orElseThrow().shardIds())
        .hasSize(1);
    assertThat(MajorityLoss.findSmallest(SHARDS, Set.of(0, 1, 2), Set.of())).isEmpty();
    assertThat(MajorityLoss.findSmallest(SHARDS, Set.of(), Set.of(2)).orElseThrow().shardIds())
        .contains(2);
  }
}
