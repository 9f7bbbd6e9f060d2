package lockstep.value;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the arrays, patterns, exceptions and Java collections of one value, so that an object
 * which occurs twice decodes as one object. Most values have at most one, which needs no table.
 */
final class SharedObjects {
  private @Nullable Object firstObject;
  private @Nullable IdentityHashMap<Object, Integer> laterIndexes;
  private int objectCount;

  /** Returns -1 if {@code object} has not been added. */
  int findIndex(Object object) {
    if (object == firstObject) {
      return 0;
    }
    return laterIndexes == null ? -1 : laterIndexes.getOrDefault(object, -1);
  }

  void addObject(Object object) {
    if (objectCount == 0) {
      firstObject = object;
    } else {
      if (laterIndexes == null) {
        laterIndexes = new IdentityHashMap<>();
      }
      laterIndexes.put(object, objectCount);
    }
    objectCount++;
  }
}
