package lockstep.value;

import clojure.lang.Delay;
import clojure.lang.ISeq;
import clojure.lang.RT;
import java.nio.charset.StandardCharsets;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;

/**
 * The encoding of a value in which a handle named {@link #PLACEHOLDER_NAME} stands for each part
 * that state cannot hold, and for each sequence that may be infinite. It is never stored.
 *
 * @param isComplete whether it has no placeholder
 * @param omitsDelay whether a complete encoding would realize a delay
 */
@SuppressWarnings("ArrayRecordComponent")
public record PartialValue(byte[] bytes, boolean isComplete, boolean omitsDelay) {
  public static final ObjectName PLACEHOLDER_NAME =
      new ObjectName("placeholder-6f1c0b7e-52d4-4a39-9e83".getBytes(StandardCharsets.UTF_8));

  private static final int MAX_SEQUENCE_LENGTH = 1024;

  private record Placeholder(ObjectKind getKind, ObjectName getName) implements Handle {}

  static PartialValue encodeValue(Object value, CodeResolver codeResolver) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_CALL_BYTES)) {
      PartialWriter writer = new PartialWriter(output, codeResolver);
      writer.writeValue(value);
      return new PartialValue(output.toByteArray(), writer.isComplete, writer.omitsDelay);
    }
  }

  private static final class PartialWriter extends ValueWriter {
    boolean isComplete = true;
    boolean omitsDelay;

    PartialWriter(ValueOutput output, CodeResolver codeResolver) {
      super(output, codeResolver);
    }

    @Override
    protected void writeComposite(Object value) {
      if (ValueKind.of(value.getClass()) == ValueKind.SEQ
          && RT.boundedLength((ISeq) value, MAX_SEQUENCE_LENGTH) > MAX_SEQUENCE_LENGTH) {
        writeExtension(value);
      } else {
        super.writeComposite(value);
      }
    }

    @Override
    protected void writeExtension(Object value) {
      isComplete = false;
      omitsDelay |= value instanceof Delay delay && !delay.isRealized();
      writeValue(new Placeholder(ObjectKind.CHANNEL, PLACEHOLDER_NAME));
    }
  }
}
