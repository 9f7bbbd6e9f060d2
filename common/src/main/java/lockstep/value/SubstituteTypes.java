package lockstep.value;

import org.jspecify.annotations.Nullable;

/** The types of the records and enum constants that were decoded without their class. */
public final class SubstituteTypes {
  private SubstituteTypes() {}

  /** Returns whether {@code value} is a generic record or an unknown enum constant. */
  public static boolean isSubstitute(@Nullable Object value) {
    return value instanceof GenericRecord || value instanceof UnresolvedEnum;
  }

  /** Returns the reader's version of the class that {@code value} stands for, or else its class. */
  public static Class<?> getDeclaredClass(Object value) {
    Class<?> declaredClass = null;
    if (value instanceof GenericRecord record) {
      declaredClass = record.getDeclaredClass();
    } else if (value instanceof UnresolvedEnum constant) {
      declaredClass = constant.declaredClass();
    }
    return declaredClass != null ? declaredClass : value.getClass();
  }

  /**
   * Returns whether a test for {@code type} gives {@code substitute} another result than its
   * original. A generic Java record may still be used as a map.
   */
  public static boolean isTypeTestWrong(Object substitute, Class<?> type) {
    Class<?> declaredClass = getDeclaredClass(substitute);
    if (type.isInstance(substitute)) {
      return !type.isAssignableFrom(declaredClass) && !type.isAssignableFrom(GenericRecord.class);
    } else if (type.isAssignableFrom(declaredClass)) {
      return true;
    }
    if (!(substitute instanceof GenericRecord record)) {
      return type == Enum.class;
    }
    return type == Record.class
        ? record.isJavaRecord()
        : type.getName().equals(record.getDescriptor().name());
  }
}
