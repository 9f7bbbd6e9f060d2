package lockstep.protocol;

import org.jspecify.annotations.Nullable;

/** The state of an atom or a ref. {@code value} and {@code metadata} are encoded values. */
public record StoredObject(
    ObjectKind kind, byte[] value, @Nullable Call validator, byte @Nullable [] metadata) {}
