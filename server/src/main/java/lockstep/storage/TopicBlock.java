package lockstep.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lockstep.wire.Crc32c;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive values of a partition, at a position of a segment file. Every replica derives the
 * same bytes for it from the log.
 *
 * <p>The encoding is a CRC-32C of the rest, {@code byteCount}, the segment id, the position, the
 * first offset and the count of values; then the time, length and bytes of each value; then zeros.
 *
 * @param byteCount the encoded size, which is padded so that no write shares a sector with the last
 * @param firstOffset the number of values that the partition got before the first of these
 * @param timesMillis when each value was put
 */
@SuppressWarnings("ArrayRecordComponent")
public record TopicBlock(
    long segmentId,
    int position,
    int byteCount,
    long firstOffset,
    long[] timesMillis,
    List<byte[]> values) {
  public static final int HEADER_BYTES = 32;
  public static final int VALUE_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** Above the size of any block. It bounds what a damaged length makes a reader allocate. */
  private static final int MAX_BYTES = 8 << 20;

  private static final int LENGTH_OFFSET = 4;
  private static final int SEGMENT_OFFSET = 8;
  private static final int POSITION_OFFSET = 16;
  private static final int FIRST_VALUE_OFFSET = 20;
  private static final int COUNT_OFFSET = 28;

  /** A verified block in its stored form. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Encoded(byte[] bytes) {
    /** Verifies {@code bytes}. */
    public static Encoded verify(byte[] bytes) throws DamagedStorageException {
      if (bytes.length < HEADER_BYTES
          || readLength(bytes) != bytes.length
          || ByteBuffer.wrap(bytes).getInt() != computeChecksum(bytes)) {
        throw new DamagedStorageException("a block of a topic fails its checksum");
      }
      return new Encoded(bytes);
    }

    public static List<Encoded> verifyAll(List<byte[]> encodings) throws DamagedStorageException {
      List<Encoded> blocks = new ArrayList<>();
      for (byte[] bytes : encodings) {
        blocks.add(verify(bytes));
      }
      return blocks;
    }

    /** Reads the next block of {@code input}, or returns null at its end. */
    public static @Nullable Encoded read(InputStream input) throws IOException {
      byte[] header = input.readNBytes(HEADER_BYTES);
      if (header.length == 0) {
        return null;
      }
      byte[] bytes = Arrays.copyOf(header, readLength(Arrays.copyOf(header, HEADER_BYTES)));
      int bodyBytes = input.readNBytes(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
      if (header.length + bodyBytes < bytes.length) {
        throw new DamagedStorageException("a block of a topic is truncated");
      }
      return verify(bytes);
    }

    public long getSegmentId() {
      return ByteBuffer.wrap(bytes).getLong(SEGMENT_OFFSET);
    }

    public int getPosition() {
      return ByteBuffer.wrap(bytes).getInt(POSITION_OFFSET);
    }

    public int getEndPosition() {
      return getPosition() + bytes.length;
    }

    long getFirstOffset() {
      return ByteBuffer.wrap(bytes).getLong(FIRST_VALUE_OFFSET);
    }

    long getEndOffset() {
      return getFirstOffset() + ByteBuffer.wrap(bytes).getInt(COUNT_OFFSET);
    }

    boolean isFiller() {
      return getEndOffset() == getFirstOffset();
    }

    /** Returns this block at the same position of segment {@code segmentId}. */
    public Encoded withSegmentId(long segmentId) {
      ByteBuffer copy = ByteBuffer.wrap(bytes.clone()).putLong(SEGMENT_OFFSET, segmentId);
      return new Encoded(copy.putInt(0, computeChecksum(copy.array())).array());
    }

    public TopicBlock decode() {
      ByteBuffer buffer = ByteBuffer.wrap(bytes).position(FIRST_VALUE_OFFSET);
      long firstOffset = buffer.getLong();
      long[] timesMillis = new long[buffer.getInt()];
      List<byte[]> values = new ArrayList<>(timesMillis.length);
      for (int index = 0; index < timesMillis.length; index++) {
        timesMillis[index] = buffer.getLong();
        byte[] value = new byte[buffer.getInt()];
        buffer.get(value);
        values.add(value);
      }
      return new TopicBlock(
          getSegmentId(), getPosition(), bytes.length, firstOffset, timesMillis, values);
    }
  }

  /**
   * Returns whether this block only takes the position of lost ones. Its first offset is then the
   * one after their values. Only a shard of version 5 or later has such blocks.
   */
  public boolean isFiller() {
    return values.isEmpty();
  }

  public Encoded encode() {
    ByteBuffer buffer = ByteBuffer.allocate(byteCount).position(LENGTH_OFFSET);
    buffer.putInt(byteCount).putLong(segmentId).putInt(position);
    buffer.putLong(firstOffset).putInt(values.size());
    for (int index = 0; index < values.size(); index++) {
      buffer.putLong(timesMillis[index]).putInt(values.get(index).length).put(values.get(index));
    }
    return new Encoded(buffer.putInt(0, computeChecksum(buffer.array())).array());
  }

  /** Returns whether the header at {@code index} of {@code buffer} names that location. */
  static boolean hasHeader(ByteBuffer buffer, int index, long segmentId, int position) {
    return buffer.getInt(index + POSITION_OFFSET) == position
        && buffer.getLong(index + SEGMENT_OFFSET) == segmentId;
  }

  /** Returns the size of the block that starts with {@code header}. */
  static int readLength(byte[] header) throws DamagedStorageException {
    int length = ByteBuffer.wrap(header).getInt(LENGTH_OFFSET);
    if (length < HEADER_BYTES || length > MAX_BYTES) {
      throw new DamagedStorageException("a block of a topic has the invalid length " + length);
    }
    return length;
  }

  private static int computeChecksum(byte[] bytes) {
    return Crc32c.computeChecksum(bytes, LENGTH_OFFSET, bytes.length - LENGTH_OFFSET);
  }
}
