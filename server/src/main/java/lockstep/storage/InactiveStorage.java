package lockstep.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads an incarnation that no server uses: a quarantined or copied one. */
public final class InactiveStorage implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(InactiveStorage.class);

  private final UncheckedDisk disk;
  private final NodeMetadata metadata;
  private final WalSegments segments;
  private final SnapshotStore snapshots;

  InactiveStorage(Disk directory, NodeMetadata metadata) {
    this.disk = new UncheckedDisk(directory);
    this.metadata = metadata;
    FileNames names = new FileNames(metadata.incarnation());
    segments = new WalSegments(disk, names, WalPages.PAGE_BYTES);
    snapshots = new ChunkedSnapshotStore(disk, names);
  }

  /** Opens each incarnation that has a WAL or snapshot file in quarantine. */
  public static List<InactiveStorage> openQuarantines(Disk disk) throws IOException {
    Map<Long, NodeMetadata> metadataByIncarnation = new TreeMap<>();
    for (String name : disk.listFiles()) {
      Long incarnation = FileNames.parseQuarantinedIncarnation(name);
      if (incarnation != null) {
        metadataByIncarnation.putIfAbsent(incarnation, NodeMetadata.createSubstitute(incarnation));
      } else if (name.startsWith(FileNames.QUARANTINE_PREFIX)
          && name.endsWith(FileNames.METADATA)) {
        try {
          NodeMetadata metadata =
              new AtomicFile<>(disk, name, NodeMetadata.FILE_CODEC).read().value();
          metadataByIncarnation.put(metadata.incarnation(), metadata);
        } catch (DamagedStorageException damage) {
          LOGGER.warn("Reading a quarantine without its metadata: {}", damage.getMessage());
        }
      }
    }
    return metadataByIncarnation.values().stream()
        .map(metadata -> new InactiveStorage(disk, metadata))
        .toList();
  }

  public long getIncarnation() {
    return metadata.incarnation();
  }

  public SegmentScanner createScanner(int shard) {
    return new SegmentScanner(disk, new FileNames(getIncarnation()).getTopicPrefix(shard));
  }

  /** Returns the segments of {@code shard} in a quarantine, in which a repair may write blocks. */
  public SegmentFiles openQuarantinedSegments(int shard, SegmentStore.ManifestReader reader) {
    String prefix = new FileNames(getIncarnation()).getTopicPrefix(shard);
    return SegmentStore.openFiles(
        disk.disk(), FileNames.QUARANTINE_PREFIX + prefix, new AtomicReference<>(), reader);
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  /** Visits the WAL's records up to the first damage. */
  public void replayIntactRecords(NodeStorage.ReplayVisitor visitor) throws IOException {
    try {
      segments.loadIntactPrefix();
      new WalRecovery(disk, metadata, segments, visitor).scanLog();
    } catch (DamagedStorageException damage) {
      LOGGER.warn("Reading a quarantined WAL up to its damage: {}", damage.getMessage());
    }
  }

  /** Visits the WAL's records, and throws at the first damage. */
  public void replayRecords(NodeStorage.ReplayVisitor visitor) throws IOException {
    segments.load();
    new WalRecovery(disk, metadata, segments, visitor).scanLog();
  }

  /** Visits the records of all valid WAL pages, with a new visitor after each gap or restart. */
  public void replayFragments(Supplier<NodeStorage.ReplayVisitor> visitorFactory)
      throws IOException {
    new WalFragments(disk, metadata.incarnation()).replayFragments(visitorFactory);
  }

  /** Returns the record at a position that a replay has visited. */
  public byte[] readRecord(long position) throws IOException {
    return SegmentedWal.readRecord(segments, metadata.incarnation(), position);
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }
}
