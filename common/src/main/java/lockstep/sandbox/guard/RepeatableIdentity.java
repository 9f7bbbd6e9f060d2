package lockstep.sandbox.guard;

import java.util.Date;
import org.jspecify.annotations.Nullable;

/**
 * Replaces identity hashes with numbers from {@link RunEnvironment}, so that a set of functions,
 * arrays or local atoms has the same order in every run. An object keeps its hash for its lifetime.
 *
 * <p>If a JDK collection or {@code format} has hashed or printed the real identity of an array, a
 * pattern, an exception or a plain {@code Object}, the call is refused instead of running again.
 */
public final class RepeatableIdentity {
  private static final String OBJECT = "java.lang.Object";
  private static final WeakIdentityMap<Integer> HASHES = new WeakIdentityMap<>();
  private static final ClassValue<Boolean> INHERITS_HASH_CODE = new InheritanceTest("hashCode");
  private static final ClassValue<Boolean> INHERITS_TO_STRING = new InheritanceTest("toString");

  private RepeatableIdentity() {}

  @Replacement(owners = "java.lang.System", method = "identityHashCode")
  public static int getIdentityHash(@Nullable Object object) {
    if (object == null) {
      return 0;
    } else if (isSharedByRuns(object) && !RunEnvironment.getCurrent().isLocalVar(object)) {
      return System.identityHashCode(object);
    }
    return HASHES.computeIfAbsent(object, () -> RunEnvironment.getCurrent().generateIdentityHash());
  }

  /** Such objects are hashed often, in dispatch and dynamic binding, and need no lookup. */
  private static boolean isSharedByRuns(Object object) {
    return object instanceof Class
        || object instanceof Enum
        || object.getClass().getName().equals("clojure.lang.Var");
  }

  @Replacement(owners = "java.util.Objects", method = "hashCode")
  public static int getNullableHash(@Nullable Object object) {
    return object == null ? 0 : getHash(object);
  }

  @Replacement(owners = "java.lang.String", method = "valueOf")
  public static String formatNullable(@Nullable Object object) {
    return object == null ? "null" : formatObject(object);
  }

  @Replacement(owners = "java.util.Objects", method = "toString")
  public static String convertToString(@Nullable Object object) {
    return formatNullable(object);
  }

  @Replacement(owners = "java.util.Objects", method = "toString")
  public static @Nullable String convertToString(
      @Nullable Object object, @Nullable String nullDefault) {
    return object == null ? nullDefault : formatObject(object);
  }

  @Replacement(owners = "java.lang.StringBuilder", method = "append")
  public static StringBuilder appendObject(StringBuilder builder, @Nullable Object object) {
    return builder.append(formatNullable(object));
  }

  @Replacement(owners = "java.lang.StringBuffer", method = "append")
  @SuppressWarnings("JdkObsolete")
  public static StringBuffer appendObject(StringBuffer buffer, @Nullable Object object) {
    return buffer.append(formatNullable(object));
  }

  @Replacement(owners = "java.lang.StringBuilder", method = "insert")
  public static StringBuilder insertObject(
      StringBuilder builder, int offset, @Nullable Object object) {
    return builder.insert(offset, formatNullable(object));
  }

  @Replacement(owners = "java.lang.StringBuffer", method = "insert")
  @SuppressWarnings("JdkObsolete")
  public static StringBuffer insertObject(
      StringBuffer buffer, int offset, @Nullable Object object) {
    return buffer.insert(offset, formatNullable(object));
  }

  @Replacement(owners = "java.util.Objects", method = "hash")
  public static int combineHashes(@Nullable Object @Nullable [] objects) {
    if (objects == null) {
      return 0;
    }
    int hash = 1;
    for (Object object : objects) {
      hash = 31 * hash + getNullableHash(object);
    }
    return hash;
  }

  @Replacement(owners = OBJECT, method = "hashCode")
  public static int getHash(Object object) {
    if (INHERITS_HASH_CODE.get(object.getClass())) {
      return getIdentityHash(object);
    }
    int hash = object.hashCode();
    if (isInJdk(object)) {
      IdentityGuards.checkHashed(object);
    }
    return hash;
  }

  private static boolean isInJdk(Object object) {
    return object.getClass().getClassLoader() == null;
  }

  /** Returns whether the JDK gets another hash for {@code object} in each run. */
  static boolean hasIdentityHash(Object object) {
    return INHERITS_HASH_CODE.get(object.getClass())
        && (!isSharedByRuns(object) || RunEnvironment.getCurrent().isLocalVar(object));
  }

  static boolean printsIdentityHash(Object object) {
    return INHERITS_TO_STRING.get(object.getClass()) && hasIdentityHash(object);
  }

  @Replacement(owners = OBJECT, method = "toString")
  public static String formatObject(Object object) {
    if (object instanceof String text) {
      return text;
    } else if (object instanceof Date date && object.getClass().getName().startsWith("java.")) {
      return ZoneReplacements.formatDate(date);
    }
    if (INHERITS_TO_STRING.get(object.getClass())) {
      return object.getClass().getName() + "@" + Integer.toHexString(getHash(object));
    }
    String text = object.toString();
    if (isInJdk(object)) {
      IdentityGuards.checkPrinted(object);
      ZoneReplacements.checkPrinted(object);
    }
    return text;
  }

  /** Whether a class inherits a method from {@link Object}. */
  private static final class InheritanceTest extends ClassValue<Boolean> {
    private final String methodName;

    InheritanceTest(String methodName) {
      this.methodName = methodName;
    }

    @Override
    protected Boolean computeValue(Class<?> type) {
      try {
        return type.getMethod(methodName).getDeclaringClass() == Object.class;
      } catch (NoSuchMethodException e) {
        throw new IllegalStateException(type + " lacks the method " + methodName, e);
      } catch (NoClassDefFoundError e) {
        // The signature of another method names a class that the bundle does not need.
        return false;
      }
    }
  }
}
