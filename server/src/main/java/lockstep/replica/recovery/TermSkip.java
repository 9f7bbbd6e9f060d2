package lockstep.replica.recovery;

import lockstep.shard.link.Epochs;

/**
 * The increase of the term by which a shard records that an operator has accepted a loss. After a
 * rollback two commands can choose the same {@code linkEpoch}, so {@code unixSeconds} selects a
 * range of terms within it, which then almost always differs.
 */
public record TermSkip(int linkEpoch, long unixSeconds) {
  /** Terms that an absent voter may have used. Reusing one would hide a conflict with its log. */
  static final long MIN_TERM_COUNT = 1 << 16;

  private static final long RANGE_MASK = 0x3FFL << Epochs.TERM_RANGE_SHIFT;
  private static final long SECONDS_PER_RANGE = 4;

  /** The highest indexes stay unused, so that elections do not carry into the link epoch. */
  private static final long RANGE_COUNT = 1000;

  /** Returns the term after which a shard continues whose highest known term is {@code term}. */
  long skipTerms(long term) {
    long minTerm = term + MIN_TERM_COUNT;
    long rangeOffset =
        Math.floorMod(unixSeconds / SECONDS_PER_RANGE, RANGE_COUNT) << Epochs.TERM_RANGE_SHIFT;
    return Math.max(
        minTerm, (Epochs.raiseLinkEpoch(minTerm, linkEpoch) & ~RANGE_MASK) + rangeOffset);
  }
}
