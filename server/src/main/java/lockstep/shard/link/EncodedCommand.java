package lockstep.shard.link;

import java.util.Arrays;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LinkCommand} as bytes. The sender's log and outbox, the message and the receiver's log
 * copy them, and only the replicas that apply the command decode it. Not thread-safe.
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

  final byte[] bytes;
  private @Nullable LinkCommand decoded;

  EncodedCommand(byte[] bytes) {
    this.bytes = bytes;
  }

  public static EncodedCommand encode(LinkCommand command) {
    return encode(command, new WireWriter());
  }

  /** Uses the empty {@code buffer}, and leaves it empty. */
  public static EncodedCommand encode(LinkCommand command, WireWriter buffer) {
    LinkCommand.CODEC.write(buffer, command);
    EncodedCommand encoded = new EncodedCommand(buffer.toByteArray());
    buffer.clear();
    encoded.decoded = command;
    return encoded;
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
