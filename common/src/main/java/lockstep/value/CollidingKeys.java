package lockstep.value;

import clojure.lang.IPersistentMap;
import clojure.lang.PersistentHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import lockstep.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the keys of a hash table distinct if only the reader's version of a record class makes them
 * equal. One of them uses that version, and the others hold generic records of their stored one.
 */
final class CollidingKeys {
  /** Prefers the key that conversion adds least to, whatever the order of the entries. */
  private static final Comparator<EncodedKey> PREFERENCE_ORDER =
      Comparator.comparing(EncodedKey::isConverted)
          .thenComparingInt(key -> -key.storedForm().length)
          .thenComparing(EncodedKey::storedForm, Arrays::compare);

  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedKey(int index, byte[] storedForm, byte[] convertedForm) {
    boolean isConverted() {
      return !Arrays.equals(storedForm, convertedForm);
    }
  }

  private final ValueReader reader;

  CollidingKeys(ValueReader reader) {
    this.reader = reader;
  }

  /**
   * Returns a copy of {@code values}, which for a map alternates keys and values. A set keeps only
   * one of the elements that conversion makes the same in every field.
   *
   * @param usesEquiv whether the table compares keys with Clojure's equality
   */
  @Nullable Object[] separateKeys(@Nullable Object[] values, boolean isMap, boolean usesEquiv) {
    @Nullable Object[] separated = values.clone();
    BitSet duplicateIndexes = new BitSet();
    for (List<Integer> indexes : findCollisions(values, isMap, usesEquiv)) {
      List<EncodedKey> keys = new ArrayList<>();
      for (int index : indexes) {
        keys.add(
            new EncodedKey(
                index,
                encodeKey(values[index], /* usesStoredVersions= */ true),
                encodeKey(values[index], /* usesStoredVersions= */ false)));
      }
      EncodedKey preferred = Collections.min(keys, PREFERENCE_ORDER);
      for (EncodedKey key : keys) {
        if (Arrays.equals(key.storedForm(), preferred.storedForm())) {
          continue;
        }
        if (!isMap && Arrays.equals(key.convertedForm(), preferred.convertedForm())) {
          duplicateIndexes.set(key.index());
        } else {
          separated[key.index()] = decodeWithGenericRecords(key.storedForm());
          reader.substituteCount++;
        }
      }
    }
    return IntStream.range(0, values.length)
        .filter(index -> !duplicateIndexes.get(index))
        .mapToObj(index -> separated[index])
        .toArray();
  }

  /** Returns the indexes of each group of equal keys. */
  @SuppressWarnings("unchecked")
  private static List<List<Integer>> findCollisions(
      @Nullable Object[] values, boolean isMap, boolean usesEquiv) {
    List<List<Integer>> collisions = new ArrayList<>();
    IPersistentMap indexesByKey = PersistentHashMap.EMPTY;
    for (int index = 0; index < values.length; index += isMap ? 2 : 1) {
      // An Optional compares its content with equals.
      Object key = usesEquiv ? values[index] : Optional.ofNullable(values[index]);
      List<Integer> indexes = (List<Integer>) indexesByKey.valAt(key, new ArrayList<>());
      indexesByKey = indexesByKey.assoc(key, indexes);
      indexes.add(index);
      if (indexes.size() == 2) {
        collisions.add(indexes);
      }
    }
    return collisions;
  }

  private byte[] encodeKey(@Nullable Object key, boolean usesStoredVersions) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
      new ValueWriter(output, reader.codeResolver) {
        @Override
        Object selectVersion(Object record) {
          return usesStoredVersions ? super.selectVersion(reader.getStoredVersion(record)) : record;
        }
      }.writeValue(key);
      return output.toByteArray();
    }
  }

  private @Nullable Object decodeWithGenericRecords(byte[] bytes) {
    return new ValueReader(bytes, reader.handleResolver, reader.codeResolver) {
      @Override
      @Nullable Class<?> findApplicationClass(String name) {
        Class<?> type = reader.findApplicationClass(name);
        return type != null && RecordType.isRecord(type) ? null : type;
      }

      @Override
      @Nullable RecordLayout findRecordLayout(String name) {
        return null;
      }

      @Override
      @Nullable Object findApplicationEnumConstant(String typeName, String name) {
        return reader.findApplicationEnumConstant(typeName, name);
      }

      @Override
      protected void requestClass(String name) {}
    }.readLastValue();
  }
}
