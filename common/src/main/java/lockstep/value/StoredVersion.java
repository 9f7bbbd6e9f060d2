package lockstep.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import lockstep.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * What a run has converted a Java record from. The run encodes the record in that version, which
 * its writer can read, unless a mutable object of either has changed: the constructor may have
 * derived a default value from it.
 */
record StoredVersion(Supplier<GenericRecord> original, List<MutableSnapshot> snapshots) {
  /** Associates {@code record} with {@code original}, whose keys and values are {@code entries}. */
  static void retainVersion(
      CodeResolver codeResolver,
      Record record,
      @Nullable Object[] entries,
      Supplier<GenericRecord> original) {
    Map<Object, Object> versions = codeResolver.findStoredVersions();
    if (versions == null) {
      return;
    }
    @Nullable Object[] fieldValues = RecordType.getJavaFactory(record).getFieldValues(record);
    List<MutableSnapshot> snapshots = new ArrayList<>();
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      ValueWriter scanner =
          new ValueWriter(output, codeResolver) {
            @Override
            protected void onMutableValue(Object value) {
              snapshots.add(new MutableSnapshot(value));
            }
          };
      scanner.writeElements(Arrays.asList(fieldValues));
      scanner.writeElements(subtractByIdentity(entries, fieldValues));
    } catch (UnencodableValueException | ValueLimitException e) {
      // Encoding the record reports the failure, if the run keeps that record.
      return;
    }
    versions.put(record, new StoredVersion(original, snapshots));
  }

  private static List<?> subtractByIdentity(@Nullable Object[] values, @Nullable Object[] others) {
    List<@Nullable Object> remaining = new ArrayList<>(Arrays.asList(values));
    for (Object other : others) {
      remaining.removeIf(value -> value == other);
    }
    return remaining;
  }

  /** Returns the retained version of {@code record} if it is still valid, or else the record. */
  static Object selectVersion(CodeResolver codeResolver, Record record) {
    Map<Object, Object> versions = codeResolver.findStoredVersions();
    return versions != null
            && !versions.isEmpty()
            && versions.get(record) instanceof StoredVersion version
            && version.snapshots.stream().noneMatch(MutableSnapshot::isModified)
        ? version.original.get()
        : record;
  }
}
