package lockstep.sandbox.runtime;

import lockstep.sandbox.guard.Guard;
import lockstep.value.GenericRecord;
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
}
