package lockstep.shard.transaction;

import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.Result;
import lockstep.shard.link.Effects;
import lockstep.shard.object.ObjectTable;
import lockstep.wire.Codec;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of an attempt, with its effects grouped by their owners. So neither a follower nor a
 * restore derives an owner from a name.
 *
 * @param parts one for each participant
 * @param result the encoded return value, or null if it is the value of the first write on shard
 *     {@code resultOwner}
 * @param validatorBundle see {@link Outcome}
 */
public record Execution(
    Effects localEffects,
    List<Part> parts,
    byte @Nullable [] result,
    int resultOwner,
    @Nullable BundleId validatorBundle) {
  /** The encoded effects on participant {@code owner}, which followers usually copy unread. */
  public record Part(int owner, boolean hasChannelPuts, byte[] effects) {
    private static final Codec<Effects> EFFECTS_CODEC = Codec.of(Effects.class);

    /** Uses the empty {@code buffer}, and leaves it empty. */
    public static Part encode(int owner, Effects effects, WireWriter buffer) {
      EFFECTS_CODEC.write(buffer, effects);
      Part part = new Part(owner, effects.hasChannelPuts(), buffer.toByteArray());
      buffer.clear();
      return part;
    }

    public Effects decodeEffects() {
      return EFFECTS_CODEC.decode(effects);
    }
  }

  /** The local effects must have been applied to {@code objects}. */
  Result createResult(ObjectTable objects) {
    return new Result.Returned(
        result != null ? result : Outcome.readFirstValue(findResultEffects(), objects));
  }

  private Effects findResultEffects() {
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index).owner == resultOwner) {
        return parts.get(index).decodeEffects();
      }
    }
    return localEffects;
  }
}
