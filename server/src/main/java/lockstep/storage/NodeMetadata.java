package lockstep.storage;

import java.util.ArrayList;
import java.util.List;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@link FileNames#METADATA}: whose data directory this is, and its history.
 *
 * @param boots the last {@link #MAX_BOOT_COUNT} starts of this incarnation, oldest first
 * @param suspectReason why the next start must discard this incarnation, or null
 * @param restoredClusterId the cluster for which a restore has uploaded snapshots, or 0
 */
record NodeMetadata(
    String clusterName,
    int nodeId,
    long incarnation,
    List<Boot> boots,
    byte @Nullable [] descriptor,
    @Nullable String suspectReason,
    long restoredClusterId) {
  static final Codec<NodeMetadata> FILE_CODEC = Codec.of(NodeMetadata.class);
  static final int MAX_BOOT_COUNT = 64;

  /**
   * One start of the node.
   *
   * @param id random, so that two starts from the same old files differ
   * @param recoveredPosition the end of the WAL that the previous boot left
   */
  record Boot(long counter, long id, long recoveredPosition) {}

  /** Stands in for lost metadata. With it, a scan of the WAL accepts the pages of every boot. */
  static NodeMetadata createSubstitute(long incarnation) {
    Boot boot = new Boot(Long.MAX_VALUE, 0, Long.MAX_VALUE);
    return new NodeMetadata("", 0, incarnation, List.of(boot), null, null, 0);
  }

  Boot getLastBoot() {
    return boots.get(boots.size() - 1);
  }

  NodeMetadata withBoot(long bootId, long recoveredPosition) {
    List<Boot> next = new ArrayList<>(boots);
    next.add(
        new Boot(boots.isEmpty() ? 1 : getLastBoot().counter() + 1, bootId, recoveredPosition));
    if (next.size() > MAX_BOOT_COUNT) {
      next.remove(0);
    }
    return new NodeMetadata(
        clusterName, nodeId, incarnation, next, descriptor, suspectReason, restoredClusterId);
  }

  NodeMetadata withDescriptor(byte[] nextDescriptor) {
    return new NodeMetadata(
        clusterName, nodeId, incarnation, boots, nextDescriptor, suspectReason, restoredClusterId);
  }

  NodeMetadata withSuspectReason(String reason) {
    return new NodeMetadata(
        clusterName, nodeId, incarnation, boots, descriptor, reason, restoredClusterId);
  }

  NodeMetadata withRestoredClusterId(long clusterId) {
    return new NodeMetadata(
        clusterName, nodeId, incarnation, boots, descriptor, suspectReason, clusterId);
  }

  /** Implements {@link NodeStorage#isBehind} for a log synced up to {@code currentPosition}. */
  boolean isBehind(long bootCounter, long bootId, long syncedPosition, long currentPosition) {
    for (Boot boot : boots) {
      if (boot.counter() == bootCounter && boot.id() != bootId) {
        return true;
      }
      if (boot.counter() > bootCounter) {
        return syncedPosition > boot.recoveredPosition();
      }
    }
    return bootCounter > getLastBoot().counter() || syncedPosition > currentPosition;
  }
}
