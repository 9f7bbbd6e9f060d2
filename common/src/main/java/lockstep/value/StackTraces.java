package lockstep.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lockstep.wire.MalformedDataException;

/** The encoding of stack traces. A value holds each distinct frame once. */
final class StackTraces {
  private StackTraces() {}

  /** If {@code isRemote}, the frames of the thread that decodes the trace are appended to it. */
  static void writeStackTrace(ValueWriter writer, StackTraceElement[] frames, boolean isRemote) {
    writer.writeValue(isRemote);
    writer.output.writeVarLong(frames.length);
    for (StackTraceElement frame : frames) {
      Integer index = writer.getFrameIndexes().putIfAbsent(frame, writer.getFrameIndexes().size());
      writer.output.writeVarLong(index == null ? 0 : index + 1);
      if (index == null) {
        writer.writeValue(frame.getClassLoaderName());
        writer.writeValue(frame.getModuleName());
        writer.writeValue(frame.getModuleVersion());
        writer.writeValue(frame.getClassName());
        writer.writeValue(frame.getMethodName());
        writer.writeValue(frame.getFileName());
        writer.output.writeSignedLong(frame.getLineNumber());
      }
    }
  }

  static StackTraceElement[] readStackTrace(ValueReader reader) {
    boolean isRemote = reader.readValue(Boolean.class);
    List<StackTraceElement> knownFrames = reader.getFrames();
    List<StackTraceElement> frames = new ArrayList<>();
    for (int remaining = reader.readCount(1); remaining > 0; remaining--) {
      int index = reader.input.readVarInt() - 1;
      if (index == -1) {
        index = knownFrames.size();
        knownFrames.add(readFrame(reader));
      } else if (index < 0 || index >= knownFrames.size()) {
        throw new MalformedDataException("the value has no stack frame " + index);
      }
      frames.add(knownFrames.get(index));
    }
    if (isRemote) {
      Arrays.stream(new Throwable().getStackTrace())
          .dropWhile(frame -> frame.getClassName().startsWith("lockstep.value."))
          .forEach(frames::add);
    }
    return frames.toArray(new StackTraceElement[0]);
  }

  private static StackTraceElement readFrame(ValueReader reader) {
    return new StackTraceElement(
        reader.readOptional(String.class),
        reader.readOptional(String.class),
        reader.readOptional(String.class),
        reader.readString(),
        reader.readString(),
        reader.readOptional(String.class),
        (int) reader.readSignedLong());
  }
}
