package lockstep.sandbox.transaction;

import java.util.ArrayList;
import java.util.List;
import lockstep.function.CallerOutputs;

/** The {@link CallerOutputs} of one run. */
final class OutputBuffer {
  private final List<List<?>> outputs = new ArrayList<>();
  private long droppedCount;

  boolean offerOutput(List<?> output) {
    if (outputs.size() < CallerOutputs.MAX_OUTPUT_COUNT) {
      return outputs.add(output);
    }
    droppedCount++;
    return false;
  }

  /** Returns a copy, because encoding a lazy value can add further outputs. */
  List<List<?>> listOutputs() {
    List<List<?>> copy = new ArrayList<>(outputs);
    if (droppedCount > 0) {
      copy.add(CallerOutputs.createOverflowWarning(droppedCount));
    }
    return copy;
  }
}
