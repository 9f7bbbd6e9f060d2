package lockstep.protocol;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A point in the order in which a shard scans its objects: by position, and then by name. The order
 * depends only on the names, so a cursor is valid on every replica, at any time.
 *
 * @param position the bits of {@link ObjectName#hashCode} in reverse, so that each bucket of a hash
 *     table of any capacity is one range of positions
 * @param name null for the point before all names with that position
 */
public record ScanCursor(long position, @Nullable ObjectName name)
    implements Comparable<ScanCursor> {
  public static final long POSITION_COUNT = 1L << Integer.SIZE;
  public static final ScanCursor START = new ScanCursor(0, null);
  public static final ScanCursor END = new ScanCursor(POSITION_COUNT, null);

  private static final Comparator<ScanCursor> ORDER =
      Comparator.comparingLong(ScanCursor::position)
          .thenComparing(ScanCursor::name, Comparator.nullsFirst(Comparator.naturalOrder()));

  public ScanCursor {
    if (position < 0 || position > POSITION_COUNT) {
      throw new IllegalArgumentException(
          "a scan position is from 0 to " + POSITION_COUNT + ", not " + position);
    }
  }

  public static ScanCursor of(ObjectName name) {
    return new ScanCursor(Integer.toUnsignedLong(Integer.reverse(name.hashCode())), name);
  }

  /** Returns whether this is after {@code start}, and not after {@code end}. */
  public boolean isInRange(ScanCursor start, ScanCursor end) {
    return compareTo(start) > 0 && compareTo(end) <= 0;
  }

  @Override
  public int compareTo(ScanCursor other) {
    return ORDER.compare(this, other);
  }
}
