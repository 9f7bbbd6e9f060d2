package lockstep.storage;

import static lockstep.storage.WalPages.HEADER_BYTES;
import static lockstep.storage.WalPages.LENGTH_BYTES;
import static lockstep.storage.WalPages.PAGE_BYTES;
import static lockstep.storage.WalPages.PAYLOAD_BYTES;

import java.util.Arrays;

/** The records of one write, laid out in pages. Not thread-safe. */
final class WalBatch {
  /** The node delays requests long before this many bytes are waiting for the disk. */
  static final int MAX_BYTES = 1 << 30;

  private static final int INITIAL_CAPACITY = 4 * PAGE_BYTES;
  private static final int MAX_RETAINED_CAPACITY = 16 << 20;

  private byte[] bytes = new byte[INITIAL_CAPACITY];
  private int size;

  byte[] getBytes() {
    return bytes;
  }

  int getSize() {
    return size;
  }

  /** Adds the first {@code length} bytes of {@code record}; returns its offset in the batch. */
  int append(byte[] record, int length) {
    ensureCapacity(length + (length / PAYLOAD_BYTES + 2L) * HEADER_BYTES + PAGE_BYTES);
    if (getFreePageBytes() < LENGTH_BYTES) {
      padPage();
      startPage(0);
    }
    int recordOffset = size;
    WalPages.setRecordLength(bytes, size, length);
    size += LENGTH_BYTES;
    for (int copied = 0; copied < length; ) {
      if (getFreePageBytes() == 0) {
        startPage(Math.min(length - copied, PAYLOAD_BYTES));
      }
      int count = Math.min(length - copied, getFreePageBytes());
      System.arraycopy(record, copied, bytes, size, count);
      copied += count;
      size += count;
    }
    return recordOffset;
  }

  /** Pads the batch to whole pages. A batch with no record becomes one empty page. */
  void finish() {
    if (size == 0) {
      startPage(0);
    }
    padPage();
  }

  void clear() {
    size = 0;
    if (bytes.length > MAX_RETAINED_CAPACITY) {
      bytes = new byte[INITIAL_CAPACITY];
    }
  }

  private int getFreePageBytes() {
    return -size & (PAGE_BYTES - 1);
  }

  private void startPage(int continuationBytes) {
    WalPages.setContinuationBytes(bytes, size, continuationBytes);
    size += HEADER_BYTES;
  }

  private void padPage() {
    int end = size + getFreePageBytes();
    Arrays.fill(bytes, size, end, (byte) 0);
    size = end;
  }

  private void ensureCapacity(long extraBytes) {
    long required = WalPages.roundUp(size + extraBytes);
    if (required > MAX_BYTES) {
      throw new IllegalStateException(
          required + " bytes wait for the WAL, above the limit of " + MAX_BYTES);
    }
    if (required > bytes.length) {
      bytes =
          Arrays.copyOf(bytes, (int) Math.min(MAX_BYTES, Math.max(required, 2L * bytes.length)));
    }
  }
}
