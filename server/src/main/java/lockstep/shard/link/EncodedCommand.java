package lockstep.shard.link;

import java.util.Arrays;
import lockstep.wire.Codec;
import lockstep.wire.Tag;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LinkCommand} as bytes. The sender's outbox, the message and the receiver's log copy
 * them, and only the replicas that apply the command decode it. Not thread-safe.
 */
public final class EncodedCommand {
  public static final Codec<EncodedCommand> CODEC =
      new Codec<>() {
        @Override
        public void write(WireWriter writer, EncodedCommand command) {
          writer.writeBytes(command.bytes);
        }

        @Override
        public EncodedCommand read(WireReader reader) {
          return new EncodedCommand(reader.readBytes());
        }
      };

  private static final int COMMIT_TAG = LinkCommand.Commit.class.getAnnotation(Tag.class).value();

  final byte[] bytes;
  private @Nullable LinkCommand decoded;

  EncodedCommand(byte[] bytes) {
    this.bytes = bytes;
  }

  public static EncodedCommand encode(LinkCommand command) {
    EncodedCommand encoded = new EncodedCommand(LinkCommand.CODEC.encode(command));
    encoded.decoded = command;
    return encoded;
  }

  /**
   * Returns a {@link LinkCommand.Commit} without a bundle, from the encoding of its {@code
   * effects}. Uses the empty {@code buffer}, and leaves it empty.
   */
  static EncodedCommand encodeCommit(
      long attemptId, byte[] effects, long position, WireWriter buffer) {
    buffer.writeByte(COMMIT_TAG);
    buffer.writeVarLong(attemptId);
    buffer.writeRaw(effects, 0, effects.length);
    buffer.writeBoolean(false);
    buffer.writeVarLong(position);
    EncodedCommand encoded = new EncodedCommand(buffer.toByteArray());
    buffer.clear();
    return encoded;
  }

  public int countBytes() {
    return bytes.length;
  }

  /** Decodes the bytes at most once. */
  public LinkCommand decode() {
    if (decoded == null) {
      decoded = LinkCommand.CODEC.decode(bytes);
    }
    return decoded;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedCommand command && Arrays.equals(bytes, command.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return decode().toString();
  }
}
