package lockstep.value;

import clojure.lang.Keyword;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a run has converted a record from. The run encodes the record in that version, which its
 * writer can read, unless a mutable object of either has changed: the constructor may have derived
 * a default value from it.
 *
 * @param fieldSnapshots for each field value that has mutable objects, their snapshots
 * @param unrepeatableDefaults not null if the new version must be stored to keep those values
 */
record StoredVersion(
    Supplier<GenericRecord> original,
    List<SnapshotGraph> fieldSnapshots,
    @Nullable UnrepeatableDefaults unrepeatableDefaults) {
  /**
   * Returns the version of a {@code record} that was converted from {@code original}, whose keys
   * and values are {@code entries}. Returns null if the record has no encoding.
   */
  static @Nullable StoredVersion captureVersion(
      ValueReader reader,
      Object record,
      @Nullable Object[] entries,
      Supplier<GenericRecord> original,
      @Nullable UnrepeatableDefaults unrepeatableDefaults) {
    // A Clojure record shares all its mutable objects with the stored version.
    if (!(record instanceof Record javaRecord)) {
      return new StoredVersion(original, List.of(), null);
    }
    List<SnapshotGraph> fieldSnapshots = new ArrayList<>();
    try {
      addSnapshots(reader, RecordType.getFieldValues(javaRecord), fieldSnapshots);
      addSnapshots(reader, entries, fieldSnapshots);
    } catch (UnencodableValueException | ValueLimitException e) {
      // Encoding the record reports the failure, if the run keeps that record.
      return null;
    }
    return new StoredVersion(original, fieldSnapshots, unrepeatableDefaults);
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

  boolean isValid(Predicate<SnapshotGraph> isModified) {
    return fieldSnapshots.stream().noneMatch(isModified);
  }
}
