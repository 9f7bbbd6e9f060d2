package lockstep.client;

import java.util.Map;
import lockstep.handle.ReferenceHandle;

/**
 * The result of {@link LockstepClient#replaceValidators}.
 *
 * @param rejectedCount the objects that keep their validator, because the new one refused their
 *     value
 * @param rejections what the new validator threw for the first 100 of those
 */
public record ValidatorReplacement(
    long replacedCount, long rejectedCount, Map<ReferenceHandle<?>, Throwable> rejections) {}
