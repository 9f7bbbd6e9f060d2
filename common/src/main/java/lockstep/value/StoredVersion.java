package lockstep.value;

import clojure.lang.Keyword;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a run has converted a Java record from. The run encodes the record in that version, which
 * its writer can read, unless a mutable object of either has changed: the constructor may have
 * derived a default value from it.
 *
 * @param fieldSnapshots for each field value that has mutable objects, their snapshots
 */
record StoredVersion(Supplier<GenericRecord> original, List<List<MutableSnapshot>> fieldSnapshots) {
  /** Associates {@code record} with {@code original}, whose keys and values are {@code entries}. */
  static void retainVersion(
      ValueReader reader,
      Record record,
      @Nullable Object[] entries,
      Supplier<GenericRecord> original) {
    Map<Object, Object> versions = reader.codeResolver.findStoredVersions();
    if (versions == null) {
      return;
    }
    List<List<MutableSnapshot>> fieldSnapshots = new ArrayList<>();
    try {
      addSnapshots(
          reader, RecordType.getJavaFactory(record).getFieldValues(record), fieldSnapshots);
      addSnapshots(reader, entries, fieldSnapshots);
    } catch (UnencodableValueException | ValueLimitException e) {
      // Encoding the record reports the failure, if the run keeps that record.
      return;
    }
    versions.put(record, new StoredVersion(original, fieldSnapshots));
  }

  private static void addSnapshots(
      ValueReader reader, @Nullable Object[] values, List<List<MutableSnapshot>> fieldSnapshots) {
    for (Object value : values) {
      if (value == null
          || value instanceof Keyword
          || value instanceof String
          || value instanceof Number) {
        continue;
      }
      List<MutableSnapshot> snapshots =
          reader
              .getFieldSnapshots()
              .computeIfAbsent(value, unused -> takeSnapshots(reader.codeResolver, value));
      if (!snapshots.isEmpty()) {
        fieldSnapshots.add(snapshots);
      }
    }
  }

  private static List<MutableSnapshot> takeSnapshots(CodeResolver codeResolver, Object fieldValue) {
    List<MutableSnapshot> snapshots = new ArrayList<>();
    MutableSnapshot.visitMutableValues(
        List.of(fieldValue), codeResolver, value -> snapshots.add(new MutableSnapshot(value)));
    return snapshots;
  }

  /** Returns the retained version of {@code record} if it is still valid, or else the record. */
  static Object selectVersion(
      CodeResolver codeResolver, Record record, Predicate<List<MutableSnapshot>> isModified) {
    Map<Object, Object> versions = codeResolver.findStoredVersions();
    return versions != null
            && !versions.isEmpty()
            && versions.get(record) instanceof StoredVersion version
            && version.fieldSnapshots.stream().noneMatch(isModified)
        ? version.original.get()
        : record;
  }
}
