package lockstep.sandbox.guard;

import lockstep.protocol.Call;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** Runs one stored comparator inside the isolated class loader. Thread-safe. */
public interface ComparisonEvaluator {
  /**
   * Returns the encoded result of one comparison, or its failure.
   *
   * @param call supplies the classes of the elements, and has {@code bundle}
   * @param elements the encoded vector of both elements, or null if that is the first value of
   *     {@code call}
   */
  Result compareElements(Call call, byte @Nullable [] bundle, byte @Nullable [] elements);

  /**
   * Returns whether a comparison has read a zone or a locale that the comparator does not store.
   */
  boolean hasReadDefaults();
}
