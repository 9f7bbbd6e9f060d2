package lockstep.value;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Undoes what the constructors of one decoded value's Java records write to their arguments.
 * Records can share a large argument, so checking it after each constructor takes quadratic time.
 * Once many elements have been checked and none was modified, an object is therefore checked only
 * after the first constructor that receives it, and at the end of the value.
 */
final class ConstructorGuard {
  private static final int MAX_REPEATED_ELEMENT_COUNT = 1 << 18;

  private final List<MutableSnapshot> snapshots = new ArrayList<>();
  private Set<Object> visitedObjects = createIdentitySet();
  private long checkedElementCount;
  private boolean hasFoundModification;

  Object invokeConstructor(Constructor<?> constructor, @Nullable Object[] arguments)
      throws ReflectiveOperationException {
    int firstIndex = snapshots.size();
    addSnapshots(arguments);
    try {
      return constructor.newInstance(arguments);
    } finally {
      restoreSnapshots(firstIndex);
      if (hasFoundModification || checkedElementCount <= MAX_REPEATED_ELEMENT_COUNT) {
        snapshots.subList(firstIndex, snapshots.size()).clear();
        restoreArguments();
      }
    }
  }

  /** Undoes the remaining writes. Must be called before other code can use the arguments. */
  void restoreArguments() {
    restoreSnapshots(0);
    snapshots.clear();
    if (!visitedObjects.isEmpty()) {
      visitedObjects = createIdentitySet();
    }
  }

  private void restoreSnapshots(int firstIndex) {
    for (int index = firstIndex; index < snapshots.size(); index++) {
      hasFoundModification |= snapshots.get(index).restoreContent();
    }
  }

  private void addSnapshots(@Nullable Object[] values) {
    for (Object value : values) {
      if (value != null && MutableSnapshot.isSupported(value) && visitedObjects.add(value)) {
        MutableSnapshot snapshot = new MutableSnapshot(value);
        snapshots.add(snapshot);
        checkedElementCount +=
            snapshot.content.getClass().isArray() ? Array.getLength(snapshot.content) : 1;
        if (snapshot.content instanceof Object[] elements) {
          addSnapshots(elements);
        }
      } else if (value instanceof Record record && visitedObjects.add(record)) {
        checkedElementCount++;
        addSnapshots(RecordType.getJavaFactory(record).getFieldValues(record));
      }
    }
  }

  private static Set<Object> createIdentitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>(2));
  }
}
