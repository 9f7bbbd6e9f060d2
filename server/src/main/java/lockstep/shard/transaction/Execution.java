package lockstep.shard.transaction;

import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.Result;
import lockstep.shard.link.Effects;
import lockstep.shard.link.EncodedEffects;
import lockstep.shard.object.ObjectTable;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of an attempt, with its effects grouped by their owners. So neither a follower nor a
 * restore derives an owner from a name.
 *
 * @param parts one for each participant, and one for the coordinator if it has effects
 * @param result the encoded return value, or null if it is the value of the first part's first
 *     write
 * @param validatorBundle see {@link Outcome}
 */
public record Execution(
    List<Part> parts, byte @Nullable [] result, @Nullable BundleId validatorBundle) {
  /** The effects on the names of shard {@code owner}, which may be none. */
  public record Part(int owner, EncodedEffects effects) {}

  /** Returns the effects on {@code shard}. */
  public Effects findEffects(int shard) {
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index).owner == shard) {
        return parts.get(index).effects.decode();
      }
    }
    return Effects.NONE;
  }

  /** The local effects must have been applied to {@code objects}. */
  Result createResult(ObjectTable objects) {
    return new Result.Returned(
        result != null ? result : Outcome.readFirstValue(parts.get(0).effects.decode(), objects));
  }
}
