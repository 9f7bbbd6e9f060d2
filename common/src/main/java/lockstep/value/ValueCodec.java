package lockstep.value;

import lockstep.protocol.Limits;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Converts state values to and from bytes, in the format of docs/value-format.md. Thread-safe. */
public final class ValueCodec {
  private static final int MAX_SUMMARY_MESSAGE_LENGTH = 4096;
  private static final int MAX_SUMMARY_CAUSE_COUNT = 16;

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
   * @throws UnencodableValueException if it holds a function or another unsupported value
   * @throws ValueLimitException if it is too large or too deeply nested
   */
  public byte[] encode(@Nullable Object value) {
    return encodeAndClassify(value).bytes();
  }

  /** As {@link #encode}. */
  public CodedValue encodeAndClassify(@Nullable Object value) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      ValueWriter writer = new ValueWriter(output, codeResolver);
      writer.writeValue(value);
      return new CodedValue(value, output.toByteArray(), writer.isPlain);
    }
  }

  /**
   * Encodes {@code exception} for a report. An unsupported value in its data becomes a string that
   * names the class. If the encoding still fails, the data is left out and the messages are cut.
   */
  public byte[] encodeException(Throwable exception) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      new ValueWriter(output, codeResolver) {
        @Override
        protected void writeExtension(Object value) {
          output.writeString("#object[" + value.getClass().getName() + "]");
        }
      }.writeValue(exception);
      return output.toByteArray();
    } catch (RuntimeException e) {
      return encodeExceptionSummary(exception);
    }
  }

  private byte[] encodeExceptionSummary(Throwable exception) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      ValueWriter writer = new ValueWriter(output, codeResolver);
      Throwable cause = exception;
      for (int count = 0; cause != null && count < MAX_SUMMARY_CAUSE_COUNT; count++) {
        String message = cause.getMessage();
        if (message != null && message.length() > MAX_SUMMARY_MESSAGE_LENGTH) {
          message = message.substring(0, MAX_SUMMARY_MESSAGE_LENGTH);
        }
        Exceptions.writeException(writer, cause, message, null);
        cause = cause.getCause();
      }
      writer.writeValue(null);
      return output.toByteArray();
    }
  }

  /** As {@link #decode}. */
  public CodedValue decodeAndClassify(byte[] bytes) {
    ValueReader reader = new ValueReader(bytes, handleResolver, codeResolver);
    Object value = reader.readLastValue();
    return new CodedValue(value, bytes, reader.isPlain);
  }

  /** Decodes the result of {@link #encode}, or throws {@link MalformedDataException}. */
  public @Nullable Object decode(byte[] bytes) {
    return new ValueReader(bytes, handleResolver, codeResolver).readLastValue();
  }
}
