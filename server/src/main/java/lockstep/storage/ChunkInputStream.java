package lockstep.storage;

import static lockstep.storage.ChunkOutputStream.HEADER_BYTES;
import static lockstep.storage.ChunkOutputStream.MAX_CHUNK_BYTES;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import lockstep.wire.Crc32c;

/** Reads what {@link ChunkOutputStream} wrote, and returns no byte of an unverified chunk. */
final class ChunkInputStream extends InputStream {
  private final Disk.File file;
  private final String name;
  private final byte[] chunk = new byte[MAX_CHUNK_BYTES];
  private int chunkOffset;
  private int chunkSize;
  private int previousChecksum;
  private long fileOffset;

  ChunkInputStream(Disk.File file, String name) {
    this.file = file;
    this.name = name;
  }

  @Override
  public int read() throws IOException {
    return fillChunk() ? chunk[chunkOffset++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, target.length);
    if (length == 0) {
      return 0;
    }
    if (!fillChunk()) {
      return -1;
    }
    int count = Math.min(length, chunkSize - chunkOffset);
    System.arraycopy(chunk, chunkOffset, target, offset, count);
    chunkOffset += count;
    return count;
  }

  /** Returns false at the end of the data. */
  private boolean fillChunk() throws IOException {
    if (chunkOffset == chunkSize && chunkSize != HEADER_BYTES) {
      try {
        readChunk();
      } catch (EOFException truncated) {
        throw new DamagedStorageException(name + " is truncated after offset " + fileOffset);
      }
    }
    return chunkOffset < chunkSize;
  }

  private void readChunk() throws IOException {
    file.read(fileOffset, ByteBuffer.wrap(chunk, 0, HEADER_BYTES));
    ByteBuffer header = ByteBuffer.wrap(chunk);
    int checksum = header.getInt(0);
    int length = header.getInt(Integer.BYTES);
    if (length < 0 || length > MAX_CHUNK_BYTES - HEADER_BYTES) {
      throw new DamagedStorageException(name + " has an invalid length at offset " + fileOffset);
    }
    file.read(fileOffset + HEADER_BYTES, ByteBuffer.wrap(chunk, HEADER_BYTES, length));
    header.putInt(0, previousChecksum);
    if (Crc32c.computeChecksum(chunk, 0, HEADER_BYTES + length) != checksum) {
      throw new DamagedStorageException(name + " fails its checksum at offset " + fileOffset);
    }
    previousChecksum = checksum;
    chunkOffset = HEADER_BYTES;
    chunkSize = HEADER_BYTES + length;
    fileOffset += chunkSize;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
