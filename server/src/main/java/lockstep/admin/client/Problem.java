package lockstep.admin.client;

import org.jspecify.annotations.Nullable;

/**
 * Something that is wrong with a cluster.
 *
 * @param isOutage whether some operations fail because of it
 * @param nextStep what the operator should do; it introduces {@code command} unless that is null
 */
public record Problem(
    boolean isOutage, String description, String nextStep, @Nullable String command) {}
