package lockstep.shard.link;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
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
          writer.writeBytes(command.getBytes());
        }

        @Override
        public EncodedCommand read(WireReader reader) {
          return new EncodedCommand(reader.readBytes());
        }
      };

  /** Has the format of {@link #CODEC}, and decodes a command without copying its bytes. */
  public static final Codec<EncodedCommand> DECODING_CODEC =
      new Codec<>() {
        @Override
        public void write(WireWriter writer, EncodedCommand command) {
          writer.writeBytes(command.getBytes());
        }

        @Override
        public EncodedCommand read(WireReader reader) {
          int length = reader.readLength();
          int endOffset = reader.getOffset() + length;
          LinkCommand command = LinkCommand.CODEC.read(reader);
          if (reader.getOffset() != endOffset) {
            throw new MalformedDataException(
                "a link command does not have its " + length + " bytes");
          }
          return new EncodedCommand(command);
        }
      };

  private static final int COMMIT_TAG = LinkCommand.Commit.class.getAnnotation(Tag.class).value();

  // At least one is present.
  private byte @Nullable [] bytes;
  private @Nullable LinkCommand decoded;

  EncodedCommand(byte[] bytes) {
    this.bytes = bytes;
  }

  private EncodedCommand(LinkCommand command) {
    decoded = command;
  }

  public static EncodedCommand encode(LinkCommand command) {
    return new EncodedCommand(command);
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

  /** Encodes the command at most once. */
  byte[] getBytes() {
    if (bytes == null) {
      bytes = LinkCommand.CODEC.encode(decode());
    }
    return bytes;
  }

  public int countBytes() {
    return getBytes().length;
  }

  /** Decodes the bytes at most once. */
  public LinkCommand decode() {
    if (decoded == null) {
      decoded = LinkCommand.CODEC.decode(requireNonNull(bytes));
    }
    return decoded;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedCommand command && Arrays.equals(getBytes(), command.getBytes());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(getBytes());
  }

  @Override
  public String toString() {
    return decode().toString();
  }
}
