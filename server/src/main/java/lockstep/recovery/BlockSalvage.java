package lockstep.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.admin.AdminReply;
import lockstep.admin.CopyRequest;
import lockstep.admin.DamagedRange;
import lockstep.admin.Survivor;
import lockstep.storage.LostRange;
import lockstep.storage.TopicBlock;

/** The repair of the topic blocks of one copy of a shard from the other copies of its history. */
final class BlockSalvage {
  private final CopyConnections connections;
  private final Survivor target;
  private final List<Survivor> donors;
  private final List<DamagedRange> damagedRanges;

  /** Verifies every block of {@code target}, and changes nothing. */
  BlockSalvage(CopyConnections connections, Survivor target, List<Survivor> history)
      throws IOException {
    this.connections = connections;
    this.target = target;
    donors = history.stream().filter(connections::canInspect).toList();
    damagedRanges =
        ((AdminReply.DamagedRanges) connections.inspectCopy(target, new CopyRequest.FindDamage()))
            .ranges();
  }

  /** Returns the ranges that no copy has. Unless {@code isDryRun}, it repairs the others. */
  List<DamagedRange> repairBlocks(boolean isDryRun) throws IOException {
    List<DamagedRange> ranges = damagedRanges;
    for (Survivor donor : donors) {
      List<DamagedRange> remaining = new ArrayList<>();
      for (DamagedRange damaged : ranges) {
        copyBlocks(donor, damaged.range(), isDryRun)
            .forEach(range -> remaining.add(damaged.withRange(range)));
      }
      ranges = remaining;
    }
    return ranges;
  }

  /** Returns the parts of {@code range} that {@code donor} lacks. */
  private List<LostRange> copyBlocks(Survivor donor, LostRange range, boolean isDryRun)
      throws IOException {
    List<LostRange> remaining = new ArrayList<>();
    LostRange rest = range;
    while (!rest.isEmpty()) {
      List<byte[]> blocks =
          ((AdminReply.Blocks) connections.inspectCopy(donor, new CopyRequest.ReadBlocks(rest)))
              .blocks();
      if (blocks.isEmpty()) {
        break;
      }
      for (TopicBlock.Encoded block : TopicBlock.Encoded.verifyAll(blocks)) {
        remaining.add(rest.cutBefore(block));
        rest = rest.cutAfter(block);
      }
      if (!isDryRun) {
        connections.inspectCopy(target, new CopyRequest.RepairBlocks(blocks));
      }
    }
    remaining.add(rest);
    remaining.removeIf(LostRange::isEmpty);
    return remaining;
  }

  /** Returns, for each partition, a noun phrase for what dropping {@code ranges} deletes. */
  static List<String> describeLosses(List<DamagedRange> ranges) {
    Map<String, String> phrasesByPartition = new LinkedHashMap<>();
    Map<String, Long> countsByPartition = new LinkedHashMap<>();
    for (DamagedRange lost : ranges) {
      // The ranges of a partition are in order, so the last trim includes the others.
      long count = countsByPartition.merge(lost.partition(), lost.range().countValues(), Long::sum);
      phrasesByPartition.put(
          lost.partition(),
          lost.trimmedValueCount() > 0
              ? "the oldest %d values of %s (only %d after `lockstep upgrade finalize`)"
                  .formatted(lost.trimmedValueCount(), lost.partition(), count)
              : "%d values of %s".formatted(count, lost.partition()));
    }
    return List.copyOf(phrasesByPartition.values());
  }
}
