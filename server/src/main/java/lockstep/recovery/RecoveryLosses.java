package lockstep.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import lockstep.admin.AdminReply;
import lockstep.admin.CopyRequest;
import lockstep.admin.DamagedRange;
import lockstep.admin.Survivor;
import lockstep.protocol.ObjectName;
import lockstep.shard.CopySummary;
import lockstep.shard.move.MovedKeys;

/** What a forced recovery loses besides the last writes of the shards that it recovers. */
public final class RecoveryLosses {
  /**
   * A key of shard {@code home} that has moved to {@code pool}.
   *
   * @param isReverted whether no copy of the pool has it, so that it continues from the home's
   *     copy. Otherwise it loses the writes that the chosen copy of the pool lacks
   */
  public record KeyLoss(ObjectName key, int home, int pool, boolean isReverted) {}

  private final CopyConnections connections;
  private final List<BlockSalvage> salvages = new ArrayList<>();
  private final List<String> topicLosses = new ArrayList<>();
  private final List<KeyLoss> keyLosses = new ArrayList<>();
  private final Set<Integer> uninspectedShards = new TreeSet<>();

  RecoveryLosses(CopyConnections connections) {
    this.connections = connections;
  }

  /** Returns noun phrases for the values of topics that no copy has intact. */
  public List<String> getTopicLosses() {
    return List.copyOf(topicLosses);
  }

  public List<KeyLoss> getKeyLosses() {
    return List.copyOf(keyLosses);
  }

  /**
   * Returns the shards with a copy that matters, but is not loaded or is on a server of an earlier
   * release.
   */
  public List<Integer> getUninspectedShards() {
    return List.copyOf(uninspectedShards);
  }

  /** Verifies the topics of {@code source}, and looks for its damaged blocks in {@code history}. */
  void inspectTopics(Survivor source, List<Survivor> history) throws IOException {
    if (!connections.canInspect(source)) {
      uninspectedShards.add(source.shard());
      return;
    }
    BlockSalvage salvage = new BlockSalvage(connections, source, history);
    List<DamagedRange> lostRanges = salvage.repairBlocks(/* isDryRun= */ true);
    topicLosses.addAll(BlockSalvage.describeLosses(lostRanges));
    if (!lostRanges.isEmpty() && !history.stream().allMatch(connections::canInspect)) {
      uninspectedShards.add(source.shard());
    }
    salvages.add(salvage);
  }

  /** Repairs the inspected copies with the blocks that others have. */
  void repairTopics() throws IOException {
    for (BlockSalvage salvage : salvages) {
      salvage.repairBlocks(/* isDryRun= */ false);
    }
  }

  /**
   * Finds the moved keys that the recovery of {@code forcedShards} affects.
   *
   * @param copiesByShard the copy that each shard continues from, if it has one
   */
  void inspectMoves(Set<Integer> forcedShards, Map<Integer, Survivor> copiesByShard)
      throws IOException {
    boolean forcesPool = forcedShards.stream().anyMatch(shard -> shard < MovedKeys.MAX_POOL_COUNT);
    Map<Integer, List<CopySummary.MovedKey>> movesByHome = new TreeMap<>();
    Map<Integer, Set<ObjectName>> keysByPool = new TreeMap<>();
    for (Survivor copy : copiesByShard.values()) {
      int shard = copy.shard();
      if (!forcesPool && !forcedShards.contains(shard) && shard >= MovedKeys.MAX_POOL_COUNT) {
        continue;
      }
      if (connections.canInspect(copy)
          && connections.inspectCopy(copy, new CopyRequest.ListMovedKeys())
              instanceof AdminReply.MovedKeys keys) {
        movesByHome.put(shard, keys.movedKeys());
        keysByPool.put(shard, new HashSet<>(keys.pooledKeys()));
      } else {
        uninspectedShards.add(shard);
      }
    }
    movesByHome.forEach(
        (home, moves) -> {
          for (CopySummary.MovedKey move : moves) {
            boolean isReverted =
                !keysByPool.getOrDefault(move.pool(), Set.of()).contains(move.key());
            if (forcedShards.contains(move.pool()) || (isReverted && forcedShards.contains(home))) {
              keyLosses.add(new KeyLoss(move.key(), home, move.pool(), isReverted));
            }
          }
        });
  }
}
