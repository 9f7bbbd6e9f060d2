package lockstep.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import lockstep.wire.Crc32c;

/**
 * The layout of the WAL, which is one sequence of 4 KiB pages. A position is a byte offset in that
 * sequence. Methods take an array and the offset of a page in it.
 *
 * <p>A record is its length plus one (so that zero is padding) and its bytes, which may continue on
 * following pages. Because every page starts with a header, no record can imitate one, and pages
 * left in a recycled segment are recognized by their position.
 *
 * <p>A write is padded to whole pages, so it never shares a sector with synced data. Integers are
 * little-endian.
 *
 * <pre>
 * Offset  Bytes  Field
 *      0      4  CRC-32C of the rest of the page, XOR a hash of the incarnation
 *      4      2  format version
 *      6      2  bytes after the header that continue a record from the previous page
 *      8      8  counter of the boot that wrote the page
 *     16      8  position of the page
 *     24      8  position up to which the WAL was synced before this write
 *     32   4064  records, each with a length of 4 bytes
 * </pre>
 */
final class WalPages {
  static final int PAGE_BYTES = 4096;
  static final int HEADER_BYTES = 32;
  static final int PAYLOAD_BYTES = PAGE_BYTES - HEADER_BYTES;
  static final int LENGTH_BYTES = Integer.BYTES;

  private static final int VERSION_OFFSET = 4;
  private static final int CONTINUATION_OFFSET = 6;
  private static final int BOOT_COUNTER_OFFSET = 8;
  private static final int POSITION_OFFSET = 16;
  private static final int SYNCED_POSITION_OFFSET = 24;

  private static final VarHandle SHORT = createView(short[].class);
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle LONG = createView(long[].class);

  private WalPages() {}

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }

  static long roundUp(long byteCount) {
    return (byteCount + PAGE_BYTES - 1) & -PAGE_BYTES;
  }

  /**
   * Completes the header of a page whose payload is final.
   *
   * @param syncedPosition the position below which the log was durable before this page was written
   */
  static void sealPage(
      byte[] bytes,
      int page,
      long incarnation,
      long bootCounter,
      long position,
      long syncedPosition) {
    SHORT.set(bytes, page + VERSION_OFFSET, (short) DiskFormat.VERSION);
    LONG.set(bytes, page + BOOT_COUNTER_OFFSET, bootCounter);
    LONG.set(bytes, page + POSITION_OFFSET, position);
    LONG.set(bytes, page + SYNCED_POSITION_OFFSET, syncedPosition);
    INT.set(bytes, page, computeChecksum(bytes, page, incarnation));
  }

  static boolean hasValidChecksum(byte[] bytes, int page, long incarnation) {
    return getVersion(bytes, page) != 0
        && (int) INT.get(bytes, page) == computeChecksum(bytes, page, incarnation);
  }

  /** Returns whether the page is intact and was written at {@code position}. */
  static boolean isValidAt(byte[] bytes, int page, long incarnation, long position) {
    return getPosition(bytes, page) == position && hasValidChecksum(bytes, page, incarnation);
  }

  private static int computeChecksum(byte[] bytes, int page, long incarnation) {
    return Crc32c.computeChecksum(bytes, page + Integer.BYTES, PAGE_BYTES - Integer.BYTES)
        ^ Long.hashCode(incarnation);
  }

  static int getVersion(byte[] bytes, int page) {
    return (short) SHORT.get(bytes, page + VERSION_OFFSET);
  }

  static long getPosition(byte[] bytes, int page) {
    return (long) LONG.get(bytes, page + POSITION_OFFSET);
  }

  static long getBootCounter(byte[] bytes, int page) {
    return (long) LONG.get(bytes, page + BOOT_COUNTER_OFFSET);
  }

  static long getSyncedPosition(byte[] bytes, int page) {
    return (long) LONG.get(bytes, page + SYNCED_POSITION_OFFSET);
  }

  /** Returns how many bytes after the header belong to a record that began on an earlier page. */
  static int getContinuationBytes(byte[] bytes, int page) {
    return (short) SHORT.get(bytes, page + CONTINUATION_OFFSET);
  }

  static void setContinuationBytes(byte[] bytes, int page, int byteCount) {
    SHORT.set(bytes, page + CONTINUATION_OFFSET, (short) byteCount);
  }

  /** Returns the length of the record at {@code offset}, or -1 for padding. */
  static int getRecordLength(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset) - 1;
  }

  static void setRecordLength(byte[] bytes, int offset, int length) {
    INT.set(bytes, offset, length + 1);
  }
}
