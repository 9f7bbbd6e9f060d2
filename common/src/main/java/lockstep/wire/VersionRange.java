package lockstep.wire;

/** The {@linkplain FormatVersion versions} from {@code oldest} to {@code newest}, inclusive. */
public record VersionRange(int oldest, int newest) {
  public boolean overlaps(VersionRange other) {
    return Math.max(oldest, other.oldest) <= Math.min(newest, other.newest);
  }

  @Override
  public String toString() {
    return oldest == newest ? Integer.toString(oldest) : oldest + " to " + newest;
  }
}
