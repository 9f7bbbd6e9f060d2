package lockstep.function;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Creates a Java record without running a constructor. Reflection and {@code sun.misc.Unsafe} both
 * refuse to write its fields, so {@link Agent} exports the JDK's internal {@code Unsafe}.
 */
final class RecordAllocator {
  private static final String UNSAFE_PACKAGE = "jdk.internal.misc";

  private RecordAllocator() {}

  /** Each of {@code values} must have the type of its field. */
  static Object allocateRecord(Class<?> type, Field[] fields, @Nullable Object[] values)
      throws ReflectiveOperationException {
    exportUnsafe(type);
    Class<?> unsafeClass = Class.forName(UNSAFE_PACKAGE + ".Unsafe");
    Object unsafe = unsafeClass.getMethod("getUnsafe").invoke(null);
    Object record = unsafeClass.getMethod("allocateInstance", Class.class).invoke(unsafe, type);
    for (int index = 0; index < fields.length; index++) {
      Field field = fields[index];
      Class<?> valueType = field.getType().isPrimitive() ? field.getType() : Object.class;
      String name = valueType.isPrimitive() ? valueType.getName() : "reference";
      String setterName = "put" + name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1);
      Object offset = unsafeClass.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
      unsafeClass
          .getMethod(setterName, Object.class, long.class, valueType)
          .invoke(unsafe, record, offset, values[index]);
    }
    // A constructor that assigns final fields ends with the same fence.
    VarHandle.releaseFence();
    return record;
  }

  private static void exportUnsafe(Class<?> type) {
    Module base = Object.class.getModule();
    Module own = RecordAllocator.class.getModule();
    if (base.isExported(UNSAFE_PACKAGE, own)) {
      return;
    }
    try {
      AgentLoader.getInstrumentation()
          .redefineModule(
              base, Set.of(), Map.of(UNSAFE_PACKAGE, Set.of(own)), Map.of(), Set.of(), Map.of());
    } catch (IOException e) {
      throw new MalformedDataException(
          "the constructor of "
              + type.getName()
              + " changes or refuses the stored fields, and the JVM refused to load the agent that"
              + " restores them; start the JVM with -javaagent:PATH/lockstep-common.jar",
          e);
    }
  }
}
