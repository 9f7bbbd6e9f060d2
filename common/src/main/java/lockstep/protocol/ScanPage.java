package lockstep.protocol;

import java.util.List;

/** The matching objects of one shard after a request's cursor, up to and including {@code end}. */
public record ScanPage(List<Entry> entries, ScanCursor end) {
  /** An atom or a ref. {@code value} is encoded, or empty if the scan omits values. */
  public record Entry(ObjectName name, ObjectKind kind, byte[] value) {
    private static final int OVERHEAD_BYTES = 96;

    /** Returns the approximate size on the heap. */
    public int countBytes() {
      return OVERHEAD_BYTES + name.getBytes().length + value.length;
    }
  }

  public boolean isLast() {
    return end.equals(ScanCursor.END);
  }

  public int countBytes() {
    return entries.stream().mapToInt(Entry::countBytes).sum();
  }
}
