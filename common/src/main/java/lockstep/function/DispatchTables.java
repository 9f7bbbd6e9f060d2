package lockstep.function;

import clojure.lang.IPersistentMap;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import clojure.lang.PersistentHashSet;
import clojure.lang.RT;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Selects what travels of the tables of protocols and multimethods. */
final class DispatchTables {
  private static final Keyword INTERFACE_KEY = Keyword.intern("on-interface");
  private static final Keyword IMPLEMENTATIONS_KEY = Keyword.intern("impls");
  private static final Keyword METHOD_BUILDERS_KEY = Keyword.intern("method-builders");

  private DispatchTables() {}

  static boolean isProtocol(IPersistentMap value) {
    return (value instanceof PersistentArrayMap || value instanceof PersistentHashMap)
        && RT.get(value, INTERFACE_KEY) instanceof Class
        && RT.get(value, METHOD_BUILDERS_KEY) != null;
  }

  /**
   * Keeps what dispatch on {@code methodKey} needs, or what {@code satisfies?} needs if null.
   *
   * @param keepsOrder whether the extensions have the order in which this process tries interfaces.
   *     That is the order of a hash set of classes, so such a bundle can differ between processes.
   */
  static IPersistentMap trimProtocol(
      IPersistentMap protocol, @Nullable Keyword methodKey, boolean keepsOrder) {
    List<Map.Entry<?, ?>> entries = sortEntries(protocol.valAt(IMPLEMENTATIONS_KEY));
    if (keepsOrder) {
      List<Object> order =
          Arrays.asList(
              RT.toArray(PersistentHashSet.create(RT.keys(protocol.valAt(IMPLEMENTATIONS_KEY)))));
      entries.sort(Comparator.comparing(entry -> order.indexOf(entry.getKey())));
    }
    List<Object> implementations = new ArrayList<>();
    for (Map.Entry<?, ?> entry : entries) {
      implementations.add(entry.getKey());
      implementations.add(
          methodKey == null
              ? PersistentArrayMap.EMPTY
              : RT.map(methodKey, RT.get(entry.getValue(), methodKey)));
    }
    return RT.map(
        INTERFACE_KEY,
        protocol.valAt(INTERFACE_KEY),
        IMPLEMENTATIONS_KEY,
        new PersistentArrayMap(implementations.toArray()));
  }

  /**
   * Returns the extended interfaces of {@code type} in the order of {@code protocol}, or none if
   * {@code type} or a superclass has an extension, which takes precedence.
   */
  static List<Class<?>> listExtendedInterfaces(IPersistentMap protocol, Class<?> type) {
    List<Class<?>> interfaces = new ArrayList<>();
    for (Object key : RT.toArray(RT.keys(protocol.valAt(IMPLEMENTATIONS_KEY)))) {
      if (key instanceof Class<?> parent
          && parent != Object.class
          && parent.isAssignableFrom(type)) {
        if (!parent.isInterface()) {
          return List.of();
        }
        interfaces.add(parent);
      }
    }
    return interfaces;
  }

  static @Nullable Object findExtension(IPersistentMap protocol, Class<?> type, Keyword methodKey) {
    return RT.get(RT.get(protocol.valAt(IMPLEMENTATIONS_KEY), type), methodKey);
  }

  /**
   * Orders a table whose keys may be classes, which hash by identity. It omits the entry for a
   * redefined class if the table also has that entry for the current class.
   */
  static List<Map.Entry<?, ?>> sortEntries(@Nullable Object table) {
    List<Map.Entry<?, ?>> entries = new ArrayList<>();
    if (table != null) {
      entries.addAll(((Map<?, ?>) table).entrySet());
    }
    Set<String> currentKeys = new HashSet<>();
    for (Map.Entry<?, ?> entry : entries) {
      if (!hasRedefinedClass(entry.getKey())) {
        currentKeys.add(String.valueOf(entry.getKey()));
      }
    }
    entries.removeIf(
        entry ->
            hasRedefinedClass(entry.getKey())
                && currentKeys.contains(String.valueOf(entry.getKey())));
    entries.sort(Comparator.comparing(entry -> String.valueOf(entry.getKey())));
    return entries;
  }

  private static boolean hasRedefinedClass(@Nullable Object dispatchValue) {
    return dispatchValue instanceof Collection<?> elements
        ? elements.stream().anyMatch(DispatchTables::hasRedefinedClass)
        : dispatchValue instanceof Class<?> type && ApplicationClasses.isRedefined(type);
  }
}
