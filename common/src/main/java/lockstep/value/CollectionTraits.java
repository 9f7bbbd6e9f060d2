package lockstep.value;

import clojure.lang.Keyword;
import clojure.lang.PersistentTreeMap;
import clojure.lang.PersistentTreeSet;
import clojure.lang.RT;
import clojure.lang.Sorted;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inspects the collections of {@code java.util}, also through their wrappers. */
@SuppressWarnings("JdkObsolete")
public final class CollectionTraits {
  private static final JdkField ACCESS_ORDER = JdkField.of(LinkedHashMap.class, "accessOrder");
  private static final Class<?> SET_FROM_MAP =
      Collections.newSetFromMap(new TreeMap<>()).getClass();
  private static final Class<?> IDENTITY_KEY_SET = new IdentityHashMap<>().keySet().getClass();

  /** The field of a wrapper of {@link Collections} that holds the wrapped collection. */
  private static final ClassValue<Optional<JdkField>> WRAPPED_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<JdkField> computeValue(Class<?> type) {
          String name = type.getName();
          if (name.matches(
              "java\\.util\\.Collections\\$(Checked|Synchronized|Unmodifiable)(Collection|Map)")) {
            return Optional.of(JdkField.of(type, name.endsWith("Map") ? "m" : "c"));
          }
          return name.startsWith("java.util.Collections$")
              ? get(type.getSuperclass())
              : Optional.empty();
        }
      };

  private CollectionTraits() {}

  /**
   * Returns the collection whose kind, comparator and identity {@code collection} is encoded with:
   * the innermost one that it wraps. It does not enter {@link Properties} with defaults, which the
   * wrapper hides.
   */
  static Object findBackingCollection(Object collection) {
    Object wrapped = findWrappedCollection(collection);
    if (wrapped == null || !isSupported(wrapped.getClass())) {
      return collection;
    }
    return hasDefaults(wrapped) ? collection : findBackingCollection(wrapped);
  }

  private static @Nullable Object findWrappedCollection(Object collection) {
    return WRAPPED_FIELDS
        .get(collection.getClass())
        .map(field -> field.getValue(collection))
        .orElse(null);
  }

  /** Returns the collection that looks up the keys of {@code collection}, even if unsupported. */
  static Object findLookupCollection(Object collection) {
    Object wrapped =
        SET_FROM_MAP.isInstance(collection)
            ? CollectionViews.findSource(collection)
            : findWrappedCollection(collection);
    return wrapped == null ? collection : findLookupCollection(wrapped);
  }

  /**
   * Refuses a view of an {@link IdentityHashMap}, whose copy would compare keys by {@code equals},
   * unless no key can be added and each is equal only to itself.
   */
  static void requireLookupByEquals(Object collection, Object lookupCollection) {
    if (!(lookupCollection instanceof IdentityHashMap
        || IDENTITY_KEY_SET.isInstance(lookupCollection))) {
      return;
    }
    boolean canAddKeys = hasIdentity(collection) && !IDENTITY_KEY_SET.isInstance(lookupCollection);
    Collection<?> keys =
        collection instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) collection;
    if (canAddKeys
        || !keys.stream()
            .allMatch(
                key -> key instanceof Enum || key instanceof Keyword || key instanceof Class)) {
      throw new UnencodableValueException(
          "cannot encode a view of a java.util.IdentityHashMap; copy it into a collection that"
              + " compares keys by equals");
    }
  }

  /** Returns whether {@code collection} is a sorted map or set, or wraps one. */
  static boolean hasSortedKeys(Object collection) {
    return isSorted(findLookupCollection(collection));
  }

  /** Returns whether {@code collection} is a map or a set whose order is unspecified. */
  static boolean isHashOrdered(Object collection) {
    Object table = findLookupCollection(collection);
    return (table instanceof Map || table instanceof Set)
        && !(table instanceof LinkedHashMap || table instanceof LinkedHashSet || isSorted(table));
  }

  static boolean hasDefaults(Object collection) {
    return collection instanceof Properties properties
        && !properties.keySet().containsAll(properties.stringPropertyNames());
  }

  static boolean isSorted(Object collection) {
    return collection instanceof SortedMap
        || collection instanceof SortedSet
        || findComparator(collection) != null;
  }

  /** Returns null if {@code collection} is unsorted, or ordered by {@code compareTo}. */
  static @Nullable Comparator<?> findComparator(Object collection) {
    if (collection instanceof SortedMap<?, ?> map) {
      return map.comparator();
    } else if (collection instanceof PersistentTreeMap || collection instanceof PersistentTreeSet) {
      // Another Sorted, such as a priority map, need not order its keys.
      Comparator<?> comparator = ((Sorted) collection).comparator();
      return RT.DEFAULT_COMPARATOR.equals(comparator)
          ? (Comparator<?>) RT.var("clojure.core", "compare").getRawRoot()
          : comparator;
    }
    return collection instanceof SortedSet<?> set ? set.comparator() : null;
  }

  static boolean isSupported(Class<?> type) {
    if (GenericEnumCollection.class.isAssignableFrom(type)) {
      return true;
    }
    return type.getPackageName().equals("java.util")
        && type != IdentityHashMap.class
        && type != WeakHashMap.class
        && type != Hashtable.class
        && type != SET_FROM_MAP
        && Stream.of(List.class, Set.class, Map.class, ArrayDeque.class)
            .anyMatch(supported -> supported.isAssignableFrom(type));
  }

  /** Returns false for a view or an unmodifiable collection, which decodes as a mutable copy. */
  static boolean isMutable(Object collection) {
    return collection instanceof GenericEnumCollection
        || collection.getClass().getName().indexOf('$') < 0;
  }

  /** Returns whether two occurrences of {@code collection} must decode as one object. */
  static boolean hasIdentity(Object collection) {
    return isMutable(collection) || CollectionViews.isView(collection);
  }

  /** Returns whether {@code value} comes from {@code List.of}, {@code Map.copyOf} or the like. */
  public static boolean isImmutable(Object value) {
    return (value instanceof AbstractCollection || value instanceof AbstractMap)
        && value.getClass().getName().startsWith("java.util.ImmutableCollections$");
  }

  /** Returns whether a lookup changes the order of {@code collection}. */
  public static boolean isAccessOrdered(Object collection) {
    return collection instanceof LinkedHashMap
        && (Boolean) ACCESS_ORDER.getRequiredValue(collection);
  }
}
