package lockstep.replica.wal;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import lockstep.raft.EntryId;
import lockstep.raft.LogPrefix;
import lockstep.storage.SegmentManifest;
import lockstep.storage.SnapshotStore;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;

/**
 * A snapshot is the length of an encoded {@link Header}, that header, and the shard's state. If the
 * shard has had segments of topics, a length of 0 and their manifest precede that.
 */
public final class SnapshotFormat {
  /** Formats 1 and 2 have only {@code prefix}. See {@link lockstep.raft.RaftLog#listTermStarts}. */
  public record Header(LogPrefix prefix, List<EntryId> termStarts, SegmentManifest manifest) {}

  private record LogHeader(LogPrefix prefix, List<EntryId> termStarts) {}

  private static final Codec<LogHeader> CODEC = Codec.of(LogHeader.class);
  private static final Codec<LogPrefix> PREFIX_CODEC = Codec.of(LogPrefix.class);

  private SnapshotFormat() {}

  public static void writeHeader(OutputStream output, Header header) throws IOException {
    DataOutputStream data = new DataOutputStream(output);
    if (!header.manifest().equals(SegmentManifest.EMPTY)) {
      byte[] manifest = SegmentManifest.CODEC.encode(header.manifest());
      data.writeShort(0);
      data.writeInt(manifest.length);
      data.write(manifest);
    }
    byte[] bytes = CODEC.encode(new LogHeader(header.prefix(), header.termStarts()));
    data.writeShort(bytes.length);
    data.write(bytes);
  }

  /** Throws {@link java.io.EOFException} if {@code input} ends within the header. */
  public static Header readHeader(InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    int length = data.readUnsignedShort();
    SegmentManifest manifest = SegmentManifest.EMPTY;
    if (length == 0) {
      manifest = SegmentManifest.CODEC.decode(readBytes(data, data.readInt()));
      length = data.readUnsignedShort();
    }
    byte[] bytes = readBytes(data, length);
    WireReader reader = new WireReader(bytes);
    LogPrefix prefix = PREFIX_CODEC.read(reader);
    return new Header(
        prefix, reader.hasRemaining() ? CODEC.decode(bytes).termStarts() : List.of(), manifest);
  }

  /** Returns the manifest of the published snapshot, which is empty if there is none. */
  public static SegmentManifest readManifest(SnapshotStore snapshots, int shard)
      throws IOException {
    try (InputStream input = snapshots.open(shard)) {
      return readHeader(input).manifest();
    } catch (NoSuchFileException absent) {
      return SegmentManifest.EMPTY;
    }
  }

  private static byte[] readBytes(DataInputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }
}
