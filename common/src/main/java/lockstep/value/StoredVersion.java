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
record StoredVersion(Supplier<GenericRecord> original, List<SnapshotGraph> fieldSnapshots) {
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
    List<SnapshotGraph> fieldSnapshots = new ArrayList<>();
    try {
      addSnapshots(reader, RecordType.getFieldValues(record), fieldSnapshots);
      addSnapshots(reader, entries, fieldSnapshots);
    } catch (UnencodableValueException | ValueLimitException e) {
      // Encoding the record reports the failure, if the run keeps that record.
      return;
    }
    versions.put(record, new StoredVersion(original, fieldSnapshots));
  }

  private static void addSnapshots(
      ValueReader reader, @Nullable Object[] values, List<SnapshotGraph> fieldSnapshots) {
    for (Object value : values) {
      if (value == null
          || value instanceof Keyword
          || value instanceof String
          || value instanceof Number) {
        continue;
      }
      SnapshotGraph snapshots =
          SnapshotGraph.captureValue(value, reader.codeResolver, reader.getFieldSnapshots());
      if (!snapshots.isEmpty()) {
        fieldSnapshots.add(snapshots);
      }
    }
  }

  /** Returns the retained version of {@code record} if it is still valid, or else the record. */
  static Object selectVersion(
      CodeResolver codeResolver, Record record, Predicate<SnapshotGraph> isModified) {
    Map<Object, Object> versions = codeResolver.findStoredVersions();
    return versions != null
            && !versions.isEmpty()
            && versions.get(record) instanceof StoredVersion version
            && version.fieldSnapshots.stream().noneMatch(isModified)
        ? version.original.get()
        : record;
  }
}
