package lockstep.value;

import clojure.lang.ISeq;
import clojure.lang.RT;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a value for a reader in the same process. A part without an encoding is written as {@link
 * Tags#FIRST_EXTENSION} and its index in {@link #passedObjects}.
 */
final class PassThroughWriter extends ValueWriter {
  private static final int MAX_SEQUENCE_LENGTH = 50_000;

  final List<Object> passedObjects = new ArrayList<>();

  PassThroughWriter(ValueOutput output, CodeResolver codeResolver) {
    super(output, codeResolver);
  }

  @Override
  protected void writeComposite(Object value) {
    if (ValueKind.of(value.getClass()) == ValueKind.SEQ && !tryRealizeSequence((ISeq) value)) {
      writeExtension(value);
    } else {
      super.writeComposite(value);
    }
  }

  @Override
  boolean checksAliases() {
    return false;
  }

  private static boolean tryRealizeSequence(ISeq sequence) {
    try {
      return RT.boundedLength(sequence, MAX_SEQUENCE_LENGTH) <= MAX_SEQUENCE_LENGTH;
    } catch (Exception e) {
      return false;
    }
  }

  @Override
  protected void writeExtension(Object value) {
    output.writeHeader(Tags.FIRST_EXTENSION, passedObjects.size());
    passedObjects.add(value);
  }
}
