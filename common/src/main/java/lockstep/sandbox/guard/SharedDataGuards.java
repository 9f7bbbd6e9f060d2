package lockstep.sandbox.guard;

import org.jspecify.annotations.Nullable;

/**
 * Refuses a write to an array or a Java collection that a Var or a static field holds, before a
 * concurrent call can see it. A write through a view or an iterator is found when the run ends.
 */
public final class SharedDataGuards {
  public static final String REFUSAL =
      "Modifying an array or other object that a Var holds is refused because other calls share it. Modify a copy, such as the result of aclone.";

  private SharedDataGuards() {}

  @Precheck(
      owners = {"clojure.lang.RT", "java.lang.reflect.Array", "java.util.Arrays"},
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
    if (RunEnvironment.getCurrent().isSharedData(target)) {
      throw Guard.refuse(REFUSAL);
    }
  }

  @Precheck(owners = "java.lang.System", methods = "arraycopy")
  public static void checkArrayCopy(Object source, int sourceIndex, Object target) {
    checkWrite(target);
  }

  /**
   * Omits the methods that often change nothing, such as {@code computeIfAbsent} and {@code sort}.
   */
  @Precheck(
      owners = {
        "java.util.ArrayDeque",
        "java.util.ArrayList",
        "java.util.Collection",
        "java.util.Collections",
        "java.util.Deque",
        "java.util.EnumMap",
        "java.util.EnumSet",
        "java.util.HashMap",
        "java.util.HashSet",
        "java.util.LinkedHashMap",
        "java.util.LinkedHashSet",
        "java.util.LinkedList",
        "java.util.List",
        "java.util.Map",
        "java.util.NavigableMap",
        "java.util.NavigableSet",
        "java.util.Queue",
        "java.util.Set",
        "java.util.SortedMap",
        "java.util.SortedSet",
        "java.util.TreeMap",
        "java.util.TreeSet"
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
        "pollLast",
        "pop",
        "push",
        "put",
        "putAll",
        "remove",
        "removeFirst",
        "removeLast",
        "replace",
        "replaceAll",
        "reverse",
        "set",
        "shuffle",
        "swap"
      })
  public static void checkCollectionWrite(@Nullable Object collection) {
    checkWrite(collection);
  }

  @SuppressWarnings("DoNotCallSuggester")
  public static void refuseEnumWrite(String fieldName) {
    throw Guard.refuse(
        "The write to the field "
            + fieldName
            + " is refused because other calls share the enum constant. Keep the state in an atom or a ref.");
  }
}
