package lockstep.value;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Converts state values to and from bytes, in the format of docs/value-format.md. Thread-safe. */
public final class ValueCodec {
  private final HandleResolver handleResolver;
  private final CodeResolver codeResolver;

  public ValueCodec(HandleResolver handleResolver, CodeResolver codeResolver) {
    this.handleResolver = handleResolver;
    this.codeResolver = codeResolver;
  }

  /**
   * Encodes {@code value}, and realizes its lazy sequences. An exception from one of them passes
   * through unchanged.
   *
   * @throws UnencodableValueException if it holds a function, another unsupported value, or a Java
   *     record that decoding would change
   * @throws ValueLimitException if it is too large or too deeply nested
   */
  public byte[] encode(@Nullable Object value) {
    return encodeAndClassify(value).bytes();
  }

  /** A decoded value, with an estimate of the heap that it retains. */
  public record MeasuredValue(
      @Nullable Object value, long heapBytes, @Nullable PlainEncoding encoding) {}

  /** As {@link #decode}. */
  public MeasuredValue decodeAndMeasure(byte[] bytes) {
    return ValueReader.decodeWithRetry(
        () -> new MeasuringReader(bytes, handleResolver, codeResolver),
        reader ->
            new MeasuredValue(
                reader.readLastValue(),
                Math.max(bytes.length, reader.heapBytes),
                reader.findPlainEncoding(bytes)));
  }

