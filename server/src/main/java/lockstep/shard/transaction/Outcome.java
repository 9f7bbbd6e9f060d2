package lockstep.shard.transaction;

import static java.util.Objects.requireNonNull;

import lockstep.protocol.BundleId;
import lockstep.protocol.Result;
import lockstep.shard.link.Effects;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import org.jspecify.annotations.Nullable;

/**
 * The value form of a call that returned.
 *
 * @param result the encoded return value, or null if it is the value of the first write, which is
 *     then no patch for another shard
 * @param validatorBundle the bundle of the validators that the call installed, if any
 */
public record Outcome(
    Effects effects, byte @Nullable [] result, @Nullable BundleId validatorBundle) {
  /** The effects must have been applied to {@code objects}. */
  Result createResult(ObjectTable objects) {
    return new Result.Returned(result != null ? result : readFirstValue(effects, objects));
  }

  static byte[] readFirstValue(Effects effects, ObjectTable objects) {
    ObjectWrite write = effects.writes().get(0);
    byte[] value = write.findValue();
    return value != null ? value : requireNonNull(objects.findValue(write.name()));
  }
}
