package lockstep.value;

import clojure.lang.Delay;
import clojure.lang.ISeq;
import clojure.lang.RT;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;

/**
 * The encoding of a value in which a placeholder handle stands for each part that state cannot
 * hold, and for each sequence that may be infinite. It is never stored.
 *
 * @param isComplete whether it has no placeholder
 * @param omitsDelay whether a complete encoding would realize a delay
 */
@SuppressWarnings("ArrayRecordComponent")
public record PartialValue(byte[] bytes, boolean isComplete, boolean omitsDelay) {
  /** In the name of a placeholder, the digest of each type of its original follows this. */
  private static final String PLACEHOLDER_PREFIX = "placeholder-6f1c0b7e-52d4-4a39-9e83";

  /** The digests of this many types fit into a name. */
  private static final int MAX_TYPE_COUNT = 52;

  private static final int MAX_SEQUENCE_LENGTH = 1024;

  private record Placeholder(ObjectKind getKind, ObjectName getObjectName) implements Handle {}

  public static boolean isPlaceholder(ObjectName name) {
    return name.toString().startsWith(PLACEHOLDER_PREFIX);
  }

  /** Returns whether the original of {@code placeholderName} is an instance of {@code typeName}. */
  public static boolean isOriginalInstance(ObjectName placeholderName, String typeName) {
    return placeholderName.toString().contains(computeDigest(typeName));
  }

  private static String computeDigest(String typeName) {
    return "/" + HexFormat.of().toHexDigits(typeName.hashCode());
  }

  private static Stream<Class<?>> listSupertypes(Class<?> type) {
    Stream<Class<?>> parents =
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
    return Stream.concat(Stream.of(type), parents.flatMap(PartialValue::listSupertypes));
  }

  private static ObjectName createPlaceholderName(Class<?> originalType) {
    String name =
        listSupertypes(originalType)
            .distinct()
            .limit(MAX_TYPE_COUNT)
            .map(type -> computeDigest(type.getName()))
            .collect(Collectors.joining("", PLACEHOLDER_PREFIX, ""));
    return new ObjectName(name.getBytes(StandardCharsets.UTF_8));
  }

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
      writeValue(new Placeholder(ObjectKind.CHANNEL, createPlaceholderName(value.getClass())));
    }
  }
}
