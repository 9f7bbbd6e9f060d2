package lockstep.recovery;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import lockstep.admin.DamagedRange;
import lockstep.admin.Survivor;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.ShardAdmin;

/** Deletes the values of topics that no copy of a shard with a leader has intact. */
public final class LostBlockRecovery {
  private LostBlockRecovery() {}

  /**
   * Repairs the leader's blocks from the other copies, including quarantined ones, and drops those
   * that remain. Returns noun phrases for their values. With {@code isDryRun} it changes nothing.
   */
  public static List<String> dropLostBlocks(
      ClusterAdmin admin, ClusterStatus status, int shard, boolean isDryRun) throws IOException {
    try (CopyConnections connections = new CopyConnections(admin, status)) {
      List<Survivor> copies =
          connections.findSurvivors().stream()
              .flatMap(answer -> answer.survivors().stream())
              .filter(copy -> copy.shard() == shard)
              .toList();
      Integer leaderId = status.shards().get(shard).leader();
      Survivor leader =
          copies.stream()
              .filter(copy -> Objects.equals(copy.nodeId(), leaderId) && !copy.isQuarantined())
              .findFirst()
              .orElseThrow(
                  () ->
                      new IOException(
                          "the leader of shard " + shard + " has changed: repeat the command"));
      List<Survivor> history =
          copies.stream()
              .filter(
                  copy -> !copy.conflictsWith(leader) && copy.lineage().includes(leader.lineage()))
              .toList();
      for (Survivor copy : history) {
        if (!connections.canInspect(copy)) {
          throw new IOException(
              "node "
                  + copy.nodeId()
                  + " runs an earlier release: upgrade it, or use that release's command");
        }
      }
      List<DamagedRange> lostRanges =
          new BlockSalvage(connections, leader, history).repairBlocks(isDryRun);
      if (!isDryRun) {
        ShardAdmin shards = new ShardAdmin(admin);
        for (DamagedRange lost : lostRanges) {
          shards.dropBlocks(shard, lost.range());
        }
      }
      return BlockSalvage.describeLosses(lostRanges);
    }
  }
}
