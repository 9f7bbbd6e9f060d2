package lockstep.shard.transaction;

import static java.util.Objects.requireNonNull;

import lockstep.protocol.BundleId;
import lockstep.protocol.Result;
import lockstep.shard.link.Effects;
import org.jspecify.annotations.Nullable;

/**
 * The value form of a call that returned.
 *
 * @param result the encoded return value, or null if it is the value of the first write
 * @param validatorBundle the bundle of the validators that the call installed, if any
 */
public record Outcome(
    Effects effects, byte @Nullable [] result, @Nullable BundleId validatorBundle) {
  Result createResult() {
    return new Result.Returned(
        result != null ? result : requireNonNull(effects.writes().get(0).findValue()));
  }
}
