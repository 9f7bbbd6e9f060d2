package lockstep.replica.wal;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import lockstep.raft.EntryId;
import lockstep.raft.LogPrefix;
import lockstep.raft.RaftLog;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;

/** A snapshot is the length of an encoded {@link Header}, that header, and the shard's state. */
public final class SnapshotFormat {
  /** Formats 1 and 2 have only {@code prefix}. See {@link RaftLog#listTermStarts}. */
  public record Header(LogPrefix prefix, List<EntryId> termStarts) {}

  private static final Codec<Header> CODEC = Codec.of(Header.class);
  private static final Codec<LogPrefix> PREFIX_CODEC = Codec.of(LogPrefix.class);

  private SnapshotFormat() {}

  public static void writeHeader(OutputStream output, Header header) throws IOException {
    byte[] bytes = CODEC.encode(header);
    new DataOutputStream(output).writeShort(bytes.length);
    output.write(bytes);
  }

  public static Header readHeader(InputStream input) throws IOException {
    byte[] bytes = input.readNBytes(new DataInputStream(input).readUnsignedShort());
    WireReader reader = new WireReader(bytes);
    LogPrefix prefix = PREFIX_CODEC.read(reader);
    return reader.hasRemaining() ? CODEC.decode(bytes) : new Header(prefix, List.of());
  }
}
