package lockstep.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import lockstep.wire.Crc32c;

/**
 * Writes a file as chunks: a checksum, a length and up to 64 KiB of data. Each checksum also covers
 * the previous one, which fixes the order. An empty chunk ends the file. Closing the stream does
 * nothing; {@link #finish} completes the file.
 */
final class ChunkOutputStream extends OutputStream {
  static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final int MAX_CHUNK_BYTES = 64 * 1024;

  /** A sync of the WAL can wait for any dirty data on the device, so little may accumulate. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  private final Disk.File file;
  private final ByteBuffer chunk = ByteBuffer.allocate(MAX_CHUNK_BYTES).position(HEADER_BYTES);
  private int previousChecksum;
  private long fileOffset;
  private long syncedOffset;
  private boolean hasFailed;

  ChunkOutputStream(Disk.File file) {
    this.file = file;
  }

  @Override
  public void write(int value) throws IOException {
    if (!chunk.hasRemaining()) {
      writeChunk();
    }
    chunk.put((byte) value);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, source.length);
    for (int copied = 0; copied < length; ) {
      if (!chunk.hasRemaining()) {
        writeChunk();
      }
      int count = Math.min(length - copied, chunk.remaining());
      chunk.put(source, offset + copied, count);
      copied += count;
    }
  }

  /** Writes the remaining data and the final chunk, and syncs. */
  void finish() throws IOException {
    if (chunk.position() > HEADER_BYTES) {
      writeChunk();
    }
    writeChunk();
    syncFile();
  }

  private void writeChunk() throws IOException {
    if (hasFailed) {
      throw new IOException("an earlier write or sync of the snapshot failed");
    }
    int size = chunk.position();
    chunk.putInt(0, previousChecksum).putInt(Integer.BYTES, size - HEADER_BYTES);
    previousChecksum = Crc32c.computeChecksum(chunk.array(), 0, size);
    chunk.putInt(0, previousChecksum).position(HEADER_BYTES);
    hasFailed = true;
    file.write(fileOffset, ByteBuffer.wrap(chunk.array(), 0, size));
    hasFailed = false;
    fileOffset += size;
    if (fileOffset - syncedOffset >= MAX_UNSYNCED_BYTES) {
      syncFile();
    }
  }

  private void syncFile() throws IOException {
    // A second sync could succeed although the kernel dropped the data of the first.
    hasFailed = true;
    file.sync();
    hasFailed = false;
    syncedOffset = fileOffset;
  }
}
