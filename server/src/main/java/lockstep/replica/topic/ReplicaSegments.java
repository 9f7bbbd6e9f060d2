package lockstep.replica.topic;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import lockstep.replica.context.NodeServices;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.replica.wal.SnapshotFormat;
import lockstep.shard.topic.DamagedBlock;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.TopicUsage;
import lockstep.storage.SegmentFiles;
import lockstep.storage.SegmentManifest;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/**
 * Connects a replica to the files of its topics. It writes the blocks that the state machine seals
 * once they have committed, and reads, copies and deletes them. It is confined to the replica's
 * loop, and does all of that off the loop.
 */
public final class ReplicaSegments {
  /** A follower accepts no entries while this much waits for the disk. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  /**
   * How long deleted segments wait for a snapshot. It grows with the ratio of its size to theirs.
   */
  private static final int MIN_GARBAGE_TICKS = 25;

  private static final int MAX_GARBAGE_TICKS = 12_000;

  /** Work that waits for the commit of entry {@code index}. */
  private record Step(long index, Runnable action) {}

  /** Blocks that cannot be deleted until {@code release} runs. Any thread may use it. */
  public record Pin(SegmentStreams.RangeReader reader, Runnable release) {}

  private final int shard;
  private final ReplicaContext context;
  private final SegmentFiles files;
  private final SegmentRepair repair;
  private final ArrayDeque<Step> uncommittedSteps = new ArrayDeque<>();
  private @Nullable BlockFetch fetch;

  /** The manifest of the published snapshot, until the files that it has deleted are gone. */
  private @Nullable SegmentManifest undeletedManifest;

  private boolean isWriting;
  private boolean isDeleting;
  private long generation;
  private int garbageTicks;
  private long transferEndNanos;

  public ReplicaSegments(int shard, ReplicaContext context) {
    this.shard = shard;
    this.context = context;
    NodeServices services = context.getServices();
    files =
        services
            .segments()
            .openShard(shard, () -> SnapshotFormat.readManifest(services.snapshots(), shard));
    repair = new SegmentRepair(shard, files, context);
    transferEndNanos = context.nanoTime();
  }

  /** Returns the files, which any thread may use. */
  public SegmentFiles getFiles() {
    return files;
  }

  public boolean isBackedUp() {
    return files.getQueuedBytes() > MAX_QUEUED_BYTES;
  }

  /** Adds {@code blocks}, which the entries up to {@code index} have sealed. */
  public void addBlocks(List<TopicBlock> blocks, long index) {
    if (!blocks.isEmpty()) {
      uncommittedSteps.add(
          new Step(
              index,
              () -> {
                files.queueBlocks(blocks);
                writeQueuedBlocks();
              }));
    }
  }

  private void writeQueuedBlocks() {
    if (!isWriting && files.getQueuedBytes() > 0) {
      isWriting = true;
      context.runInBackground(
          files::writeQueuedBlocks,
          () -> {
            isWriting = false;
            writeQueuedBlocks();
          });
    }
  }

  public void handleCommit(long commitIndex) {
    while (!uncommittedSteps.isEmpty() && uncommittedSteps.element().index() <= commitIndex) {
      uncommittedSteps.remove().action().run();
    }
  }

  /** Follows the end of a state machine. The load of the next one seals its blocks again. */
  public void dropUncommittedBlocks() {
    uncommittedSteps.clear();
    generation++;
  }

  /** Returns the number of {@link #dropUncommittedBlocks} calls. */
  public long getGeneration() {
    return generation;
  }

  /** Implements {@link lockstep.shard.TopicContext#readBlocks}, after {@link #addBlocks}. */
  public void readBlocks(Feed.Range range, Consumer<List<TopicBlock>> onRead) {
    Runnable read =
        () ->
            context.runInBackground(
                () -> repair.readBlocks(range).stream().map(TopicBlock.Encoded::decode).toList(),
                onRead);
    if (uncommittedSteps.isEmpty()) {
      read.run();
    } else {
      uncommittedSteps.add(new Step(0, read));
    }
  }

  /** Keeps the blocks that have been added, for a backup. */
  public Pin pinBlocks() {
    return new Pin(
        (segmentId, position, endPosition) ->
            repair.readBlocks(new Feed.Range(segmentId, position, endPosition)),
        files.pinFiles());
  }

  /**
   * Copies the blocks of {@code manifest} that the replica lacks from {@code sourceNodeId}, and
   * makes them durable. They stay if that fails, so the next attempt continues.
   *
   * @param onFinished gets whether a snapshot with {@code manifest} may be published
   */
  public void fetchSegments(
      SegmentManifest manifest, int sourceNodeId, Consumer<Boolean> onFinished) {
    Consumer<Boolean> onFetched =
        isComplete -> {
          fetch = null;
          if (isComplete) {
            context.runInBackground(
                () -> files.syncManifest(manifest), () -> onFinished.accept(true));
          } else {
            onFinished.accept(false);
          }
        };
    if (manifest.extents().isEmpty()) {
      onFinished.accept(true);
      return;
    }
    context.runInBackground(
        () -> listMissingRanges(manifest),
        (List<Feed.Range> ranges) -> {
          if (ranges.isEmpty()) {
            onFetched.accept(true);
          } else {
            fetch =
                new BlockFetch(
                    shard, sourceNodeId, ranges, context, files::appendBlocks, onFetched);
          }
        });
  }

