package lockstep.sandbox.guard;

import java.lang.reflect.Array;
import java.util.Collection;
import java.util.Map;

/** Bounds the arrays that JDK methods allocate or sort in one step. */
public final class CollectionGuards {
  /** For arrays of primitives, whose comparisons are not steps. */
  private static final int MAX_SORTED_LENGTH = 1 << 21;

  private static final String ARRAY = "java.lang.reflect.Array";
  private static final String ARRAYS = "java.util.Arrays";
  private static final String ARRAY_DEQUE = "java.util.ArrayDeque";
  private static final String ARRAY_LIST = "java.util.ArrayList";
  private static final String HASH_MAP = "java.util.HashMap";
  private static final String HASH_SET = "java.util.HashSet";
  private static final String LINKED_HASH_MAP = "java.util.LinkedHashMap";
  private static final String LINKED_HASH_SET = "java.util.LinkedHashSet";
  private static final String PRIORITY_QUEUE = "java.util.PriorityQueue";

  private CollectionGuards() {}

  @Precheck(
      owners = {
        ARRAY_DEQUE,
        ARRAY_LIST,
        HASH_MAP,
        HASH_SET,
        LINKED_HASH_MAP,
        LINKED_HASH_SET,
        PRIORITY_QUEUE
      },
      methods = "<init>")
  public static void checkCapacity(int capacity) {
    Guard.checkArrayLength(capacity, Guard.REFERENCE_BYTES);
  }

  @Precheck(
      owners = {ARRAY_DEQUE, HASH_SET, LINKED_HASH_SET},
      methods = "<init>")
  public static void checkCopiedCollection(Collection<?> source) {
    checkCapacity(source.size());
  }

  @Precheck(
      owners = {HASH_MAP, LINKED_HASH_MAP},
      methods = "<init>")
  public static void checkCopiedMap(Map<?, ?> source) {
    checkCapacity(source.size());
  }

  @Precheck(owners = ARRAY, methods = "newInstance")
  public static void checkNewArray(Class<?> elementType, int length) {
    Guard.checkArrayLength(length, getElementBytes(elementType));
  }

  @Precheck(owners = ARRAY, methods = "newInstance")
  public static void checkNewArrays(Class<?> elementType, int[] lengths) {
    int arrayHeaderBytes = 16;
    long arrayCount = 1;
    for (int length : lengths) {
      Guard.checkObjectSize(
          arrayCount * (arrayHeaderBytes + (long) length * getElementBytes(elementType)));
      Guard.countArrays(arrayCount, (long) length * getElementBytes(elementType));
      arrayCount *= Math.max(length, 0);
    }
  }

  @Precheck(owners = ARRAYS, methods = "copyOf")
  public static void checkCopy(Object array, int length) {
    checkNewArray(array.getClass().getComponentType(), length);
  }

  @Precheck(owners = ARRAYS, methods = "copyOfRange")
  public static void checkRangeCopy(Object array, int start, int end) {
    checkCopy(array, end - start);
  }

  @Precheck(owners = ARRAYS, methods = "sort")
  public static void checkSort(Object array) {
    int length = Array.getLength(array);
    if (!(array instanceof Object[]) && length > MAX_SORTED_LENGTH) {
      throw Guard.exceedLimit("A sort", length, MAX_SORTED_LENGTH, "elements");
    }
  }

  private static int getElementBytes(Class<?> type) {
    if (type == long.class || type == double.class) {
      return Long.BYTES;
    }
    if (type == char.class || type == short.class) {
      return Short.BYTES;
    }
    return type == byte.class || type == boolean.class ? Byte.BYTES : Guard.REFERENCE_BYTES;
  }
}
