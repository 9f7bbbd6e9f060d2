package lockstep.sandbox.guard;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Notices when the JDK, which is not instrumented, is about to use an identity hash that {@link
 * RepeatableIdentity} cannot replace. Such a run is valid, but a further run could differ from it.
 */
public final class IdentityGuards {
  private static final String COLLECTION = "java.util.Collection";
  private static final String SET = "java.util.Set";
  private static final String HASH_SET = "java.util.HashSet";
  private static final String MAP = "java.util.Map";
  private static final String HASH_MAP = "java.util.HashMap";
  private static final String STRING = "java.lang.String";

  private IdentityGuards() {}

  @Precheck(
      owners = {COLLECTION, SET, HASH_SET, MAP, HASH_MAP},
      methods = {"add", "compute", "computeIfAbsent", "merge", "put", "putIfAbsent"})
  public static void checkAddedKey(Object table, @Nullable Object key) {
    if (isOrderedByHash(table)) {
      checkKey(key);
    }
  }

  @Precheck(
      owners = {COLLECTION, SET, HASH_SET},
      methods = "addAll")
  public static void checkAddedKeys(Object table, Collection<?> keys) {
    if (isOrderedByHash(table)) {
      checkKeys(keys);
    }
  }

  @Precheck(
      owners = {MAP, HASH_MAP},
      methods = "putAll")
  public static void checkAddedEntries(Object table, Map<?, ?> entries) {
    checkAddedKeys(table, entries.keySet());
  }

  @Precheck(owners = HASH_SET, methods = "<init>")
  public static void checkKeys(Collection<?> keys) {
    keys.forEach(IdentityGuards::checkKey);
  }

  @Precheck(owners = HASH_MAP, methods = "<init>")
  public static void checkEntries(Map<?, ?> entries) {
    checkKeys(entries.keySet());
  }

  /** Follows each static factory of {@code Set} and {@code Map}, which have many overloads. */
  public static void checkCreatedTable(Object table) {
    checkKeys(table instanceof Map<?, ?> entries ? entries.keySet() : (Collection<?>) table);
  }

  public static boolean isTableFactory(String owner, String methodName) {
    return (owner.equals("java/util/Set") || owner.equals("java/util/Map"))
        && (methodName.startsWith("of") || methodName.equals("copyOf"));
  }

  @Precheck(owners = STRING, methods = "format")
  public static void checkFormatArguments(Locale locale, String format, Object[] arguments) {
    checkFormatArguments(format, arguments);
  }

  @Precheck(
      owners = STRING,
      methods = {"format", "formatted"})
  public static void checkFormatArguments(String format, @Nullable Object @Nullable [] arguments) {
    for (Object argument : arguments == null ? new Object[0] : arguments) {
      checkPrinted(argument);
    }
  }

  static void checkPrinted(@Nullable Object value) {
    if (reachesObject(value, RepeatableIdentity::printsIdentityHash)) {
      RunEnvironment.getCurrent()
          .recordUnrepeatableOperation(
              "format or a Java collection prints the identity hash of an array or a plain object. Convert that object with str first.");
    }
  }

  static void checkHashed(Object value) {
    if (reachesObject(value, RepeatableIdentity::hasIdentityHash)) {
      RunEnvironment.getCurrent()
          .recordUnrepeatableOperation(
              "it hashes a Java collection that holds an array or another object with an identity hash. Use a Clojure collection.");
    }
  }

  private static void checkKey(@Nullable Object key) {
    if (reachesObject(key, RepeatableIdentity::hasIdentityHash)) {
      RunEnvironment.getCurrent()
          .recordUnrepeatableOperation(
              "the order of a Java set or map depends on the identity hash of a key, such as an array. Use a LinkedHashSet, a LinkedHashMap or a Clojure collection.");
    }
  }

  private static boolean isOrderedByHash(Object table) {
    return table.getClass() == HashSet.class || table.getClass() == HashMap.class;
  }

  /** Searches the JDK's containers. Those of Clojure and of shipped code are instrumented. */
  static boolean reachesObject(@Nullable Object value, Predicate<Object> predicate) {
    if (value == null || value instanceof String || value instanceof Number) {
      return false;
    } else if (value.getClass().getClassLoader() != null) {
      return predicate.test(value);
    } else if (value instanceof Collection<?> elements) {
      for (Object element : elements) {
        Guard.step();
        if (element != value && reachesObject(element, predicate)) {
          return true;
        }
      }
    } else if (value instanceof Map<?, ?> map) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        Guard.step();
        if (entry.getValue() != value && reachesObject(entry, predicate)) {
          return true;
        }
      }
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return reachesObject(entry.getKey(), predicate) || reachesObject(entry.getValue(), predicate);
    } else if (value instanceof Optional<?> optional) {
      return reachesObject(optional.orElse(null), predicate);
    }
    return predicate.test(value);
  }
}
