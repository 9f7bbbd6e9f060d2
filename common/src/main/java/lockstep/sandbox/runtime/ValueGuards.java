package lockstep.sandbox.runtime;

import clojure.lang.Reflector;
import java.util.Arrays;
import lockstep.sandbox.guard.Guard;
import lockstep.value.GenericRecord;
import lockstep.value.MissingClassError;
import lockstep.value.PartialValue;
import lockstep.value.SubstituteTypes;
import org.jspecify.annotations.Nullable;

/** The checks that {@link ValueGuardInserter} and {@code Instrumenter} add to shipped code. */
public final class ValueGuards {
  private ValueGuards() {}

  /**
   * Precedes a cast or an instance test, which would not recognize a record or an enum constant
   * that its class cannot hold.
   */
  public static void checkTypeTest(@Nullable Object value, Class<?> type) {
    if (value != null
        && SubstituteTypes.isSubstitute(value)
        && SubstituteTypes.isTypeTestWrong(value, type)) {
      throw createTypeTestRefusal(type);
    }
  }

  private static Error createTypeTestRefusal(Class<?> type) {
    return Guard.refuse(
        "Using a stored value as "
            + type.getName()
            + " is refused because the caller lacks its class, or has a version that cannot hold it. Use the version that stored it.");
  }

  /** Replaces {@link Class#isInstance}. */
  public static boolean isInstance(Class<?> type, @Nullable Object value) {
    checkTypeTest(value, type);
    return type.isInstance(value);
  }

  /** Replaces {@link Class#cast}. */
  public static @Nullable Object cast(Class<?> type, @Nullable Object value) {
    checkTypeTest(value, type);
    return type.cast(value);
  }

  /** Replaces {@link Object#getClass}, so that dispatch on a class finds the caller's class. */
  public static Class<?> getClass(Object value) {
    return SubstituteTypes.getDeclaredClass(value);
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
