package lockstep.replica;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import lockstep.raft.LogPrefix;
import lockstep.wire.Codec;

/** A snapshot is the length of an encoded {@link LogPrefix}, that prefix, and the shard's state. */
final class SnapshotFormat {
  private static final Codec<LogPrefix> CODEC = Codec.of(LogPrefix.class);

  private SnapshotFormat() {}

  static void writePrefix(OutputStream output, LogPrefix prefix) throws IOException {
    byte[] bytes = CODEC.encode(prefix);
    new DataOutputStream(output).writeShort(bytes.length);
    output.write(bytes);
  }

  static LogPrefix readPrefix(InputStream input) throws IOException {
    return CODEC.decode(input.readNBytes(new DataInputStream(input).readUnsignedShort()));
  }
}
