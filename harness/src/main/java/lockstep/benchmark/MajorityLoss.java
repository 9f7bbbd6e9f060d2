package lockstep.benchmark;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import lockstep.admin.client.ClusterStatus.Shard;

/**
 * Servers whose loss leaves the shards {@code shardIds} without a majority. More servers give fewer
 * such shards: of 64 shards, at least 7 with 7 servers, and 1 with 13.
 */
record MajorityLoss(List<Integer> nodeIds, Set<Integer> shardIds) {
  /**
   * Returns the loss that affects the fewest shards, none of {@code sparedShardIds}, and all of
   * {@code requiredShardIds}.
   */
  static Optional<MajorityLoss> findSmallest(
      List<Shard> shards, Set<Integer> sparedShardIds, Set<Integer> requiredShardIds) {
    List<MajorityLoss> candidates = new ArrayList<>();
    for (Shard shard : shards) {
      List<Integer> replicas = new ArrayList<>(shard.replicas());
      // With three replicas, the rotations give every pair.
      for (int rotation = 0; rotation < replicas.size(); rotation++) {
        Collections.rotate(replicas, 1);
        List<Integer> nodeIds = replicas.stream().limit(countFatalLosses(shard)).sorted().toList();
        candidates.add(new MajorityLoss(nodeIds, findLostShards(shards, nodeIds)));
      }
    }
    return candidates.stream()
        .filter(loss -> Collections.disjoint(loss.shardIds, sparedShardIds))
        .filter(loss -> loss.shardIds.containsAll(requiredShardIds))
        .min(Comparator.comparingInt(loss -> loss.shardIds.size()));
  }

  private static int countFatalLosses(Shard shard) {
    return (shard.replicas().size() + 1) / 2;
  }

  private static Set<Integer> findLostShards(List<Shard> shards, List<Integer> nodeIds) {
    return shards.stream()
        .filter(
            shard ->
                shard.replicas().stream().filter(nodeIds::contains).count()
                    >= countFatalLosses(shard))
        .map(Shard::id)
        .collect(Collectors.toSet());
  }
}
