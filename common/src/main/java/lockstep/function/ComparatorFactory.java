package lockstep.function;

import java.util.Comparator;
import lockstep.value.ValueCodec;

/** Decides how a client runs the code of the stored comparators that it reads. */
public interface ComparatorFactory {
  /**
   * Returns the comparator {@code storedForm}, for elements that {@code encoder} or {@code codec}
   * can encode.
   */
  Comparator<?> createComparator(byte[] storedForm, CallEncoder encoder, ValueCodec codec);
}
