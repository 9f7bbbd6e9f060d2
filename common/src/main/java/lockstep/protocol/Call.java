package lockstep.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A function with its captured values and arguments. Only the evaluator interprets {@code payload}.
 *
 * @param bundleId the code that {@code payload} refers to, or null if it needs only built-in code
 */
public record Call(@Nullable BundleId bundleId, byte[] payload) {}
