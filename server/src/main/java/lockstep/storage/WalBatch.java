package lockstep.storage;

import static lockstep.storage.WalPages.HEADER_BYTES;
import static lockstep.storage.WalPages.LENGTH_BYTES;
import static lockstep.storage.WalPages.PAGE_BYTES;
import static lockstep.storage.WalPages.PAYLOAD_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The records of one write, laid out in pages. The pages are in chunks, because a heap with many
 * large values may have no contiguous space for one array. Not thread-safe.
 */
final class WalBatch {
  /** The node delays requests long before this many bytes are waiting for the disk. */
  static final int MAX_BYTES = 1 << 30;

  private static final int CHUNK_BYTES = 64 * PAGE_BYTES;
  private static final int MAX_RETAINED_CHUNK_COUNT = 16;

  private final List<byte[]> chunks = new ArrayList<>();
  private int size;

  int getSize() {
    return size;
  }

  /** Returns the pages, as consecutive buffers that each start at index 0 of their array. */
  List<ByteBuffer> getBuffers() {
    List<ByteBuffer> buffers = new ArrayList<>(1);
    for (int offset = 0; offset < size; offset += CHUNK_BYTES) {
      buffers.add(
          ByteBuffer.wrap(
              chunks.get(offset / CHUNK_BYTES), 0, Math.min(CHUNK_BYTES, size - offset)));
    }
    return buffers;
  }

  /** Adds the first {@code length} bytes of {@code record}; returns its offset in the batch. */
  int append(byte[] record, int length) {
    long requiredBytes =
        (long) size + length + (length / PAYLOAD_BYTES + 2L) * HEADER_BYTES + 2 * PAGE_BYTES;
    if (requiredBytes > MAX_BYTES) {
      throw new IllegalStateException(
          requiredBytes + " bytes wait for the WAL, above the limit of " + MAX_BYTES);
    }
    if (getFreePageBytes() < LENGTH_BYTES) {
      padPage();
      startPage(0);
    }
    int recordOffset = size;
    WalPages.setRecordLength(getOpenChunk(), size % CHUNK_BYTES, length);
    size += LENGTH_BYTES;
    for (int copied = 0; copied < length; ) {
      if (getFreePageBytes() == 0) {
        startPage(Math.min(length - copied, PAYLOAD_BYTES));
      }
      int count = Math.min(length - copied, getFreePageBytes());
      System.arraycopy(record, copied, getOpenChunk(), size % CHUNK_BYTES, count);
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
    if (chunks.size() > MAX_RETAINED_CHUNK_COUNT) {
      chunks.subList(MAX_RETAINED_CHUNK_COUNT, chunks.size()).clear();
    }
  }

  private byte[] getOpenChunk() {
    return chunks.get(size / CHUNK_BYTES);
  }

  private int getFreePageBytes() {
    return -size & (PAGE_BYTES - 1);
  }

  private void startPage(int continuationBytes) {
    if (size / CHUNK_BYTES == chunks.size()) {
      chunks.add(new byte[CHUNK_BYTES]);
    }
    WalPages.setContinuationBytes(getOpenChunk(), size % CHUNK_BYTES, continuationBytes);
    size += HEADER_BYTES;
  }

  private void padPage() {
    int freeBytes = getFreePageBytes();
    if (freeBytes > 0) {
      Arrays.fill(getOpenChunk(), size % CHUNK_BYTES, size % CHUNK_BYTES + freeBytes, (byte) 0);
      size += freeBytes;
    }
  }
}
