package lockstep.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.cluster.ClusterDescriptor;
import lockstep.replica.wal.SnapshotFormat;
import lockstep.replica.wal.WalReplay;
import lockstep.storage.DirectoryAdoption;
import lockstep.storage.FileDisk;
import lockstep.storage.InactiveStorage;
import lockstep.storage.LostRange;
import lockstep.storage.SegmentManifest;
import lockstep.storage.SegmentScanner;
import lockstep.storage.VersionPromise;
import lockstep.transport.Address;
import lockstep.wire.FormatVersion;

/**
 * Prepares the copied data directories of a stopped cluster for their servers.
 *
 * <p>It verifies every checksum, and that no snapshot or block of a topic is missing, before it
 * changes anything. It takes the files of a server that was started on the copy out of their
 * quarantine, unless that server has received replicas since.
 */
public final class ClusterMove {
  /** {@code wasQuarantined}: a server had been started on the copy, and its files are back. */
  public record Adopted(int nodeId, long clusterId, boolean wasQuarantined) {}

  private ClusterMove() {}

  /** Verifies and adopts {@code directory}, and gives the nodes in {@code addresses} new ones. */
  public static Adopted adoptDirectory(Path directory, Map<Integer, Address> addresses)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException(directory + " is not a directory: name a server's data directory");
    }
    try (FileDisk disk = FileDisk.open(directory)) {
      // Throws if the directory needs a later release.
      var unused = new VersionPromise(disk, FormatVersion.SUPPORTED.newest());
      DirectoryAdoption adoption = DirectoryAdoption.prepare(disk);
      ClusterDescriptor descriptor =
          changeAddresses(ClusterDescriptor.decodeStored(adoption.getDescriptor()), addresses);
      try (InactiveStorage storage = adoption.openStorage()) {
        // Throws if a shard's log does not fit its snapshot.
        WalReplay replay = new WalReplay();
        storage.replayRecords(replay);
        replay.finish(descriptor, storage.getSnapshots());
        verifySegments(storage);
      }
      adoption.commit(ClusterDescriptor.CODEC.encode(descriptor));
      return new Adopted(adoption.getNodeId(), descriptor.clusterId(), adoption.isQuarantined());
    } catch (IOException failure) {
      throw new IOException("cannot adopt " + directory + ": " + failure.getMessage(), failure);
    }
  }

  /** The WAL has the blocks that no snapshot lists. */
  private static void verifySegments(InactiveStorage storage) throws IOException {
    for (int shard : storage.getSnapshots().listShards()) {
      SegmentScanner scanner = storage.createScanner(shard);
      for (SegmentManifest.Extent extent :
          SnapshotFormat.readManifest(storage.getSnapshots(), shard).extents()) {
        List<LostRange> ranges = scanner.findDamage(extent);
        if (!ranges.isEmpty()) {
          throw new IOException(
              "the topic file %s is missing, truncated or damaged at offset %d: copy it again. If the original is damaged too, first run the cluster on the originals until `status` is healthy"
                  .formatted(scanner.getFileName(extent.segmentId()), ranges.get(0).position()));
        }
      }
    }
  }

  private static ClusterDescriptor changeAddresses(
      ClusterDescriptor descriptor, Map<Integer, Address> addresses) {
    List<ClusterDescriptor.NodeDescriptor> changedNodes = new ArrayList<>();
    addresses.forEach(
        (nodeId, address) -> {
          ClusterDescriptor.NodeDescriptor node = descriptor.findNode(nodeId);
          if (node == null) {
            throw new IllegalArgumentException("the cluster has no node " + nodeId);
          } else if (!node.address().equals(address)) {
            changedNodes.add(
                new ClusterDescriptor.NodeDescriptor(
                    nodeId, address, node.zone(), node.state(), node.version() + 1));
          }
        });
    ClusterDescriptor changed = descriptor.merge(changedNodes);
    Set<Address> usedAddresses = new HashSet<>();
    for (ClusterDescriptor.NodeDescriptor node : changed.getCurrentNodes()) {
      if (!usedAddresses.add(node.address())) {
        throw new IllegalArgumentException(
            "two nodes would have the address " + node.address() + ": give each its own");
      }
    }
    return changed;
  }
}
