package lockstep.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/**
 * Makes a server accept a data directory that an operator has copied and vouches for. Writing the
 * metadata is the commit point, and an interrupted adoption can be repeated.
 */
public final class DirectoryAdoption {
  private final Disk disk;
  private final NodeMetadata metadata;
  private final byte[] descriptor;
  private final boolean isQuarantined;

  private DirectoryAdoption(
      Disk disk, NodeMetadata metadata, byte[] descriptor, boolean isQuarantined) {
    this.disk = disk;
    this.metadata = metadata;
    this.descriptor = descriptor;
    this.isQuarantined = isQuarantined;
  }

  /**
   * Selects the latest incarnation that holds data, and verifies its checksums. Changes nothing.
   * Earlier ones are selected if a server was started on the copy and received no replica since.
   */
  public static DirectoryAdoption prepare(Disk disk) throws IOException {
    NodeMetadata current = readMetadata(disk, FileNames.METADATA);
    NodeMetadata selected = current;
    while (!verifyData(disk, selected)) {
      String name = new FileNames(selected.incarnation()).getReplacedMetadataName();
      if (!disk.listFiles().contains(name)) {
        break;
      }
      selected = readMetadata(disk, name);
    }
    byte[] descriptor = selected.descriptor();
    if (descriptor == null) {
      throw new IOException("it belongs to no cluster");
    } else if (selected.suspectReason() != null) {
      throw new IOException("it is known to be outdated or damaged: " + selected.suspectReason());
    }
    return new DirectoryAdoption(
        disk, selected, descriptor, selected.incarnation() != current.incarnation());
  }

  private static NodeMetadata readMetadata(Disk disk, String name) throws IOException {
    return new AtomicFile<>(disk, name, NodeMetadata.FILE_CODEC).read().value();
  }

  /** Returns whether the incarnation has any record or snapshot; throws if it is damaged. */
  private static boolean verifyData(Disk disk, NodeMetadata metadata) throws IOException {
    try (InactiveStorage storage = new InactiveStorage(disk, metadata)) {
      RecordDetector detector = new RecordDetector();
      storage.replayRecords(detector);
      List<Integer> shards = storage.getSnapshots().listShards();
      for (int shard : shards) {
        try (InputStream input = storage.getSnapshots().open(shard)) {
          input.transferTo(OutputStream.nullOutputStream());
        }
      }
      return detector.hasRecord || !shards.isEmpty();
    }
  }

  public int getNodeId() {
    return metadata.nodeId();
  }

  public byte[] getDescriptor() {
    return descriptor.clone();
  }

  /** Opens the selected incarnation for reading. */
  public InactiveStorage openStorage() {
    return new InactiveStorage(disk, metadata);
  }

  /** Returns whether {@link #commit} takes the files out of a quarantine. */
  public boolean isQuarantined() {
    return isQuarantined;
  }

  /** Records the present identity of every file, and replaces the descriptor. */
  public void commit(byte[] newDescriptor) throws IOException {
    FileNames names = new FileNames(metadata.incarnation());
    List<String> existingNames = disk.listFiles();
    for (String name : new UncheckedDisk(disk).listFiles()) {
      if (names.isOwnFile(name) && !existingNames.contains(name)) {
        disk.renameFile(FileNames.QUARANTINE_PREFIX + name, name);
      }
    }
    try (WalSegments segments = new WalSegments(disk, names, WalPages.PAGE_BYTES)) {
      segments.adoptFiles();
    }
    WalRecovery.adoptTailCopy(disk, names);
    SnapshotStore source = new ChunkedSnapshotStore(new UncheckedDisk(disk), names);
    SnapshotStore target = new ChunkedSnapshotStore(disk, names);
    for (int shard : source.listShards()) {
      try (InputStream input = source.open(shard)) {
        SnapshotStore.Writer writer = target.create(shard);
        input.transferTo(writer.getOutput());
        writer.publish();
      }
    }
    disk.createFile(FileNames.ADOPTED).close();
    new AtomicFile<>(disk, FileNames.METADATA, NodeMetadata.FILE_CODEC)
        .write(metadata.withDescriptor(newDescriptor));
  }

  private static final class RecordDetector implements NodeStorage.ReplayVisitor {
    boolean hasRecord;

    @Override
    public void visitRecord(long position, byte[] buffer, int offset, int length) {
      hasRecord = true;
    }

    @Override
    public void discardRecords() {
      hasRecord = false;
    }
  }
}
