package lockstep.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import lockstep.cluster.ClusterDescriptor.Founder;
import lockstep.raft.Member;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static List<List<Integer>> placeShards(int nodeCount, int zoneCount) {
    List<Founder> founders =
        IntStream.range(0, nodeCount)
            .mapToObj(node -> new Founder(node, 1, "zone-" + node % zoneCount))
            .toList();
    ClusterDescriptor descriptor =
        new ClusterDescriptor(1, 60, 3, founders, List.of(), FormatVersion.SUPPORTED.newest());
    return IntStream.range(0, 60)
        .mapToObj(
            shard ->
                Placement.getInitialMembership(descriptor, shard).members().stream()
                    .map(Member::nodeId)
                    .toList())
        .toList();
  }

  @Test
  void spreadsReplicasAndTheSuccessorsOfAFailedLeaderEvenly() {
    List<List<Integer>> shards = placeShards(5, 5);
    assertThat(
            shards.stream()
                .flatMap(List::stream)
                .collect(groupingBy(node -> node, counting()))
                .values())
        .containsOnly(36L);
    assertThat(
            shards.stream()
                .filter(nodes -> nodes.get(0) == 0)
                .collect(groupingBy(nodes -> nodes.get(1), counting()))
                .values())
        .containsExactly(3L, 3L, 3L, 3L);
  }

  @Test
  void placesTheReplicasOfAShardInDifferentZones() {
    assertThat(placeShards(6, 3))
        .allSatisfy(
            nodes ->
                assertThat(nodes.stream().map(node -> node % 3))
                    .doesNotHaveDuplicates()
                    .hasSize(3));
  }
}
