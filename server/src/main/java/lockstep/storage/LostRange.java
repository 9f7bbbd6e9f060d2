package lockstep.storage;

/**
 * Consecutive blocks of a segment that are missing or damaged, and the offsets of their values.
 *
 * @param firstOffset 0 if no intact block precedes them
 * @param endOffset {@link Long#MAX_VALUE} if no intact block follows them
 */
public record LostRange(
    long segmentId, int position, int endPosition, long firstOffset, long endOffset) {
  public static LostRange ofSegment(long segmentId) {
    return new LostRange(segmentId, 0, Integer.MAX_VALUE, 0, Long.MAX_VALUE);
  }

  public long countValues() {
    return endOffset - firstOffset;
  }

  public boolean isEmpty() {
    return position >= endPosition;
  }

  /** Returns the part of this range that precedes {@code block}. */
  public LostRange cutBefore(TopicBlock.Encoded block) {
    return new LostRange(
        segmentId, position, block.getPosition(), firstOffset, block.getFirstOffset());
  }

  /** Returns the part of this range that follows {@code block}. */
  public LostRange cutAfter(TopicBlock.Encoded block) {
    return new LostRange(
        segmentId, block.getEndPosition(), endPosition, block.getEndOffset(), endOffset);
  }
}
