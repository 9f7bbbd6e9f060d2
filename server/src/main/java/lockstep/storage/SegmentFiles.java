package lockstep.storage;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import lockstep.invariant.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of one replica. They hold only blocks of committed entries, so a block is the
 * same wherever it comes from: the log, its replay, or another replica. The blocks of the published
 * snapshot's manifest are durable; a restart writes the later ones again.
 *
 * <p>Thread-safe. The methods that throw {@link IOException} block; the others never do.
 */
public final class SegmentFiles {
  /** A sync of the WAL can wait for any dirty data on the device, so little may accumulate. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  /** Bounds the open files of a shard. */
  private static final int MAX_UNSYNCED_FILES = 32;

  private final Disk disk;
  private final String prefix;
  private final AtomicReference<@Nullable SegmentFiles> owner;
  private final SegmentStore.ManifestReader manifestReader;
  private final Queue<TopicBlock> queuedBlocks = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong storedBytes = new AtomicLong();
  private final AtomicInteger pinCount = new AtomicInteger();

  // Guarded by the monitor of owner.
  /** By segment id, the bytes that the snapshot covers or that this object has written. */
  private final Long2IntAVLTreeMap lengths = new Long2IntAVLTreeMap();

  private final Map<Long, Disk.File> unsyncedFiles = new TreeMap<>();

  /** The manifest that files were last deleted by; null before the first use. */
  private @Nullable SegmentManifest deletionManifest;

  /** Why a queued block was not written. The caller may have been a reader that does not halt. */
  private @Nullable IOException writeFailure;

  private long unsyncedBytes;
  private boolean hasUnsyncedName;

  SegmentFiles(
      Disk disk,
      String prefix,
      AtomicReference<@Nullable SegmentFiles> owner,
      SegmentStore.ManifestReader manifestReader) {
    this.disk = disk;
    this.prefix = prefix;
    this.owner = owner;
    this.manifestReader = manifestReader;
  }

  /** Queues committed {@code blocks}, which each later blocking call writes first. */
  public void queueBlocks(List<TopicBlock> blocks) {
    for (TopicBlock block : blocks) {
      queuedBytes.addAndGet(block.byteCount());
      queuedBlocks.add(block);
    }
  }

  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Returns the size of the files, including those that wait for their deletion. */
  public long getStoredBytes() {
    return storedBytes.get();
  }

  /** Keeps all files until the result runs, which it may do repeatedly. */
  public Runnable pinFiles() {
    pinCount.incrementAndGet();
    AtomicBoolean isReleased = new AtomicBoolean();
    return () -> pinCount.addAndGet(isReleased.getAndSet(true) ? 0 : -1);
  }

  public boolean isPinned() {
    return pinCount.get() > 0;
  }

  /** Once this has failed to write a block, it and every other blocking method always throw. */
  public void writeQueuedBlocks() throws IOException {
    synchronized (owner) {
      if (writeFailure != null) {
        throw new IOException(
            "cannot write a block of a topic: " + writeFailure.getMessage(), writeFailure);
      }
      if (deletionManifest == null) {
        deletionManifest = manifestReader.readManifest();
        for (SegmentManifest.Extent extent : deletionManifest.extents()) {
          lengths.put(extent.segmentId(), extent.byteCount());
          storedBytes.addAndGet(extent.byteCount());
        }
      }
      TopicBlock block;
      while ((block = queuedBlocks.poll()) != null) {
        if (block.isFiller() || isNext(block.segmentId(), block.position())) {
          try {
            storeBlock(block.encode());
          } catch (IOException failure) {
            writeFailure = failure;
            throw failure;
          }
        }
        queuedBytes.addAndGet(-block.byteCount());
      }
    }
  }

  /** Appends those of {@code blocks} that continue their segments, and writes all fillers. */
  public void appendBlocks(List<TopicBlock.Encoded> blocks) throws IOException {
    synchronized (owner) {
      writeQueuedBlocks();
      for (TopicBlock.Encoded block : blocks) {
        storeBlock(block);
      }
    }
  }

