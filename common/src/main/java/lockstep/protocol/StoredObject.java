package lockstep.protocol;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of an atom or a ref. {@code value} and {@code metadata} are encoded values. */
public record StoredObject(
    ObjectKind kind, byte[] value, @Nullable Call validator, byte @Nullable [] metadata) {
  /** Returns the bundle that the validator needs, if there is one. */
  public @Nullable BundleId findValidatorBundle() {
    return validator == null ? null : validator.bundleId();
  }

  /** Returns the size of the value, the validator and the metadata. */
  public int countBytes() {
    return value.length
        + (validator == null ? 0 : validator.payload().length)
        + (metadata == null ? 0 : metadata.length);
  }

  /** Compares the encoded validators. An absent {@code other} has none. */
  public boolean hasSameValidator(@Nullable StoredObject other) {
    Call otherValidator = other == null ? null : other.validator;
    if (validator == null || otherValidator == null) {
      return validator == null && otherValidator == null;
    }
    return Objects.equals(validator.bundleId(), otherValidator.bundleId())
        && Arrays.equals(validator.payload(), otherValidator.payload());
  }
}
