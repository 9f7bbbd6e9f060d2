package lockstep.benchmark.dispatch;

import org.jspecify.annotations.Nullable;

/**
 * One dispatch task. Channels, drivers, parcels, depots and items are given by index.
 *
 * @param isCounted whether the worker swaps the counter afterwards
 */
public record Task(
    int id,
    int channel,
    int driver,
    int parcel,
    int distanceKm,
    @Nullable Transfer transfer,
    @Nullable Turnover turnover,
    boolean isCounted) {
  long computeCharge() {
    return (long) DispatchPlan.getWeightKg(parcel) * distanceKm;
  }

  /** A move of stock between two depots. */
  public record Transfer(int from, int to, int item, int quantity) {}

  /** Creates {@code createdParcel} with {@code serial}, and deletes {@code deletedParcel}. */
  public record Turnover(int createdParcel, int serial, int deletedParcel) {}
}
