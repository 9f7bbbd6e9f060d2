package lockstep.objects;

/** Application classes for the tests of stored values. No server has them. */
public final class SampleTypes {
  /** The order of the constants is not that of their names. */
  public enum Priority {
    LOW,
    NORMAL,
    HIGH {
      @Override
      public String toString() {
        return "high!";
      }
    },
    CRITICAL
  }

  /** A Java record with a natural order. */
  public record Shipment(long weight, Priority priority) implements Comparable<Shipment> {
    @Override
    public int compareTo(Shipment other) {
      return Long.compare(weight, other.weight);
    }
  }

  /** An exception with no constructor that takes a message. */
  public static final class OverweightException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final long excess;

    public OverweightException(long weight, long limit) {
      super("the weight " + weight + " exceeds " + limit);
      this.excess = weight - limit;
    }

    public long getExcess() {
      return excess;
    }
  }

  private SampleTypes() {}
}
