package lockstep.value;

import clojure.lang.RT;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The classes that every client and server has. */
final class BuiltInClasses {
  private static final Map<String, Class<?>> PRIMITIVE_TYPES =
      Stream.<Class<?>>of(
              boolean.class,
              byte.class,
              short.class,
              char.class,
              int.class,
              long.class,
              float.class,
              double.class)
          .collect(Collectors.toUnmodifiableMap(Class::getName, type -> type));

  private static final Set<String> BUILT_IN_PACKAGES =
      Set.of("clojure.lang", "clojure.core", "clojure.core.protocols", "lockstep.handle");

  /** Holds only classes that exist, which bounds it. */
  private static final Map<String, Class<?>> BUILT_IN_CLASSES =
      new ConcurrentHashMap<>(PRIMITIVE_TYPES);

  private BuiltInClasses() {}

  /** Returns whether {@code name} is in a package that every client and server has. */
  static boolean isBuiltInName(String name) {
    return name.startsWith("java.")
        || BUILT_IN_PACKAGES.contains(name.substring(0, Math.max(0, name.lastIndexOf('.'))));
  }

  /** Returns a primitive type, or a class of a built-in package without initializing it. */
  static @Nullable Class<?> findBuiltInClass(String name) {
    Class<?> type = BUILT_IN_CLASSES.get(name);
    if (type == null && isBuiltInName(name)) {
      try {
        type = Class.forName(name, false, RT.class.getClassLoader());
        BUILT_IN_CLASSES.put(name, type);
      } catch (ClassNotFoundException | NoClassDefFoundError e) {
        return null;
      }
    }
    return type;
  }
}
