package lockstep.value;

import org.jspecify.annotations.Nullable;

/**
 * An enum constant that this process does not have. It re-encodes unchanged.
 *
 * @param declaredClass the reader's version of the enum, if it has one
 */
@SuppressWarnings("ComparableType") // It may be compared with a resolved constant.
record UnresolvedEnum(String typeName, String name, @Nullable Class<?> declaredClass)
    implements Comparable<Object> {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof UnresolvedEnum constant
        && typeName.equals(constant.typeName)
        && name.equals(constant.name);
  }

  @Override
  public int hashCode() {
    return 31 * typeName.hashCode() + name.hashCode();
  }

  @Override
  public int compareTo(Object other) {
    if (equals(other)) {
      return 0;
    }
    throw new MissingClassError(typeName, "comparing the enum constant " + name);
  }

  @Override
  public String toString() {
    return name;
  }

  /** Returns the name of the enum of {@code value}, or null if it is no enum constant. */
  static @Nullable String findEnumTypeName(@Nullable Object value) {
    if (value instanceof Enum<?> constant) {
      return constant.getDeclaringClass().getName();
    }
    return value instanceof UnresolvedEnum unresolved ? unresolved.typeName() : null;
  }
}