  /** As {@link #encode}, and applies {@link HandleResolver#requireResolvable} to each handle. */
  public byte[] encodeAndCheckHandles(@Nullable Object value) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      ValueWriter writer =
          new ValueWriter(output, codeResolver) {
            @Override
            protected void onHandle(Handle handle) {
              handleResolver.requireResolvable(handle);
            }
          };
      return writeAndCheck(writer, value);
    }
  }

  /** As {@link #encode}, with placeholders for the parts that it cannot encode. */
  public PartialValue encodePartially(Object value) {
    return PartialValue.encodeValue(value, codeResolver);
  }

  /** As {@link #encode}. */
  public CodedValue encodeAndClassify(@Nullable Object value) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      ValueWriter writer = new ValueWriter(output, codeResolver);
      byte[] bytes = writeAndCheck(writer, value);
      return new CodedValue(value, bytes, writer.isPlain, List.of());
    }
  }

  /**
   * As {@link #encode}, but copies the encoding of what {@code value} shares with {@code previous}.
   * That is possible if {@code previous} is plain and came from this method.
   */
  public CodedValue encodeChange(@Nullable Object value, CodedValue previous) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      int previousLength = previous.bytes().length;
      output.reserve(Math.min(previousLength + previousLength / 64, Limits.MAX_VALUE_BYTES));
      IncrementalWriter writer = new IncrementalWriter(output, codeResolver, previous);
      byte[] bytes = writeAndCheck(writer, value);
      return new CodedValue(value, bytes, writer.isPlain, writer.getFragments());
    }
  }

  /**
   * Returns whether {@code copy} has the content of {@code decoded}, which this run has decoded. A
   * default value from the clock or from random numbers may differ, as it does in each decoding.
   */
  public boolean isDecodedCopy(@Nullable Object decoded, @Nullable Object copy) {
    return EncodingComparison.isCopy(decoded, copy, codeResolver);
  }

  private byte[] writeAndCheck(ValueWriter writer, @Nullable Object value) {
    writer.checksRecords = true;
    writer.writeValue(value);
    byte[] bytes = writer.output.toByteArray();
    if (writer.recordEndOffsets != null) {
      RecordChecker.checkValue(bytes, writer.recordEndOffsets, handleResolver, codeResolver);
    }
    return bytes;
  }

  /**
   * Encodes a thrown {@code exception}; see {@link ExceptionReportWriter}. The decoded stack trace
   * has the frames that {@code frameFilter} returns, then those of the decoding thread.
   *
   * @param realizesSequences false to omit the parts that hold an unrealized lazy sequence
   */
  public byte[] encodeException(
      Throwable exception,
      UnaryOperator<StackTraceElement[]> frameFilter,
      boolean realizesSequences) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      new ExceptionReportWriter(output, codeResolver, frameFilter, realizesSequences)
          .writeValue(exception);
      return output.toByteArray();
    }
  }

  /**
   * Encodes {@code rows} as vectors. An element that has no encoding or does not fit becomes a
   * string.
   */
  public byte[] encodeReport(List<List<?>> rows, UnaryOperator<StackTraceElement[]> frameFilter) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      new ExceptionReportWriter(output, codeResolver, frameFilter, /* realizesSequences= */ true)
          .writeRows(rows);
      return output.toByteArray();
    }
  }

  /**
   * Returns {@code value}, which has the classes of {@code source}, with this codec's record and
   * enum classes. {@link CodeResolver#selectForeignClass} supplies those that this codec lacks.
   *
   * @param genericLayouts the records that become generic ones instead, by class name
   */
  public @Nullable Object convertValue(
      @Nullable Object value, ValueCodec source, Map<String, RecordLayout> genericLayouts) {
    CodedValue coded = source.encodeAndClassify(value);
    return coded.isPlain()
        ? value
        : decodeConverted(coded.bytes(), List.of(), source, genericLayouts);
  }

  /** As {@link #convertValue}, but the copy shares the parts that have no encoding. */
  public @Nullable Object convertEncodableParts(
      @Nullable Object value, ValueCodec source, Map<String, RecordLayout> genericLayouts) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      PassThroughWriter writer = new PassThroughWriter(output, source.codeResolver);
      writer.writeValue(value);
      return decodeConverted(output.toByteArray(), writer.passedObjects, source, genericLayouts);
    }
  }

  private @Nullable Object decodeConverted(
      byte[] bytes,
      List<Object> passedObjects,
      ValueCodec source,
      Map<String, RecordLayout> genericLayouts) {
    return ValueReader.<ValueReader, @Nullable Object>decodeWithRetry(
        () -> createConvertingReader(bytes, passedObjects, source, genericLayouts),
        ValueReader::readLastValue);
  }

  private ValueReader createConvertingReader(
      byte[] bytes,
      List<Object> passedObjects,
      ValueCodec source,
      Map<String, RecordLayout> genericLayouts) {
    return new ValueReader(bytes, handleResolver, codeResolver) {
      @Override
      protected Object readExtension(int tag) {
        Object passed = passedObjects.get(input.readVarInt());
        Class<?> ownType =
            passed instanceof Class<?> type ? findApplicationClass(type.getName()) : null;
        return ownType != null ? ownType : passed;
      }

      @Override
      @Nullable Class<?> findApplicationClass(String name) {
        Class<?> type = super.findApplicationClass(name);
        // A class that is shipped only for its static members has no supertypes.
        boolean isComplete =
            type != null
                && (type.getSuperclass() != Object.class || type.getInterfaces().length > 0);
        Class<?> sourceType =
            isComplete || genericLayouts.containsKey(name)
                ? null
                : source.codeResolver.findClass(name);
        return sourceType != null ? codeResolver.selectForeignClass(sourceType, source) : type;
      }

      @Override
      @Nullable RecordLayout findRecordLayout(String name) {
        RecordLayout layout = genericLayouts.get(name);
        return layout != null ? layout : super.findRecordLayout(name);
      }

      @Override
      @Nullable Object findApplicationEnumConstant(String typeName, String name) {
        Object constant = super.findApplicationEnumConstant(typeName, name);
        if (constant == null) {
          constant = Reflection.findEnum(findClass(typeName), name);
        }
        return constant != null ? constant : source.codeResolver.findEnumConstant(typeName, name);
      }

      @Override
      protected void requestClass(String name) {}
    };
  }

  /** As {@link #decode}. */
  public CodedValue decodeAndClassify(byte[] bytes) {
    return ValueReader.decodeWithRetry(
        () -> new ValueReader(bytes, handleResolver, codeResolver),
        reader -> new CodedValue(reader.readLastValue(), bytes, reader.isPlain, List.of()));
  }

  /** A decoded value, and the length of its encoding. */
  public record LeadingValue(@Nullable Object value, int byteCount) {}

  /** As {@link #decode}, for a value that other bytes may follow. */
  public LeadingValue decodeLeadingValue(byte[] bytes) {
    ValueReader reader = new ValueReader(bytes, handleResolver, codeResolver);
    return new LeadingValue(reader.readValue(), reader.input.getOffset());
  }

  /** Returns the handle that a decoded value would have. */
  public Handle resolveHandle(ObjectKind kind, ObjectName name) {
    return handleResolver.resolveHandle(kind, name);
  }

  /** Decodes the result of {@link #encode}, or throws {@link MalformedDataException}. */
  public @Nullable Object decode(byte[] bytes) {
    return decodeAndClassify(bytes).value();
  }
}
