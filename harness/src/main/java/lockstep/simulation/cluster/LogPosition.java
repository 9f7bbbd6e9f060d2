package lockstep.simulation.cluster;

import java.io.IOException;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a shard up to {@code index} have {@code hash}. A simulated server stores this in
 * front of each snapshot that it captures.
 */
public record LogPosition(long index, long hash) {
  public static final int BYTES = 3 * Long.BYTES;

  private static final long MARKER = 0x5117_1060_9051_7107L;

  /** Returns null, and consumes nothing, if the snapshot was uploaded by a restore. */
  static @Nullable LogPosition readFrom(PushbackInputStream input) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(input.readNBytes(BYTES));
    if (bytes.remaining() < BYTES || bytes.getLong() != MARKER) {
      input.unread(bytes.array());
      return null;
    }
    return new LogPosition(bytes.getLong(), bytes.getLong());
  }

  byte[] encode() {
    return ByteBuffer.allocate(BYTES).putLong(MARKER).putLong(index).putLong(hash).array();
  }

  /** Returns the position after a change at {@code nextIndex} that has {@code checksum}. */
  LogPosition advanceTo(long nextIndex, long checksum) {
    return new LogPosition(nextIndex, ((hash * 31 + nextIndex) * 0x9E3779B97F4A7C15L) ^ checksum);
  }
}
