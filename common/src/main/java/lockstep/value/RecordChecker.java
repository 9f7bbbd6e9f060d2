package lockstep.value;

import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a value that has just been encoded, and refuses it if the constructors of its Java
 * records would give a reader another value.
 */
final class RecordChecker extends ValueReader {
  private final BitSet recordEndOffsets;
  private final Set<String> recordNames = new TreeSet<>();
  private final Set<Object> repeatedObjects = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The mutable objects that a constructor has copied, with the name of its record. */
  private final IdentityHashMap<Object, String> copiedObjects = new IdentityHashMap<>();

  private RecordChecker(
      byte[] bytes,
      BitSet recordEndOffsets,
      HandleResolver handleResolver,
      CodeResolver codeResolver) {
    super(bytes, handleResolver, codeResolver);
    this.recordEndOffsets = recordEndOffsets;
    startSnapshots();
  }

  /**
   * Throws {@link UnencodableValueException} unless the value survives decoding unchanged.
   *
   * @param recordEndOffsets marks the records to check. The others were written as they had been
   *     read, possibly in another version
   */
  static void checkValue(
      byte[] bytes,
      BitSet recordEndOffsets,
      HandleResolver handleResolver,
      CodeResolver codeResolver) {
    try {
      decodeWithRetry(
              () -> new RecordChecker(bytes, recordEndOffsets, handleResolver, codeResolver),
              checker -> {
                checker.readLastValue();
                return checker;
              })
          .checkMutableObjects();
    } catch (IncompatibleRecordException e) {
      throw new UnencodableValueException("cannot encode the value: " + e.getMessage(), e);
    }
  }

  private void checkMutableObjects() {
    if (hasModifiedSnapshot()) {
      throw createRefusal(
          String.join(" or ", recordNames),
          "modifies an argument. Make it modify a copy, and leave a copy of its result unchanged");
    }
    for (Map.Entry<Object, String> copied : copiedObjects.entrySet()) {
      if (repeatedObjects.contains(copied.getKey())) {
        throw createRefusal(
            copied.getValue(),
            "copies a "
                + copied.getKey().getClass().getSimpleName()
                + " that the value holds twice, which would become two objects. Give each"
                + " occurrence its own record or object, or make the copy unmodifiable");
      }
    }
  }

  @Override
  protected void onJavaRecord(String name, @Nullable Object[] entries, @Nullable Object record) {
    recordNames.add(name);
    if (!recordEndOffsets.get(input.getOffset())) {
      return;
    } else if (record == null) {
      throw createRefusal(name, "refuses the decoded fields. Make it accept its own result");
    }
    int changedIndex =
        new FieldComparison(original -> copiedObjects.put(original, name))
            .findChangedField(entries, (Record) record);
    if (changedIndex >= 0) {
      throw createRefusal(
          name,
          "changes the field "
              + entries[2 * changedIndex]
              + ". Move that change to a static factory method");
    }
  }

  @Override
  void onRepeatedObject(Object value) {
    repeatedObjects.add(value);
  }

  /** The decoded value is discarded. */
  @Override
  @Nullable Map<Object, Object> findStoredVersions() {
    return null;
  }

  /** The writer has had the classes that it needed. */
  @Override
  protected void requestClass(String name) {}

  private static UnencodableValueException createRefusal(String recordName, String cause) {
    return new UnencodableValueException(
        "cannot encode "
            + recordName
            + ": decoding runs its canonical constructor, which "
            + cause);
  }
}
