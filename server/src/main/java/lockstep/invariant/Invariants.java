package lockstep.invariant;

/**
 * Assertions that also run in production. A violation is a programming error, and stops the server.
 * A check that passes allocates nothing.
 */
public final class Invariants {
  private Invariants() {}

  /** Throws unless {@code condition} holds. {@code format} has one {@code %d} for each value. */
  public static void check(boolean condition, String format, long first, long second) {
    if (!condition) {
      throw new IllegalStateException("invariant violated: " + format.formatted(first, second));
    }
  }

  /** Throws unless {@code lower <= upper}. */
  public static void checkOrder(String lowerName, long lower, String upperName, long upper) {
    if (lower > upper) {
      check(false, lowerName + " %d exceeds " + upperName + " %d", lower, upper);
    }
  }
}
