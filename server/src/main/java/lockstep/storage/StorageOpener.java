package lockstep.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a data directory is sound, and recovers or replaces its incarnation. Writing the
 * metadata file is the commit point of both, and every other step can be repeated after a crash.
 */
final class StorageOpener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeStorage.class);

  /** {@code metadata} is durable and includes the current boot. */
  record OpenedDirectory(NodeMetadata metadata, WalSegments segments) {}

  private final Disk disk;
  private final AtomicFile<NodeMetadata> metadataFile;
  private final NodeStorage.Options options;
  private final RandomGenerator random;

  StorageOpener(
      AtomicFile<NodeMetadata> metadataFile, NodeStorage.Options options, RandomGenerator random) {
    this.disk = metadataFile.disk();
    this.metadataFile = metadataFile;
    this.options = options;
    this.random = random;
  }

  OpenedDirectory open(NodeStorage.ReplayVisitor visitor) throws IOException {
    // A process that crashed may have left a rename that is visible but not yet durable.
    disk.syncDirectory();
    if (!metadataFile.exists() && disk.listFiles().stream().noneMatch(FileNames::isDataFile)) {
      LOGGER.info("Node {} starts with an empty data directory", options.nodeId());
      return createIncarnation(null);
    }
    byte[] descriptor = null;
    boolean hasReplayStarted = false;
    try {
      AtomicFile.Content<NodeMetadata> content = metadataFile.read();
      NodeMetadata metadata = content.value();
      requireOwnDirectory(metadata);
      descriptor = metadata.descriptor();
      FileIdentities.requireOriginal(disk, metadataFile.name(), content.identity());
      if (metadata.suspectReason() != null) {
        throw new DamagedStorageException(metadata.suspectReason());
      }
      hasReplayStarted = true;
      return recoverIncarnation(metadata, visitor);
    } catch (DamagedStorageException damage) {
      LOGGER.warn(
          "Node {} cannot trust its data directory: {}. It renames the files to {}* and copies its"
              + " replicas from the other servers. If the whole cluster was moved or copied, stop all servers and run `lockstep adopt`",
          options.nodeId(),
          damage.getMessage(),
          FileNames.QUARANTINE_PREFIX);
      if (hasReplayStarted) {
        visitor.discardRecords();
      }
      return createIncarnation(descriptor);
    }
  }

  private void requireOwnDirectory(NodeMetadata metadata) throws IOException {
    if (!metadata.clusterName().equals(options.clusterName())
        || metadata.nodeId() != options.nodeId()) {
      throw new IOException(
          "the data directory belongs to "
              + describeNode(metadata.nodeId(), metadata.clusterName())
              + ", but this server is "
              + describeNode(options.nodeId(), options.clusterName())
              + ": correct the node id and the cluster name, or use another data directory");
    }
  }

  private static String describeNode(int nodeId, String clusterName) {
    return "node " + nodeId + " of cluster \"" + clusterName + "\"";
  }

  private OpenedDirectory recoverIncarnation(
      NodeMetadata metadata, NodeStorage.ReplayVisitor visitor) throws IOException {
    FileNames names = new FileNames(metadata.incarnation());
    WalSegments segments = new WalSegments(disk, names, options.walSegmentBytes());
    try {
      segments.load();
      long endPosition = new WalRecovery(disk, metadata, segments, visitor).recover();
      segments.deleteUnlistedFiles();
      return commitBoot(metadata, segments, endPosition);
    } catch (IOException | RuntimeException failure) {
      segments.close();
      throw failure;
    }
  }

  private OpenedDirectory createIncarnation(byte @Nullable [] descriptor) throws IOException {
    FileNames names = new FileNames(generateId());
    if (metadataFile.exists()) {
      try (Disk.File copy = disk.createFile(names.getReplacedMetadataName())) {
        copy.write(0, ByteBuffer.wrap(metadataFile.readBytes()));
        copy.sync();
      }
    }
    NodeMetadata metadata =
        new NodeMetadata(
            options.clusterName(),
            options.nodeId(),
            names.incarnation(),
            List.of(),
            descriptor,
            null,
            0);
    WalSegments segments = new WalSegments(disk, names, options.walSegmentBytes());
    try {
      segments.create();
      return commitBoot(metadata, segments, 0);
    } catch (IOException | RuntimeException failure) {
      segments.close();
      throw failure;
    }
  }

  private OpenedDirectory commitBoot(NodeMetadata previous, WalSegments segments, long endPosition)
      throws IOException {
    NodeMetadata metadata = previous.withBoot(generateId(), endPosition);
    metadataFile.write(metadata);
    FileNames names = new FileNames(metadata.incarnation());
    for (String name : disk.listFiles()) {
      if (FileNames.isDataFile(name) && !names.isOwnFile(name)) {
        disk.renameFile(name, FileNames.QUARANTINE_PREFIX + name);
      } else if (names.isOwnFile(name) && name.endsWith(FileNames.TEMPORARY_SUFFIX)) {
        disk.deleteFile(name);
      }
    }
    return new OpenedDirectory(metadata, segments);
  }

  /** Returns a random positive number, which leaves 0 to mean "none" in messages. */
  private long generateId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
