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
  /** The local effects must have been applied to {@code objects}. */
  Result createResult(ObjectTable objects) {
    if (result != null) {
      return new Result.Returned(result);
    }
    ObjectWrite write = effects.writes().get(0);
    byte[] value = write.findValue();
    return new Result.Returned(
        value != null ? value : requireNonNull(objects.findObject(write.name())).value());
  }
}
