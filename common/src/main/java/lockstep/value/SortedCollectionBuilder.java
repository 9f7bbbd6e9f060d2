package lockstep.value;

import static java.lang.invoke.MethodType.methodType;

import clojure.lang.IPersistentMap;
import clojure.lang.PersistentTreeMap;
import clojure.lang.PersistentTreeSet;
import clojure.lang.Util;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a sorted map or set from ascending keys in linear time. The tree is balanced, and only the
 * nodes of an incomplete last level are red.
 */
final class SortedCollectionBuilder {
  private static final MethodHandle NEW_BLACK_NODE;
  private static final MethodHandle NEW_RED_NODE;
  private static final MethodHandle NEW_MAP;
  private static final MethodHandle NEW_SET;

  static {
    try {
      Class<?> mapType = PersistentTreeMap.class;
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(mapType, MethodHandles.lookup());
      Class<?> node = lookup.findClass(mapType.getName() + "$Node");
      MethodType factory = methodType(node, Object.class, Object.class, node, node);
      Class<?> black = lookup.findClass(mapType.getName() + "$Black");
      Class<?> red = lookup.findClass(mapType.getName() + "$Red");
      NEW_BLACK_NODE =
          lookup
              .findStatic(mapType, "black", factory.changeReturnType(black))
              .asType(factory.erase());
      NEW_RED_NODE =
          lookup.findStatic(mapType, "red", factory.changeReturnType(red)).asType(factory.erase());
      NEW_MAP =
          lookup
              .findConstructor(
                  mapType,
                  methodType(void.class, IPersistentMap.class, Comparator.class, node, int.class))
              .bindTo(null)
              .asType(methodType(IPersistentMap.class, Comparator.class, Object.class, int.class));
      NEW_SET =
          lookup
              .findConstructor(
                  PersistentTreeSet.class,
                  methodType(void.class, IPersistentMap.class, IPersistentMap.class))
              .bindTo(null)
              .asType(methodType(Object.class, IPersistentMap.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("unsupported Clojure version: PersistentTreeMap has changed", e);
    }
  }

  private final @Nullable Object[] values;
  private final int valuesPerEntry;
  private final int redLevel;

  private SortedCollectionBuilder(@Nullable Object[] values, int valuesPerEntry) {
    this.values = values;
    this.valuesPerEntry = valuesPerEntry;
    redLevel = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(values.length / valuesPerEntry + 1);
  }

  /** For a map, {@code values} alternates keys and values. */
  static boolean isAscending(
      Comparator<Object> comparator, @Nullable Object[] values, boolean isMap) {
    int valuesPerEntry = isMap ? 2 : 1;
    for (int index = valuesPerEntry; index < values.length; index += valuesPerEntry) {
      if (comparator.compare(values[index], values[index - valuesPerEntry]) <= 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code values} in ascending order of keys. Keys that compare as equal are all kept. */
  static @Nullable Object[] sortEntries(
      Comparator<Object> comparator, @Nullable Object[] values, boolean isMap) {
    int valuesPerEntry = isMap ? 2 : 1;
    List<List<Object>> entries = new ArrayList<>();
    for (int index = 0; index < values.length; index += valuesPerEntry) {
      entries.add(Arrays.asList(values).subList(index, index + valuesPerEntry));
    }
    entries.sort((left, right) -> comparator.compare(left.get(0), right.get(0)));
    return entries.stream().flatMap(List::stream).toArray();
  }

  /** Returns the collection of {@code values} in the given order, without comparing them. */
  static Object buildCollection(
      Comparator<Object> comparator, @Nullable Object[] values, boolean isMap) {
    int valuesPerEntry = isMap ? 2 : 1;
    try {
      int count = values.length / valuesPerEntry;
      Object root = new SortedCollectionBuilder(values, valuesPerEntry).buildNode(0, count, 0);
      IPersistentMap map = (IPersistentMap) NEW_MAP.invokeExact(comparator, root, count);
      return isMap ? map : (Object) NEW_SET.invokeExact(map);
    } catch (Throwable e) {
      throw Util.sneakyThrow(e);
    }
  }

  private @Nullable Object buildNode(int start, int end, int level) throws Throwable {
    if (start == end) {
      return null;
    }
    int middle = (start + end) >>> 1;
    Object key = values[middle * valuesPerEntry];
    // A set maps each element to itself.
    Object value = values[(middle + 1) * valuesPerEntry - 1];
    Object left = buildNode(start, middle, level + 1);
    Object right = buildNode(middle + 1, end, level + 1);
    return level == redLevel
        ? (Object) NEW_RED_NODE.invokeExact(key, value, left, right)
        : (Object) NEW_BLACK_NODE.invokeExact(key, value, left, right);
  }
}
