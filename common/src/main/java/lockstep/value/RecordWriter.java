package lockstep.value;

import clojure.lang.ILookup;
import clojure.lang.RT;
import java.util.Arrays;
import java.util.List;
import lockstep.protocol.Limits;

/**
 * Encodes a Clojure or Java record as its {@link RecordDescriptor}, its declared fields and its
 * other entries, so that it decodes with any version of its class, or with none.
 */
public final class RecordWriter {
  private RecordWriter() {}

  static void writeRecord(ValueWriter writer, Object record) {
    writer.writeMetadata(RT.meta(record));
    if (writer.selectVersion(record) instanceof GenericRecord generic) {
      writeHeader(writer, generic.getDescriptor());
      writer.output.writeVarLong(generic.getFields().count());
      generic.forEachField(writer::writeEntry);
      writer.writeValue(generic.getExtensions());
      return;
    }
    writer.onNamedType(record.getClass());
    writeContent(writer, RecordType.of(record.getClass()), record);
  }

  /** Writes 1 plus the index of {@code descriptor} in the value, or 0 and the descriptor. */
  @SuppressWarnings("ReferenceEquality")
  private static void writeHeader(ValueWriter writer, RecordDescriptor descriptor) {
    List<RecordDescriptor> known = writer.getRecordDescriptors();
    for (int index = 0; index < known.size(); index++) {
      RecordDescriptor other = known.get(index);
      if (other == descriptor
          || (other.name().hashCode() == descriptor.name().hashCode()
              && other.equals(descriptor))) {
        writer.output.writeHeader(Tags.RECORD, index + 1);
        return;
      }
    }
    writer.output.writeHeader(Tags.RECORD, 0);
    writeDescriptor(writer, descriptor);
    if (known.size() < RecordDescriptor.MAX_INDEXED_COUNT) {
      known.add(descriptor);
    }
  }

  private static void writeContent(ValueWriter writer, RecordType type, Object record) {
    boolean isChecked = type.isJavaRecord && writer.checksRecords;
    writeHeader(writer, isChecked ? type.checkedDescriptor : type.layout.descriptor);
    writer.output.writeVarLong(type.keys.length);
    for (int index = 0; index < type.keys.length; index++) {
      Object value =
          type.isJavaRecord
              ? Reflection.getValue(type.fields[index], record)
              : ((ILookup) record).valAt(type.keys[index]);
      writer.writeEntry(type.keys[index], value);
    }
    writer.writeValue(type.isJavaRecord ? null : Reflection.getValue(type.fields[0], record));
    if (isChecked) {
      writer.markRecordEnd();
    }
  }

  private static void writeDescriptor(ValueWriter writer, RecordDescriptor descriptor) {
    boolean hasLists = !descriptor.typedKeys().isEmpty() || !descriptor.interfaceNames().isEmpty();
    writer.output.writeString(descriptor.name());
    writer.output.writeByte(
        hasLists ? descriptor.flags() | RecordDescriptor.HAS_LISTS : descriptor.flags());
    if (hasLists) {
      writer.writeList(descriptor.typedKeys());
      writer.writeList(descriptor.interfaceNames());
    }
  }

  /** Encodes the layout of the record class {@code type}. */
  public static byte[] encodeLayout(Class<?> type, CodeResolver codeResolver) {
    RecordLayout layout = RecordType.of(type).layout;
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      ValueWriter writer = new ValueWriter(output, codeResolver);
      writeDescriptor(writer, layout.descriptor);
      writer.writeList(Arrays.asList(layout.keys));
      writer.writeElements(Arrays.asList(layout.defaultValues));
      return output.toByteArray();
    }
  }
}
