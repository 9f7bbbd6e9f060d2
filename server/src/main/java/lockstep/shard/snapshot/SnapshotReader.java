package lockstep.shard.snapshot;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import lockstep.wire.Codec;
import lockstep.wire.FormatVersion;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;

/** Reads the records of a {@link SnapshotWriter} in the order in which they were added. */
public final class SnapshotReader {
  private final DataInputStream input;
  private WireReader chunk = new WireReader(new byte[0]);

  public SnapshotReader(InputStream input) {
    this.input = new DataInputStream(input);
  }

  /** Reads the first record, and returns its format version. Refuses an unreadable one. */
  public int readHeader(int shard, int shardCount) throws IOException {
    SnapshotWriter.Header header = read(SnapshotWriter.HEADER_CODEC);
    int version = header.formatVersion();
    SnapshotWriter.Header expectedHeader = new SnapshotWriter.Header(version, shard, shardCount);
    if (!FormatVersion.isReadable(version)) {
      throw new IOException(FormatVersion.describeUnreadable("the snapshot", version));
    } else if (!header.equals(expectedHeader)) {
      throw new IOException("expected a snapshot with " + expectedHeader + ", found " + header);
    }
    return version;
  }

  public <T> T read(Codec<T> codec) throws IOException {
    List<T> records = readAll(codec);
    if (records.size() != 1) {
      throw new MalformedDataException("expected 1 snapshot record, found " + records.size());
    }
    return records.get(0);
  }

  public <T> List<T> readAll(Codec<T> codec) throws IOException {
    int count = readRecord(SnapshotWriter.COUNT_CODEC);
    List<T> records = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      records.add(readRecord(codec));
    }
    return records;
  }

  private <T> T readRecord(Codec<T> codec) throws IOException {
    if (!chunk.hasRemaining()) {
      int length = input.readInt();
      byte[] bytes = input.readNBytes(Math.max(length, 0));
      if (bytes.length != length) {
        throw new IOException("snapshot chunk has " + bytes.length + " of " + length + " bytes");
      }
      chunk = new WireReader(bytes);
    }
    return codec.read(chunk);
  }
}
