package lockstep.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory: its WAL, its snapshots, and the identity by which peers recognize an old
 * disk. Thread-safe. Methods that throw {@link IOException} block on the disk; the others never do.
 */
public final class NodeStorage implements Closeable {
  /**
   * Identifies the directory's owner.
   *
   * @param walSegmentBytes size of new WAL files, rounded up to 4 KiB; may change between starts
   */
  public record Options(String clusterName, int nodeId, int walSegmentBytes) {
    public static final int MAX_WAL_SEGMENT_BYTES = 1 << 30;

    public Options {
      if (walSegmentBytes < 1 || walSegmentBytes > MAX_WAL_SEGMENT_BYTES) {
        throw new IllegalArgumentException(
            "walSegmentBytes " + walSegmentBytes + " is not in 1.." + MAX_WAL_SEGMENT_BYTES);
      }
    }
  }

  /** Receives the WAL's records in order, on the thread that calls {@link #open}. */
  public interface ReplayVisitor {
    /** {@code buffer} is reused after the call. */
    void visitRecord(long position, byte[] buffer, int offset, int length);

    /** The WAL is damaged: forget the records visited so far. None follows. */
    void discardRecords();
  }

  private final Disk disk;
  private final AtomicFile<NodeMetadata> metadataFile;
  private final SegmentedWal wal;
  private final SnapshotStore snapshots;
  private final SegmentStore segments;

  /** By shard, the files that the present restore has written. Guarded by this object's monitor. */
  private final Map<Integer, SegmentFiles> restoredSegments = new HashMap<>();

  private final UnchosenFiles unchosenFiles;

  /** Deleting large files is slow, and must not delay a change of the metadata. */
  private final Object quarantineLock = new Object();

  private volatile NodeMetadata metadata;
  private volatile boolean hasQuarantine;

  private NodeStorage(
      AtomicFile<NodeMetadata> metadataFile, NodeMetadata metadata, SegmentedWal wal) {
    this.disk = metadataFile.disk();
    this.metadataFile = metadataFile;
    this.metadata = metadata;
    this.wal = wal;
    unchosenFiles = new UnchosenFiles(disk);
    snapshots = new ChunkedSnapshotStore(disk, new FileNames(metadata.incarnation()));
    segments = new SegmentStore(disk, metadata.incarnation());
  }

  /**
   * Replays the WAL to {@code visitor}, makes it durable, and durably records a new boot. A
   * directory that is empty, damaged, copied or marked suspect gets a new incarnation with no
   * records and no snapshots; its files go into quarantine, and its descriptor is kept if readable.
   *
   * @throws IOException without changing any file, if the directory belongs to another node or
   *     cluster or has another format version
   */
  public static NodeStorage open(
      Disk disk,
      LongSupplier freeBytes,
      Options options,
      Executor walExecutor,
      Executor backgroundExecutor,
      RandomGenerator random,
      WriteAheadLog.Listener listener,
      ReplayVisitor visitor)
      throws IOException {
    AtomicFile<NodeMetadata> metadataFile =
        new AtomicFile<>(disk, FileNames.METADATA, NodeMetadata.FILE_CODEC);
    StorageOpener.OpenedDirectory directory =
        new StorageOpener(metadataFile, options, random).open(visitor);
    NodeMetadata metadata = directory.metadata();
    SegmentedWal wal =
        new SegmentedWal(
            directory.segments(),
            freeBytes,
            metadata.incarnation(),
            metadata.getLastBoot().counter(),
            metadata.getLastBoot().recoveredPosition(),
            walExecutor,
            backgroundExecutor,
            listener);
    NodeStorage storage = new NodeStorage(metadataFile, metadata, wal);
    storage.hasQuarantine = !storage.listQuarantinedFiles().isEmpty();
    storage.unchosenFiles.deleteTemporaryFiles();
    storage.unchosenFiles.countFiles();
    wal.scheduleMaintenance();
    return storage;
  }

  public WriteAheadLog getWal() {
    return wal;
  }

  public UnchosenFiles getUnchosenFiles() {
    return unchosenFiles;
  }

