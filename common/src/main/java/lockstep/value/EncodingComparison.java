package lockstep.value;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import lockstep.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value that a run has decoded with a copy from another reader, by their encodings in
 * the version of the run's classes.
 */
final class EncodingComparison {
  private final CodeResolver codeResolver;

  /** The key counts the records that precede a record in the encoding. */
  private final Map<Integer, UnrepeatableDefaults> defaultsByRecordIndex = new HashMap<>();

  private int recordIndex;
  private boolean hasPossibleDefaults = true;

  private EncodingComparison(CodeResolver codeResolver) {
    this.codeResolver = codeResolver;
  }

  static boolean isCopy(
      @Nullable Object decoded, @Nullable Object copy, CodeResolver codeResolver) {
    EncodingComparison comparison = new EncodingComparison(codeResolver);
    return Arrays.equals(
            comparison.encodeValue(decoded, comparison::maskDecodedRecord),
            comparison.encodeValue(copy, (writer, record) -> comparison.maskCopiedRecord(record)))
        && comparison.hasPossibleDefaults;
  }

  private byte[] encodeValue(
      @Nullable Object value, BiFunction<ValueWriter, Record, Object> recordMask) {
    recordIndex = -1;
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      new ValueWriter(output, codeResolver) {
        @Override
        Object selectVersion(Object record) {
          recordIndex++;
          return record instanceof Record javaRecord ? recordMask.apply(this, javaRecord) : record;
        }
      }.writeValue(value);
      return output.toByteArray();
    }
  }

  private Object maskDecodedRecord(ValueWriter writer, Record record) {
    StoredVersion version = writer.findStoredVersion(record);
    UnrepeatableDefaults defaults = version == null ? null : version.unrepeatableDefaults();
    if (defaults == null) {
      return record;
    }
    defaultsByRecordIndex.put(recordIndex, defaults);
    return defaults.removeFilledFields(record);
  }

  private Object maskCopiedRecord(Record record) {
    UnrepeatableDefaults defaults = defaultsByRecordIndex.get(recordIndex);
    if (defaults == null || !defaults.type().constructor.getDeclaringClass().isInstance(record)) {
      return record;
    }
    hasPossibleDefaults =
        hasPossibleDefaults
            && defaults.isPossibleResult(RecordType.getFieldValues(record), codeResolver);
    return defaults.removeFilledFields(record);
  }
}