  /** Takes over the segments of {@code source}, which is in the same directory, as they are. */
  public void linkSegments(SegmentFiles source) throws IOException {
    synchronized (owner) {
      writeQueuedBlocks();
      for (SegmentManifest.Extent extent : source.listExtents()) {
        long segmentId = extent.segmentId();
        try {
          disk.linkFile(source.prefix + segmentId, prefix + segmentId);
        } catch (NoSuchFileException missing) {
          // An earlier replica may have left a file of another history.
          disk.createFile(prefix + segmentId).close();
        }
        storedBytes.addAndGet(extent.byteCount() - lengths.put(segmentId, extent.byteCount()));
        hasUnsyncedName = true;
      }
    }
  }

  public SegmentScanner createScanner() {
    return new SegmentScanner(disk, prefix);
  }

  /** Durably overwrites damaged blocks with {@code blocks}. */
  public void repairBlocks(List<TopicBlock.Encoded> blocks) throws IOException {
    synchronized (owner) {
      writeQueuedBlocks();
      for (TopicBlock.Encoded block : blocks) {
        if (isStored(block)) {
          writeBlock(block);
        }
      }
      syncFiles();
    }
  }

  /** Returns how many bytes of {@code segmentId} the replica has. */
  public int getLength(long segmentId) throws IOException {
    synchronized (owner) {
      writeQueuedBlocks();
      return lengths.get(segmentId);
    }
  }

  /** Returns the stored segments, in the order of their ids. */
  public List<SegmentManifest.Extent> listExtents() throws IOException {
    synchronized (owner) {
      writeQueuedBlocks();
      return lengths.long2IntEntrySet().stream()
          .map(entry -> new SegmentManifest.Extent(entry.getLongKey(), entry.getIntValue()))
          .toList();
    }
  }

  /** Returns the stored segment with the lowest id from {@code segmentId} on, or null. */
  public SegmentManifest.@Nullable Extent findExtentFrom(long segmentId) throws IOException {
    synchronized (owner) {
      writeQueuedBlocks();
      Long2IntSortedMap rest = lengths.tailMap(segmentId);
      return rest.isEmpty()
          ? null
          : new SegmentManifest.Extent(rest.firstLongKey(), lengths.get(rest.firstLongKey()));
    }
  }

  /**
   * Reads the blocks that start from {@code position} and before {@code endPosition}, up to the
   * first that the replica lacks or that is damaged.
   *
   * @throws DamagedStorageException if the first block is damaged
   */
  public List<TopicBlock.Encoded> readBlocks(long segmentId, int position, int endPosition)
      throws IOException {
    synchronized (owner) {
      int end = Math.min(endPosition, getLength(segmentId));
      List<TopicBlock.Encoded> blocks = new ArrayList<>();
      if (position >= end) {
        return blocks;
      }
      int next = position;
      try (Disk.File file = disk.openFile(prefix + segmentId)) {
        while (next < end) {
          TopicBlock.Encoded block = readBlock(file, segmentId, next);
          blocks.add(block);
          next = block.getEndPosition();
        }
      } catch (NoSuchFileException | EOFException | DamagedStorageException damage) {
        if (blocks.isEmpty()) {
          throw new DamagedStorageException(
              "%s%d is damaged at offset %d (%s)".formatted(prefix, segmentId, position, damage));
        }
      }
      return blocks;
    }
  }

  static TopicBlock.Encoded readBlock(Disk.File file, long segmentId, int position)
      throws IOException {
    byte[] header = new byte[TopicBlock.HEADER_BYTES];
    file.read(position, ByteBuffer.wrap(header));
    byte[] bytes = new byte[TopicBlock.readLength(header)];
    file.read(position, ByteBuffer.wrap(bytes));
    TopicBlock.Encoded block = TopicBlock.Encoded.verify(bytes);
    if (block.getSegmentId() != segmentId || block.getPosition() != position) {
      throw new DamagedStorageException("a block of a topic belongs elsewhere");
    }
    return block;
  }

