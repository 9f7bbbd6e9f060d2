package lockstep.value;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An {@code EnumSet} or an {@code EnumMap} of an enum that this process lacks, in whole or in part.
 * It re-encodes as one while its keys are constants of that enum.
 */
sealed interface GenericEnumCollection {
  /** Returns the constant that names the enum in the encoding. */
  @Nullable Object getFirstConstant();

  Collection<?> getKeys();

  default boolean hasOnlyConstants() {
    String typeName = UnresolvedEnum.findEnumTypeName(getFirstConstant());
    return getKeys().stream()
        .allMatch(
            key ->
                typeName != null && Objects.equals(typeName, UnresolvedEnum.findEnumTypeName(key)));
  }

  @SuppressWarnings("serial")
  final class GenericSet extends LinkedHashSet<Object> implements GenericEnumCollection {
    private final @Nullable Object firstConstant;

    GenericSet(@Nullable Object firstConstant) {
      this.firstConstant = firstConstant;
    }

    @Override
    public @Nullable Object getFirstConstant() {
      return firstConstant;
    }

    @Override
    public Collection<?> getKeys() {
      return this;
    }
  }

  @SuppressWarnings("serial")
  final class GenericMap extends LinkedHashMap<Object, Object> implements GenericEnumCollection {
    private final @Nullable Object firstConstant;

    GenericMap(@Nullable Object firstConstant) {
      this.firstConstant = firstConstant;
    }

    @Override
    public @Nullable Object getFirstConstant() {
      return firstConstant;
    }

    @Override
    public Collection<?> getKeys() {
      return keySet();
    }
  }
}
