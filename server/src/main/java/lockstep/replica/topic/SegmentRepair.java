package lockstep.replica.topic;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import lockstep.peer.PeerDirectory;
import lockstep.raft.Member;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.shard.topic.DamagedBlock;
import lockstep.shard.topic.Feed;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.SegmentFiles;
import lockstep.storage.SegmentManifest;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the damaged blocks of a replica, and fetches them again from the other replicas in turn. It
 * reads every file after a start, after any damage and periodically, because a backlog may not be
 * read for days.
 */
final class SegmentRepair {
  private static final long SCRUB_INTERVAL_NANOS = Duration.ofHours(6).toNanos();

  /** The ticks between two reads of {@link BlockFetch#REPLY_BYTES}. */
  private static final int SCRUB_TICKS = 4;

  private static final int MAX_DAMAGED_RANGES = 256;
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRepair.class);

  private final int shard;
  private final SegmentFiles files;
  private final ReplicaContext context;

  /** In the order of their turns. Each starts with a damaged block. */
  private final Set<Feed.Range> damagedRanges = new LinkedHashSet<>();

  private @Nullable BlockFetch fetch;
  private boolean isRepairing;
  private int attemptCount;
  private long scrubSegmentId;
  private int scrubPosition;
  private long nextScrubNanos;
  private boolean isScrubbing;

  SegmentRepair(int shard, SegmentFiles files, ReplicaContext context) {
    this.shard = shard;
    this.files = files;
    this.context = context;
    nextScrubNanos = context.nanoTime();
  }

  List<DamagedBlock> listDamagedBlocks() {
    return damagedRanges.stream()
        .map(range -> new DamagedBlock(shard, range.segmentId(), range.position()))
        .toList();
  }

  /**
   * Reads {@code range}. If its first block is damaged, starts a repair and returns nothing.
   * Blocks.
   */
  List<TopicBlock.Encoded> readBlocks(Feed.Range range) throws IOException {
    try {
      return files.readBlocks(range.segmentId(), range.position(), range.endPosition());
    } catch (DamagedStorageException damage) {
      context.execute(() -> addDamage(range, damage));
      return List.of();
    }
  }

  private void addDamage(Feed.Range range, DamagedStorageException damage) {
    if (damagedRanges.size() < MAX_DAMAGED_RANGES
        && damagedRanges.add(
            new Feed.Range(range.segmentId(), range.position(), range.position() + 1))) {
      LOGGER.warn("shard {}: {}; fetching it from another replica", shard, damage.getMessage());
      nextScrubNanos = context.nanoTime();
    }
  }

  void handleReply(ReplicaMessage.BlockReply reply) {
    if (fetch != null) {
      fetch.handleReply(reply);
    }
  }

  void handleTick() {
    startNextRepair();
    if (!isScrubbing && files.getStoredBytes() > 0 && context.nanoTime() - nextScrubNanos >= 0) {
      isScrubbing = true;
      long segmentId = scrubSegmentId;
      int position = scrubPosition;
      context.runInBackground(() -> scrubBlocks(segmentId, position), this::continueScrub);
    }
  }

  /** Returns what remains of the segment, or nothing after the last one. */
  private Optional<Feed.Range> scrubBlocks(long segmentId, int position) throws IOException {
    SegmentManifest.Extent extent = files.findExtentFrom(segmentId);
    if (extent == null) {
      return Optional.empty();
    }
    int start = extent.segmentId() == segmentId ? position : 0;
    List<TopicBlock.Encoded> blocks =
        readBlocks(new Feed.Range(extent.segmentId(), start, start + BlockFetch.REPLY_BYTES));
    int end = blocks.isEmpty() ? start : blocks.get(blocks.size() - 1).getEndPosition();
    return Optional.of(new Feed.Range(extent.segmentId(), end, extent.byteCount()));
  }

  /** It stays at a damaged block until that is repaired, since only a block locates the next. */
  private void continueScrub(Optional<Feed.Range> rest) {
    isScrubbing = false;
    boolean hasEndedSegment = rest.isEmpty() || rest.get().position() >= rest.get().endPosition();
    scrubSegmentId = rest.isEmpty() ? 0 : rest.get().segmentId() + (hasEndedSegment ? 1 : 0);
    scrubPosition = hasEndedSegment ? 0 : rest.get().position();
    long pauseNanos =
        hasEndedSegment ? 0 : SCRUB_TICKS * context.getServices().timeouts().getShardTickNanos();
    nextScrubNanos = context.nanoTime() + (rest.isEmpty() ? SCRUB_INTERVAL_NANOS : pauseNanos);
  }

  private void startNextRepair() {
    if (isRepairing || damagedRanges.isEmpty()) {
      return;
    }
    isRepairing = true;
    Feed.Range damaged = damagedRanges.iterator().next();
    context.runInBackground(
        () -> files.getLength(damaged.segmentId()),
        (Integer length) -> {
          List<Integer> nodeIds = listSourceNodes();
          if (length == 0) {
            // A segment that has been deleted since needs no repair.
            finishRepair(damaged, /* isRepaired= */ true);
            return;
          } else if (nodeIds.isEmpty()) {
            // An operator's command may have repaired or dropped the block.
            checkRepair(damaged);
            return;
          }
          // The following blocks are probably damaged too, if the file is missing or truncated.
          Feed.Range range =
              new Feed.Range(
                  damaged.segmentId(),
                  damaged.position(),
                  Math.min(length, damaged.position() + BlockFetch.REPLY_BYTES));
          fetch =
              new BlockFetch(
                  shard,
                  nodeIds.get(Math.floorMod(attemptCount++, nodeIds.size())),
                  List.of(range),
                  context,
                  files::repairBlocks,
                  isComplete -> checkRepair(damaged));
        });
  }

  /** An incomplete copy can have repaired the first block. */
  private void checkRepair(Feed.Range damaged) {
    fetch = null;
    context.runInBackground(
        () -> !readBlocks(damaged).isEmpty(),
        (Boolean isIntact) -> finishRepair(damaged, isIntact));
  }

  private List<Integer> listSourceNodes() {
    PeerDirectory directory = context.getServices().directory();
    return context.getServices().routes().getRoute(shard).membership().members().stream()
        .map(Member::nodeId)
        .filter(nodeId -> nodeId != directory.getOwnNodeId() && directory.isAlive(nodeId))
        .toList();
  }

  private void finishRepair(Feed.Range damaged, boolean isRepaired) {
    damagedRanges.remove(damaged);
    if (isRepaired) {
      // The next copy uses the same node.
      attemptCount--;
      findNextDamage(damaged.segmentId(), damaged.position());
    } else {
      isRepairing = false;
      damagedRanges.add(damaged);
      // Otherwise a range could meet the same node in each of its turns.
      attemptCount += (int) context.nextRandom(2);
    }
  }

  /**
   * Reads the rest of a repaired segment up to its next damaged block, and repairs that at once.
   */
  private void findNextDamage(long segmentId, int position) {
    context.runInBackground(
        () -> scrubBlocks(segmentId, position),
        (Optional<Feed.Range> rest) -> {
          if (rest.isPresent()
              && rest.get().segmentId() == segmentId
              && rest.get().position() > position) {
            findNextDamage(segmentId, rest.get().position());
          } else {
            isRepairing = false;
            startNextRepair();
          }
        });
  }
}
