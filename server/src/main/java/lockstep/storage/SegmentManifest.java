package lockstep.storage;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import lockstep.wire.Codec;

/**
 * The segment files that one state of a shard refers to.
 *
 * @param lastSegmentId a segment up to this id that is not listed has been deleted for good
 * @param extents in the order of their ids
 */
public record SegmentManifest(long lastSegmentId, List<Extent> extents) {
  public static final SegmentManifest EMPTY = new SegmentManifest(0, List.of());
  public static final Codec<SegmentManifest> CODEC = Codec.of(SegmentManifest.class);

  /** The first {@code byteCount} bytes of a segment, which are whole blocks. */
  public record Extent(long segmentId, int byteCount) {}

  /** Returns whether this state has deleted {@code segmentId}. */
  boolean hasDeleted(long segmentId) {
    return segmentId <= lastSegmentId
        && Collections.binarySearch(
                extents, new Extent(segmentId, 0), Comparator.comparingLong(Extent::segmentId))
            < 0;
  }
}
