package lockstep.shard.link;

import java.util.Arrays;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Effects} on one shard, encoded once by the coordinator's leader. Its log, its outbox,
 * the message and the participant's log copy the bytes, and only the replicas that apply them
 * decode them. Not thread-safe.
 */
public final class EncodedEffects {
  private static final Codec<Effects> EFFECTS_CODEC = Codec.of(Effects.class);

  public static final Codec<EncodedEffects> CODEC =
      new Codec<>() {
        @Override
        public void write(WireWriter writer, EncodedEffects effects) {
          writer.writeBoolean(effects.hasPuts);
          writer.writeBytes(effects.bytes);
        }

        @Override
        public EncodedEffects read(WireReader reader) {
          return new EncodedEffects(reader.readBoolean(), reader.readBytes());
        }
      };

  public static final EncodedEffects NONE = encode(Effects.NONE);

  private final boolean hasPuts;
  private final byte[] bytes;
  private @Nullable Effects decoded;

  private EncodedEffects(boolean hasPuts, byte[] bytes) {
    this.hasPuts = hasPuts;
    this.bytes = bytes;
  }

  public static EncodedEffects encode(Effects effects) {
    return encode(effects, new WireWriter());
  }

  /** Uses the empty {@code buffer}, and leaves it empty. */
  public static EncodedEffects encode(Effects effects, WireWriter buffer) {
    EFFECTS_CODEC.write(buffer, effects);
    EncodedEffects encoded = new EncodedEffects(!effects.puts().isEmpty(), buffer.toByteArray());
    buffer.clear();
    encoded.decoded = effects;
    return encoded;
  }

  /** Decodes the bytes at most once. */
  public Effects decode() {
    if (decoded == null) {
      decoded = EFFECTS_CODEC.decode(bytes);
    }
    return decoded;
  }

  public boolean hasPuts() {
    return hasPuts;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedEffects effects && Arrays.equals(bytes, effects.bytes);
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
