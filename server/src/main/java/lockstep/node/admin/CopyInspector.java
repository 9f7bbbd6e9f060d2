package lockstep.node.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import lockstep.admin.AdminReply;
import lockstep.admin.CopyRequest;
import lockstep.admin.DamagedRange;
import lockstep.shard.CopySummary;
import lockstep.shard.topic.Segment;
import lockstep.shard.topic.SegmentDrop;
import lockstep.shard.topic.StoredPartition;
import lockstep.storage.LostRange;
import lockstep.storage.SegmentFiles;
import lockstep.storage.SegmentManifest;
import lockstep.storage.TopicBlock;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link CopyRequest}s about the files and the state of a running or quarantined copy.
 * Its methods block.
 */
record CopyInspector(SegmentFiles files, SummaryReader summaryReader, int clusterVersion) {
  interface SummaryReader {
    /** Returns null if the state is not loaded. */
    @Nullable CopySummary readSummary() throws IOException;
  }

  /** Returns whether the answer to {@code request} depends on the copy's state. */
  static boolean needsSummary(CopyRequest request) {
    return request instanceof CopyRequest.FindDamage
        || request instanceof CopyRequest.ListMovedKeys;
  }

  AdminReply answerRequest(CopyRequest request) throws IOException {
    if (request instanceof CopyRequest.ReadBlocks read) {
      return new AdminReply.Blocks(
          files.createScanner().readIntactBlocks(read.range()).stream()
              .map(TopicBlock.Encoded::bytes)
              .toList());
    } else if (request instanceof CopyRequest.RepairBlocks repair) {
      files.repairBlocks(TopicBlock.Encoded.verifyAll(repair.blocks()));
      return new AdminReply.Done();
    }
    CopySummary summary = summaryReader.readSummary();
    if (request instanceof CopyRequest.ListMovedKeys) {
      return summary == null
          ? new AdminReply.Done()
          : new AdminReply.MovedKeys(summary.movedKeys(), summary.pooledKeys());
    } else if (summary == null) {
      throw new IOException("the replica is still loading: repeat the command");
    }
    return new AdminReply.DamagedRanges(findDamage(summary));
  }

  private List<DamagedRange> findDamage(CopySummary summary) throws IOException {
    List<DamagedRange> ranges = new ArrayList<>();
    for (StoredPartition partition : summary.partitions()) {
      for (Segment segment : partition.segments()) {
        SegmentDrop drop = partition.planDrop(segment);
        long trimmedCount =
            clusterVersion >= FormatVersion.VERSION_5 ? 0 : drop.endOffset() - drop.startOffset();
        // The log supplies the blocks that the files have yet to get.
        int length = files.getLength(segment.id());
        SegmentManifest.Extent extent =
            new SegmentManifest.Extent(segment.id(), segment.fileBytes());
        for (LostRange range : files.createScanner().findDamage(extent)) {
          if (range.position() < length) {
            ranges.add(
                new DamagedRange(
                    drop.describePartition(), segment.boundRange(range), trimmedCount));
          }
        }
      }
    }
    return ranges;
  }
}
