package lockstep.wire;

import java.util.Arrays;

/**
 * One buffer for many interleaved byte sequences. Each is a chain of <i>spans</i>, and costs no
 * buffer of its own. Not thread-safe.
 */
public final class SpanBuffer {
  /** Stands for the last span of an empty chain. */
  public static final int NO_SPAN = -1;

  private final WireWriter writer = new WireWriter();
  private int[] starts = new int[8];

  /** By span, the next one of its chain. */
  private int[] nextSpans = new int[8];

  private int spanCount;

  /** Returns the writer, which appends to the span that {@link #extendChain} returned last. */
  public WireWriter getWriter() {
    return writer;
  }

  public int size() {
    return writer.size();
  }

  /** Directs the writer to the chain that ends in {@code lastSpan}, and returns its new end. */
  public int extendChain(int lastSpan) {
    if (lastSpan != NO_SPAN && lastSpan == spanCount - 1) {
      return lastSpan;
    } else if (lastSpan != NO_SPAN) {
      nextSpans[lastSpan] = spanCount;
    }
    if (spanCount == starts.length) {
      starts = Arrays.copyOf(starts, 2 * spanCount);
      nextSpans = Arrays.copyOf(nextSpans, 2 * spanCount);
    }
    starts[spanCount] = writer.size();
    nextSpans[spanCount] = NO_SPAN;
    return spanCount++;
  }

  /** Appends the chain that starts at {@code firstSpan} to {@code target}. */
  public void copyChain(int firstSpan, WireWriter target) {
    for (int span = firstSpan; span != NO_SPAN; span = nextSpans[span]) {
      int end = span + 1 < spanCount ? starts[span + 1] : writer.size();
      target.writeRaw(writer.getBuffer(), starts[span], end - starts[span]);
    }
  }

  public void clear() {
    writer.clear();
    spanCount = 0;
  }
}
