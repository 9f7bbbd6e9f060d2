package lockstep.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers {@link Operation.PeekValues}. The oldest value is first. */
public record ValueListing(List<Entry> entries) {
  public static final ValueListing EMPTY = new ValueListing(List.of());
  public static final int MAX_COUNT = 1000;

  /** The listing of one channel or partition ends with the value that reaches this size. */
  public static final int MAX_BYTES = 1 << 20;

  /**
   * One value.
   *
   * @param value with its {@link Envelope}
   * @param ageMillis the time since it joined its queue
   * @param deliveryCount its deliveries so far, including a present one
   * @param holder the name of the client that holds it, or else its address if that is known
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(byte[] value, long ageMillis, int deliveryCount, @Nullable String holder) {}

  /** Collects entries up to the limits of a listing. */
  public static final class Builder {
    private final List<Entry> entries = new ArrayList<>();
    private final int maxCount;
    private long byteCount;

    public Builder(int maxCount) {
      this.maxCount = maxCount;
    }

    public boolean isFull() {
      return entries.size() >= maxCount || byteCount >= MAX_BYTES;
    }

    /** Adds {@code entry}, unless the listing is full. */
    public void addEntry(Entry entry) {
      if (!isFull()) {
        entries.add(entry);
        byteCount += entry.value().length;
      }
    }

    public ValueListing build() {
      return new ValueListing(List.copyOf(entries));
    }
  }

  /** Throws {@link IllegalArgumentException} unless a listing can have {@code limit} values. */
  public static void requireValidLimit(long limit) {
    if (limit < 1 || limit > MAX_COUNT) {
      throw new IllegalArgumentException(
          "the limit of a listing is from 1 to %d values, not %d".formatted(MAX_COUNT, limit));
    }
  }

  /** Returns the {@code limit} oldest values of this and {@code other}. Each keeps its order. */
  public ValueListing mergeListing(ValueListing other, int limit) {
    // Ages come from the clocks of successive leaders, so a sort could reorder one partition.
    List<Entry> merged = new ArrayList<>();
    int index = 0;
    int otherIndex = 0;
    while (merged.size() < Math.min(limit, entries.size() + other.entries.size())) {
      boolean isOwnNext =
          otherIndex == other.entries.size()
              || (index < entries.size()
                  && entries.get(index).ageMillis >= other.entries.get(otherIndex).ageMillis);
      merged.add(isOwnNext ? entries.get(index++) : other.entries.get(otherIndex++));
    }
    return new ValueListing(merged);
  }

  /**
   * Returns whether this listing of one channel or partition has reached {@link #MAX_BYTES} with
   * fewer than {@code limit} values.
   */
  public boolean isTruncated(int limit) {
    return entries.size() < limit && countBytes() >= MAX_BYTES;
  }

  /** Returns the size of the values. */
  public int countBytes() {
    return entries.stream().mapToInt(entry -> entry.value().length).sum();
  }
}
