package lockstep.sandbox.runtime;

import clojure.lang.Reflector;
import java.util.Arrays;
import lockstep.sandbox.guard.Guard;
import lockstep.value.GenericRecord;
import lockstep.value.MissingClassError;
import lockstep.value.PartialValue;
import org.jspecify.annotations.Nullable;

/** The checks that {@link ValueGuardInserter} adds to shipped code. */
public final class ValueGuards {
  private ValueGuards() {}

  /**
   * Precedes a cast or an instance test, which would not recognize a record that its class cannot
   * hold.
   */
  public static void checkRecordVersion(@Nullable Object value, String className) {
    if (value instanceof GenericRecord && value.getClass().getName().equals(className)) {
      throw Guard.refuse(
          "Using a stored "
              + className
              + " is refused because the caller's version of that class cannot hold its fields. Use the version that stored it.");
    }
  }

  /** Returns {@code result}, unless {@code value} is a placeholder whose original gives another. */
  public static boolean checkInstanceTest(
      @Nullable Object value, boolean result, String className) {
    if (value instanceof LocalObjectPlaceholder placeholder
        && result != PartialValue.isOriginalInstance(placeholder.getObjectName(), className)) {
      throw LocalObjectPlaceholder.refuseUse();
    }
    return result;
  }

  public static @Nullable Object invokeInstanceMethod(
      @Nullable Object target, String name, Object[] arguments) {
    requireMember(target, name);
    return Reflector.invokeInstanceMethod(target, name, arguments);
  }

  public static @Nullable Object invokeNoArgInstanceMember(
      @Nullable Object target, String name, boolean requiresField) {
    requireMember(target, name);
    return Reflector.invokeNoArgInstanceMember(target, name, requiresField);
  }

  /** Only the class of a generic record can tell whether it has a further field or method. */
  private static void requireMember(@Nullable Object target, String name) {
    if (target instanceof GenericRecord
        && Arrays.stream(target.getClass().getMethods())
            .noneMatch(method -> method.getName().equals(name))) {
      throw new MissingClassError(target.getClass().getName(), "using the member " + name);
    }
  }
}