  /** The newest come first, because the source may be deleting the oldest. */
  private List<Feed.Range> listMissingRanges(SegmentManifest manifest) throws IOException {
    List<Feed.Range> ranges = new ArrayList<>();
    for (SegmentManifest.Extent extent : manifest.extents()) {
      int length = files.getLength(extent.segmentId());
      if (length < extent.byteCount()) {
        ranges.add(new Feed.Range(extent.segmentId(), length, extent.byteCount()));
      }
    }
    Collections.reverse(ranges);
    return ranges;
  }

  /** Keeps the files of a snapshot that is being sent, even if a later one has deleted them. */
  public void handleTransfer() {
    transferEndNanos = context.nanoTime() + 2 * context.getServices().timeouts().getElectionNanos();
  }

  /** A transfer that has lost a file starts again, so it gives way to a lack of space. */
  private boolean keepsDeletedFiles() {
    return files.isPinned()
        || (context.nanoTime() - transferEndNanos < 0
            && context.getServices().directory().getTopicPressure() == null
            && context.getServices().admission().getStatus().spareDiskBytes()
                > files.getStoredBytes());
  }

  /** Answers within the node's budget for transfers. */
  public void handleRequest(int nodeId, ReplicaMessage.BlockRequest request) {
    context.runInBackground(
        () -> readPrefix(request.ranges()),
        (List<byte[]> blocks) -> {
          // The requests for a lost block never end, so they must keep no file.
          if (!blocks.isEmpty()) {
            handleTransfer();
          }
          ReplicaMessage reply = new ReplicaMessage.BlockReply(shard, request.requestId(), blocks);
          context.paceTransfer(
              nodeId,
              blocks.stream().mapToLong(bytes -> bytes.length).sum(),
              () -> context.getBatch().addMessage(nodeId, reply));
        });
  }

  private List<byte[]> readPrefix(List<Feed.Range> ranges) throws IOException {
    List<byte[]> blocks = new ArrayList<>();
    int freeBytes = BlockFetch.REPLY_BYTES;
    for (Feed.Range range : ranges) {
      int position = range.position();
      int endPosition = Math.min(range.endPosition(), position + freeBytes);
      for (TopicBlock.Encoded block :
          repair.readBlocks(new Feed.Range(range.segmentId(), position, endPosition))) {
        blocks.add(block.bytes());
        freeBytes -= block.bytes().length;
        position = block.getEndPosition();
      }
      if (position < range.endPosition()) {
        break;
      }
    }
    return blocks;
  }

  public void handleReply(ReplicaMessage.BlockReply reply) {
    if (fetch != null) {
      fetch.handleReply(reply);
    }
    repair.handleReply(reply);
  }

  /** Writes the blocks that the replay of an entry has sealed. Blocks, and is thread-safe. */
  public void writeReplayedBlocks(List<TopicBlock> blocks) throws IOException {
    if (!blocks.isEmpty()) {
      files.appendBlocks(blocks.stream().map(TopicBlock::encode).toList());
    }
  }

  /** Reports the manifest of a snapshot that is being loaded. Thread-safe. */
  public void handleLoaded(SegmentManifest manifest) {
    if (manifest.lastSegmentId() > 0) {
      context.execute(() -> undeletedManifest = requireNonNullElse(undeletedManifest, manifest));
    }
  }

  public void handlePublished(SegmentManifest manifest) {
    garbageTicks = 0;
    if (manifest.lastSegmentId() > 0) {
      undeletedManifest = manifest;
    }
  }

  public void handleTick() {
    repair.handleTick();
    SegmentManifest manifest = undeletedManifest;
    if (manifest != null && !isDeleting && !keepsDeletedFiles()) {
      undeletedManifest = null;
      isDeleting = true;
      context.runInBackground(() -> files.deleteUnlistedFiles(manifest), () -> isDeleting = false);
    }
  }

  /** Call it on each tick, with the usage and the size of the state if that is loaded. */
  public SegmentUsage measureUsage(@Nullable TopicUsage retained, long stateBytes) {
    long storedBytes = files.getStoredBytes();
    long garbageBytes = retained == null ? 0 : storedBytes - retained.fileBytes();
    garbageTicks =
        garbageBytes > 0 && undeletedManifest == null && !isDeleting ? garbageTicks + 1 : 0;
    List<DamagedBlock> damagedBlocks = repair.listDamagedBlocks();
    // No replica can be built from a snapshot that lists a lost block, so its deletion is urgent.
    long stateRatio = damagedBlocks.isEmpty() ? stateBytes / Math.max(1, garbageBytes) : 0;
    return new SegmentUsage(
        retained == null ? new TopicUsage(storedBytes, storedBytes, null, 0) : retained,
        storedBytes,
        damagedBlocks,
        garbageTicks >= Math.min(MIN_GARBAGE_TICKS * (1 + stateRatio), MAX_GARBAGE_TICKS));
  }

  /** Follows the end of the replica. */
  public void closeFiles() {
    if (files.getStoredBytes() + files.getQueuedBytes() > 0) {
      context.getServices().runInBackground(files::closeFiles);
    }
  }
}
