package lockstep.resource;

import lockstep.invariant.Invariants;

/**
 * Every threshold that derives from {@code disk-reserve}. As the free space falls, a node refuses
 * growth, becomes critical, and stops large and then small catch-ups.
 *
 * @param reserveBytes free space below which growth is refused
 * @param criticalBytes free space below which the level is {@link ResourceLevel#CRITICAL}
 * @param largeCatchUpBytes free space that a large catch-up leaves, besides one WAL segment
 * @param smallCatchUpBytes free space that a small catch-up leaves
 * @param inPlaceCatchUpBytes free space that entries which need no new WAL file leave
 * @param smallSnapshotBytes the size up to which a fetched snapshot is a small catch-up
 * @param resumeMarginBytes free space above the reserve from which growth is admitted again
 * @param throttledLogBytes what all shards under disk pressure may log per tick
 */
public record DiskThresholds(
    long reserveBytes,
    long criticalBytes,
    long largeCatchUpBytes,
    long smallCatchUpBytes,
    long inPlaceCatchUpBytes,
    long smallSnapshotBytes,
    long resumeMarginBytes,
    long throttledLogBytes) {
  private static final long MIN_THROTTLED_LOG_BYTES = 128 << 10;

  public DiskThresholds {
    Invariants.checkOrder("criticalBytes", criticalBytes, "reserveBytes", reserveBytes);
    Invariants.checkOrder("largeCatchUpBytes", largeCatchUpBytes, "criticalBytes", criticalBytes);
    Invariants.checkOrder(
        "smallCatchUpBytes", smallCatchUpBytes, "largeCatchUpBytes", largeCatchUpBytes);
    Invariants.checkOrder(
        "smallSnapshotBytes", smallSnapshotBytes, "smallCatchUpBytes", smallCatchUpBytes);
    Invariants.checkOrder(
        "inPlaceCatchUpBytes", inPlaceCatchUpBytes, "smallCatchUpBytes", smallCatchUpBytes);
  }

  public static DiskThresholds fromReserve(long reserveBytes) {
    return new DiskThresholds(
        reserveBytes,
        /* criticalBytes= */ reserveBytes / 2,
        /* largeCatchUpBytes= */ reserveBytes / 4,
        /* smallCatchUpBytes= */ reserveBytes / 32,
        /* inPlaceCatchUpBytes= */ reserveBytes / 1024,
        /* smallSnapshotBytes= */ reserveBytes / 512,
        /* resumeMarginBytes= */ reserveBytes / 8,
        /* throttledLogBytes= */ Math.max(MIN_THROTTLED_LOG_BYTES, reserveBytes / 512));
  }
}