  /** Makes the blocks of {@code manifest} durable, before a snapshot that lists them is. */
  public void syncManifest(SegmentManifest manifest) throws IOException {
    if (manifest.extents().isEmpty()) {
      return;
    }
    synchronized (owner) {
      for (SegmentManifest.Extent extent : manifest.extents()) {
        int length = getLength(extent.segmentId());
        Invariants.check(
            length >= extent.byteCount(),
            "a snapshot lists %d bytes of a segment that has %d",
            extent.byteCount(),
            length);
      }
      syncFiles();
    }
  }

  /** Deletes the files that {@code published}, the manifest of a durable snapshot, has deleted. */
  public void deleteUnlistedFiles(SegmentManifest published) throws IOException {
    List<Long> segmentIds = new ArrayList<>();
    synchronized (owner) {
      writeQueuedBlocks();
      if (!isOwner()) {
        return;
      }
      deletionManifest = published;
      syncFiles();
      for (String name : disk.listFiles()) {
        Long segmentId =
            name.startsWith(prefix) ? parseSegmentId(name.substring(prefix.length())) : null;
        if (segmentId != null && published.hasDeleted(segmentId)) {
          segmentIds.add(segmentId);
        }
      }
      for (long segmentId : lengths.keySet().toLongArray()) {
        if (published.hasDeleted(segmentId)) {
          storedBytes.addAndGet(-lengths.remove(segmentId));
        }
      }
    }
    // Deleting large files is slow, so writes and reads pass between them.
    for (long segmentId : segmentIds) {
      synchronized (owner) {
        if (isOwner()) {
          disk.deleteFile(prefix + segmentId);
        }
      }
    }
    if (!segmentIds.isEmpty()) {
      disk.syncDirectory();
    }
  }

  private static @Nullable Long parseSegmentId(String suffix) {
    try {
      return Long.valueOf(suffix);
    } catch (NumberFormatException otherFile) {
      return null;
    }
  }

  /** Closes the open files. A later write opens them again. */
  public void closeFiles() throws IOException {
    synchronized (owner) {
      writeQueuedBlocks();
      syncFiles();
    }
  }

  private boolean isOwner() {
    return equals(owner.get());
  }

  private boolean isNext(long segmentId, int position) {
    return isOwner()
        && position == lengths.get(segmentId)
        && !requireNonNull(deletionManifest).hasDeleted(segmentId);
  }

  private boolean isStored(TopicBlock.Encoded block) {
    return isOwner() && block.getEndPosition() <= lengths.get(block.getSegmentId());
  }

  private void storeBlock(TopicBlock.Encoded block) throws IOException {
    if (isNext(block.getSegmentId(), block.getPosition())) {
      writeBlock(block);
      lengths.put(block.getSegmentId(), block.getEndPosition());
      storedBytes.addAndGet(block.bytes().length);
    } else if (block.isFiller() && isStored(block)) {
      writeBlock(block);
    }
  }

  private void writeBlock(TopicBlock.Encoded block) throws IOException {
    Disk.File file = unsyncedFiles.get(block.getSegmentId());
    if (file == null) {
      file = openOrCreateFile(prefix + block.getSegmentId());
      unsyncedFiles.put(block.getSegmentId(), file);
    }
    // The name of a file that an earlier process created may not be durable either.
    hasUnsyncedName |= block.getPosition() == 0;
    file.write(block.getPosition(), ByteBuffer.wrap(block.bytes()));
    unsyncedBytes += block.bytes().length;
    if (unsyncedBytes >= MAX_UNSYNCED_BYTES || unsyncedFiles.size() >= MAX_UNSYNCED_FILES) {
      syncFiles();
    }
  }

  private Disk.File openOrCreateFile(String name) throws IOException {
    try {
      return disk.openFile(name);
    } catch (NoSuchFileException missing) {
      hasUnsyncedName = true;
      return disk.createFile(name);
    }
  }

  private void syncFiles() throws IOException {
    // After a failure the file stays listed and closed, so no later sync succeeds without its data.
    for (Disk.File file : unsyncedFiles.values()) {
      try (file) {
        file.sync();
      }
    }
    if (hasUnsyncedName) {
      disk.syncDirectory();
    }
    unsyncedFiles.clear();
    unsyncedBytes = 0;
    hasUnsyncedName = false;
  }
}
