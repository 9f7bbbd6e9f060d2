package lockstep.value;

import static java.lang.invoke.MethodType.methodType;

import clojure.lang.IPersistentMap;
import clojure.lang.Keyword;
import clojure.lang.PersistentHashMap;
import clojure.lang.PersistentHashSet;
import clojure.lang.Util;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Builds a hash map from entries in its iteration order. That order is the order of the trie, so
 * each node is allocated once, at its final size, with no key comparison.
 */
final class HashMapBuilder {
  private static final int BITS_PER_LEVEL = 5;
  private static final int LEVEL_MASK = (1 << BITS_PER_LEVEL) - 1;
  private static final MethodHandle NEW_NODE;
  private static final MethodHandle NEW_MAP;
  private static final MethodHandle NEW_SET;

  static {
    try {
      Class<?> mapType = PersistentHashMap.class;
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(mapType, MethodHandles.lookup());
      Class<?> nodeInterface = lookup.findClass(mapType.getName() + "$INode");
      MethodHandle newNode =
          lookup.findConstructor(
              lookup.findClass(mapType.getName() + "$BitmapIndexedNode"),
              methodType(void.class, AtomicReference.class, int.class, Object[].class));
      NEW_NODE =
          MethodHandles.insertArguments(newNode, 0, (Object) null)
              .asType(methodType(Object.class, int.class, Object[].class));
      MethodHandle newMap =
          lookup.findConstructor(
              mapType,
              methodType(void.class, int.class, nodeInterface, boolean.class, Object.class));
      NEW_MAP =
          MethodHandles.insertArguments(newMap, 2, false, null)
              .asType(methodType(IPersistentMap.class, int.class, Object.class));
      NEW_SET =
          MethodHandles.privateLookupIn(PersistentHashSet.class, MethodHandles.lookup())
              .findConstructor(
                  PersistentHashSet.class,
                  methodType(void.class, IPersistentMap.class, IPersistentMap.class))
              .bindTo(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("unsupported Clojure version: PersistentHashMap has changed", e);
    }
  }

  private HashMapBuilder() {}

  /** Returns the set that iterates as {@code elements}. */
  static PersistentHashSet buildSet(
      @Nullable Object[] elements, @Nullable DeferredTables deferredTables) {
    if (elements.length == 0) {
      return PersistentHashSet.EMPTY;
    }
    @Nullable Object[] entries = new Object[2 * elements.length];
    for (int index = 0; index < entries.length; index++) {
      entries[index] = elements[index / 2];
    }
    try {
      return (PersistentHashSet) NEW_SET.invokeExact(buildMap(entries, deferredTables));
    } catch (Throwable e) {
      throw Util.sneakyThrow(e);
    }
  }

  /**
   * Returns the map that iterates as {@code entries}, which alternates keys and values. Unless
   * {@code deferredTables} is null, that hashes the keys later.
   */
  static IPersistentMap buildMap(
      @Nullable Object[] entries, @Nullable DeferredTables deferredTables) {
    int count = entries.length / 2;
    if (count == 0) {
      return PersistentHashMap.EMPTY;
    } else if (deferredTables != null) {
      return deferredTables.addPersistentTable(StoredOrderMap.createUnhashedMap(entries));
    }
    int[] hashes = new int[count];
    for (int index = 0; index < count; index++) {
      Object key = entries[2 * index];
      hashes[index] = key instanceof Keyword keyword ? keyword.hasheq() : Util.hasheq(key);
      if (key == null || (index > 0 && !isInTrieOrder(hashes[index - 1], hashes[index]))) {
        return StoredOrderMap.createMap(entries);
      }
    }
    try {
      return (IPersistentMap) NEW_MAP.invokeExact(count, buildNode(entries, hashes, 0, count, 0));
    } catch (Throwable e) {
      throw Util.sneakyThrow(e);
    }
  }

  /** Returns whether the hashes differ, and the first is lower at the first level that differs. */
  private static boolean isInTrieOrder(int firstHash, int secondHash) {
    int shift = Integer.numberOfTrailingZeros(firstHash ^ secondHash);
    shift -= shift % BITS_PER_LEVEL;
    return ((firstHash >>> shift) & LEVEL_MASK) < ((secondHash >>> shift) & LEVEL_MASK);
  }

  private static Object buildNode(
      @Nullable Object[] entries, int[] hashes, int start, int end, int shift) throws Throwable {
    int bitmap = 0;
    for (int index = start; index < end; index++) {
      bitmap |= 1 << (hashes[index] >>> shift);
    }
    @Nullable Object[] slots = new Object[2 * Integer.bitCount(bitmap)];
    int index = start;
    for (int slot = 0; slot < slots.length; slot += 2) {
      int branch = (hashes[index] >>> shift) & LEVEL_MASK;
      int branchEnd = index + 1;
      while (branchEnd < end && ((hashes[branchEnd] >>> shift) & LEVEL_MASK) == branch) {
        branchEnd++;
      }
      if (branchEnd == index + 1) {
        slots[slot] = entries[2 * index];
        slots[slot + 1] = entries[2 * index + 1];
      } else {
        slots[slot + 1] = buildNode(entries, hashes, index, branchEnd, shift + BITS_PER_LEVEL);
      }
      index = branchEnd;
    }
    return (Object) NEW_NODE.invokeExact(bitmap, slots);
  }
}
