package lockstep.sandbox.guard;

import static lockstep.sandbox.guard.Precheck.ANY_COLLECTION;

import java.lang.reflect.Array;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a write to an array or a Java collection that a Var or a static field holds, before a
 * concurrent call can see it. That includes a write through a view, an iterator or a map entry. A
 * method that often changes nothing, such as {@code sort}, is refused only if it would.
 */
public final class SharedDataGuards {
  public static final String REFUSAL =
      "Modifying an array or other object that a Var holds is refused because other calls share it. Modify a copy, such as the result of aclone.";

  private static final String ARRAYS = "java.util.Arrays";
  private static final String COLLECTIONS = "java.util.Collections";

  private SharedDataGuards() {}

  @Precheck(
      owners = {"clojure.lang.RT", "java.lang.reflect.Array", ARRAYS},
      methods = {
        "aset",
        "fill",
        "set",
        "setBoolean",
        "setByte",
        "setChar",
        "setDouble",
        "setFloat",
        "setInt",
        "setLong",
        "setShort"
      })
  public static void checkWrite(@Nullable Object target) {
    refuseIf(isShared(target));
  }

  private static boolean isShared(@Nullable Object target) {
    return RunEnvironment.getCurrent().isSharedData(target);
  }

  private static void refuseIf(boolean changesSharedData) {
    if (changesSharedData) {
      throw Guard.refuse(REFUSAL);
    }
  }

  @Precheck(owners = "java.lang.System", methods = "arraycopy")
  public static void checkArrayCopy(Object source, int sourceIndex, Object target) {
    checkWrite(target);
  }

  @Precheck(
      owners = {
        ANY_COLLECTION,
        COLLECTIONS,
        "java.util.Iterator",
        "java.util.ListIterator",
        "java.util.Map$Entry"
      },
      methods = {
        "add",
        "addAll",
        "addFirst",
        "addLast",
        "clear",
        "compute",
        "merge",
        "offer",
        "offerFirst",
        "offerLast",
        "poll",
        "pollFirst",
        "pollFirstEntry",
        "pollLast",
        "pollLastEntry",
        "pop",
        "push",
        "put",
        "putAll",
        "putFirst",
        "putLast",
        "remove",
        "removeFirst",
        "removeFirstOccurrence",
        "removeLast",
        "removeLastOccurrence",
        "replace",
        "replaceAll",
        "reverse",
        "set",
        "setValue",
        "shuffle",
        "swap"
      })
  public static void checkCollectionWrite(@Nullable Object collection) {
    checkWrite(collection);
  }

  @Precheck(
      owners = ANY_COLLECTION,
      methods = {"get", "getOrDefault"})
  public static void checkLookup(Map<?, ?> map, @Nullable Object key) {
    refuseIf(
        map instanceof LinkedHashMap
            && RunEnvironment.getCurrent().isSharedAccessOrderedMap(map)
            && map.size() > 1
            && map.containsKey(key));
  }

  @Precheck(
      owners = ANY_COLLECTION,
      methods = {"computeIfAbsent", "putIfAbsent"})
  public static void checkWriteIfAbsent(Map<?, ?> map, @Nullable Object key) {
    checkLookup(map, key);
    refuseIf(isShared(map) && map.get(key) == null);
  }

  @Precheck(owners = ANY_COLLECTION, methods = "computeIfPresent")
  public static void checkWriteIfPresent(Map<?, ?> map, @Nullable Object key) {
    checkLookup(map, key);
    refuseIf(isShared(map) && map.get(key) != null);
  }

  @Precheck(owners = ANY_COLLECTION, methods = "removeIf")
  public static void checkRemoval(Collection<Object> collection, Predicate<Object> filter) {
    refuseIf(isShared(collection) && collection.stream().anyMatch(filter));
  }

  @Precheck(
      owners = {ANY_COLLECTION, COLLECTIONS, ARRAYS},
      methods = "sort")
  public static void checkSort(Object target, @Nullable Comparator<Object> comparator) {
    if (isShared(target)) {
      Object array = target instanceof List<?> list ? list.toArray() : target;
      refuseIf(!isSorted(array, 0, Array.getLength(array), comparator));
    }
  }

  @Precheck(
      owners = {COLLECTIONS, ARRAYS},
      methods = "sort",
      isExactArity = true)
  public static void checkSort(Object target) {
    checkSort(target, null);
  }

  @Precheck(owners = ARRAYS, methods = "sort")
  public static void checkSort(
      Object array, int start, int end, @Nullable Comparator<Object> comparator) {
    refuseIf(isShared(array) && !isSorted(array, start, end, comparator));
  }

  @Precheck(owners = ARRAYS, methods = "sort", isExactArity = true)
  public static void checkSort(Object array, int start, int end) {
    checkSort(array, start, end, null);
  }

  @SuppressWarnings("unchecked")
  private static boolean isSorted(
      Object array, int start, int end, @Nullable Comparator<Object> comparator) {
    Comparator<Object> order =
        comparator != null
            ? comparator
            : (left, right) -> ((Comparable<Object>) left).compareTo(right);
    for (int index = start + 1; index < end; index++) {
      Guard.step();
      if (order.compare(Array.get(array, index), Array.get(array, index - 1)) < 0) {
        return false;
      }
    }
    return true;
  }

  /** An array that is too short only supplies the type of the result. */
  @Precheck(
      owners = {ANY_COLLECTION, "java.util.PriorityQueue"},
      methods = "toArray")
  public static void checkToArray(Collection<?> collection, Object[] target) {
    refuseIf(isShared(target) && target.length >= Math.max(1, collection.size()));
  }

  @Precheck(
      owners = {
        "java.lang.CharSequence",
        "java.lang.String",
        "java.lang.StringBuffer",
        "java.lang.StringBuilder"
      },
      methods = {"getBytes", "getChars"})
  public static void checkTextCopy(Object text, int start, int end, Object target) {
    checkWrite(target);
  }

  @Precheck(owners = "java.lang.Character", methods = "toChars")
  public static void checkCodePointCopy(int codePoint, Object target) {
    checkWrite(target);
  }

  @Precheck(
      owners = {
        "java.io.PushbackReader",
        "java.io.Reader",
        "java.io.StringReader",
        "java.util.Random"
      },
      methods = {"nextBytes", "read"})
  public static void checkBufferWrite(Object source, Object target) {
    checkWrite(target);
  }

  @Precheck(owners = "java.security.MessageDigest", methods = "digest")
  public static void checkDigestWrite(Object digest, Object target, int offset) {
    checkWrite(target);
  }

  @Precheck(
      owners = {"java.util.Base64$Decoder", "java.util.Base64$Encoder"},
      methods = {"decode", "encode"})
  public static void checkBase64Write(Object codec, Object source, Object target) {
    checkWrite(target);
  }

  @SuppressWarnings("DoNotCallSuggester")
  public static void refuseEnumWrite(String fieldName) {
    throw Guard.refuse(
        "The write to the field "
            + fieldName
            + " is refused because other calls share the enum constant. Keep the state in an atom or a ref.");
  }
}