  public SegmentStore getSegments() {
    return segments;
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  /** Returns the positive random number that changes whenever the directory is discarded. */
  public long getIncarnation() {
    return metadata.incarnation();
  }

  /** Returns the number of starts of this incarnation, including the current one. */
  public long getBootCounter() {
    return metadata.getLastBoot().counter();
  }

  /** Returns the positive random number that identifies the current start. */
  public long getBootId() {
    return metadata.getLastBoot().id();
  }

  /** Returns the ids of the last boots of this incarnation, which end with the current one. */
  List<Long> listBootIds() {
    return metadata.boots().stream().map(NodeMetadata.Boot::id).toList();
  }

  /**
   * Returns whether a record of this incarnation at the given boot and synced position proves that
   * the directory has been rolled back.
   */
  public boolean isBehind(long bootCounter, long bootId, long syncedPosition) {
    return metadata.isBehind(bootCounter, bootId, syncedPosition, wal.getSyncedPosition());
  }

  /** Returns the bytes last passed to {@link #saveDescriptor}, or null. */
  public byte @Nullable [] getDescriptor() {
    byte[] descriptor = metadata.descriptor();
    return descriptor == null ? null : descriptor.clone();
  }

  /** Durably replaces the descriptor. */
  public synchronized void saveDescriptor(byte[] descriptor) throws IOException {
    saveMetadata(metadata.withDescriptor(descriptor.clone()));
  }

  /**
   * Deletes the snapshots of any earlier restore, and reserves the directory for {@code clusterId}.
   */
  public synchronized void beginRestore(long clusterId) throws IOException {
    saveMetadata(metadata.withRestoredClusterId(clusterId));
    for (int shard : snapshots.listShards()) {
      snapshots.delete(shard);
    }
    restoredSegments.clear();
    segments.deleteAllShards();
  }

  /** Stores blocks of topics, unless another restore has begun or the cluster exists. */
  public synchronized void appendRestoredBlocks(
      long clusterId, int shard, List<TopicBlock.Encoded> blocks) throws IOException {
    requireRestore(clusterId);
    restoredSegments
        .computeIfAbsent(shard, unused -> segments.openShard(shard, () -> SegmentManifest.EMPTY))
        .appendBlocks(blocks);
  }

  /** Makes the restored blocks of {@code shard} durable, and returns their manifest. */
  public synchronized SegmentManifest syncRestoredSegments(int shard) throws IOException {
    SegmentFiles files = restoredSegments.get(shard);
    List<SegmentManifest.Extent> extents = files == null ? List.of() : files.listExtents();
    if (files == null || extents.isEmpty()) {
      return SegmentManifest.EMPTY;
    }
    files.closeFiles();
    return new SegmentManifest(extents.get(extents.size() - 1).segmentId(), extents);
  }

  private void requireRestore(long clusterId) throws IOException {
    if (hasOtherRestore(clusterId) || metadata.descriptor() != null) {
      throw new IOException("another restore has replaced this one");
    }
  }

  /** Returns whether the directory is reserved for a restore that is not {@code clusterId}. */
  public boolean hasOtherRestore(long clusterId) {
    long restoredClusterId = metadata.restoredClusterId();
    return restoredClusterId != 0 && restoredClusterId != clusterId;
  }

  /** Publishes {@code writer}, unless another restore has begun or the cluster exists. */
  public synchronized void publishRestoredSnapshot(long clusterId, SnapshotStore.Writer writer)
      throws IOException {
    requireRestore(clusterId);
    writer.publish();
  }

  /** Durably makes the next {@link #open} discard this incarnation and log {@code reason}. */
  public synchronized void markSuspect(String reason) throws IOException {
    saveMetadata(metadata.withSuspectReason(reason));
  }

  private void saveMetadata(NodeMetadata next) throws IOException {
    metadataFile.write(next);
    metadata = next;
  }

  /** Returns whether files of a discarded incarnation exist. */
  public boolean hasQuarantine() {
    return hasQuarantine;
  }

  /** Deletes the files of all discarded incarnations. */
  public void deleteQuarantine() throws IOException {
    endQuarantine(/* isUnchosen= */ false);
  }

  /** Turns the files of all discarded incarnations into {@link UnchosenFiles}. */
  public void keepQuarantineAsUnchosen() throws IOException {
    endQuarantine(/* isUnchosen= */ true);
  }

  private void endQuarantine(boolean isUnchosen) throws IOException {
    synchronized (quarantineLock) {
      for (String name : listQuarantinedFiles()) {
        if (isUnchosen) {
          unchosenFiles.addQuarantinedFile(name);
        } else {
          disk.deleteFile(name);
        }
      }
    }
    disk.syncDirectory();
    hasQuarantine = false;
  }

  private List<String> listQuarantinedFiles() throws IOException {
    return disk.listFiles().stream()
        .filter(name -> name.startsWith(FileNames.QUARANTINE_PREFIX))
        .toList();
  }

  /** Closes the WAL's files. Records that are not yet synced may be lost. */
  @Override
  public void close() throws IOException {
    wal.close();
  }
}
