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
 */
record NodeMetadata(
    String clusterName,
    int nodeId,
    long incarnation,
    List<Boot> boots,
    byte @Nullable [] descriptor,
    @Nullable String suspectReason) {
  static final Codec<NodeMetadata> FILE_CODEC = Codec.of(NodeMetadata.class);
  static final int MAX_BOOT_COUNT = 64;

  /**
   * One start of the node.
   *
   * @param id random, so that two starts from the same old files differ
   * @param recoveredPosition the end of the WAL that the previous boot left
   */
  record Boot(long counter, long id, long recoveredPosition) {}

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
    return new NodeMetadata(clusterName, nodeId, incarnation, next, descriptor, suspectReason);
  }

  NodeMetadata withDescriptor(byte[] nextDescriptor) {
    return new NodeMetadata(clusterName, nodeId, incarnation, boots, nextDescriptor, suspectReason);
  }

  NodeMetadata withSuspectReason(String reason) {
    return new NodeMetadata(clusterName, nodeId, incarnation, boots, descriptor, reason);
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
