package lockstep.test;

/**
 * The failure that a test with {@code @ExpectedToFail(withExceptions = UnmetExpectation.class)}
 * expects. A failed assertion in its setup has another type, and so fails the test.
 */
public final class UnmetExpectation extends AssertionError {
  private static final long serialVersionUID = 1;

  private UnmetExpectation(AssertionError cause) {
    super(cause.getMessage(), cause);
  }

  /** Runs {@code assertion}, and throws its failure as an {@code UnmetExpectation}. */
  public static void checkExpectation(Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError failure) {
      throw new UnmetExpectation(failure);
    }
  }
}
