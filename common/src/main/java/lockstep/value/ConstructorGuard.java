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
 * Undoes what one record constructor writes to its arguments while one value is decoded. Records
 * can share a large argument, so checking it after each call takes quadratic time. Once many
 * elements have been checked and none was modified, an object is therefore checked only after the
 * first call that receives it, and at the end of the value.
 */
final class ConstructorGuard {
  private static final int MAX_REPEATED_ELEMENT_COUNT = 1 << 18;

  private final Constructor<?> constructor;
  private final List<MutableSnapshot> snapshots = new ArrayList<>();
  private Set<Object> visitedObjects = createIdentitySet();
  private long checkedElementCount;
  private boolean checksEveryCall;

  ConstructorGuard(Constructor<?> constructor, boolean checksEveryCall) {
    this.constructor = constructor;
    this.checksEveryCall = checksEveryCall;
  }

  Object invokeConstructor(@Nullable Object[] arguments) throws ReflectiveOperationException {
    int firstIndex = snapshots.size();
    addSnapshots(arguments);
    try {
      return constructor.newInstance(arguments);
    } finally {
      List<MutableSnapshot> newSnapshots = snapshots.subList(firstIndex, snapshots.size());
      for (MutableSnapshot snapshot : newSnapshots) {
        checksEveryCall |= snapshot.restoreContent();
      }
      if (checksEveryCall || checkedElementCount <= MAX_REPEATED_ELEMENT_COUNT) {
        newSnapshots.clear();
        checkSharedArguments();
      }
    }
  }

  /**
   * Makes the remaining checks. Must be called before other code can use the arguments.
   *
   * @throws ValueLimitException if one was modified, since it may have been hashed or copied since
   */
  void checkSharedArguments() {
    if (hasLateWrite()) {
      throw new ValueLimitException(
          "The constructor of "
              + constructor.getDeclaringClass().getName()
              + " modifies an object that many or large records share. Copy the argument first.");
    }
    snapshots.clear();
    if (!visitedObjects.isEmpty()) {
      visitedObjects = createIdentitySet();
    }
  }

  /** Returns whether an argument was modified by a call after which it was not checked. */
  boolean hasLateWrite() {
    return snapshots.stream().anyMatch(MutableSnapshot::isModified);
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
