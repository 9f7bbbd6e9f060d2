package lockstep.benchmark.dispatch;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the state of the dispatch job. */
public interface DispatchState {
  /** The value of {@link Driver#parcel} for a driver who is free. */
  int NO_PARCEL = -1;

  /** A driver whom {@code version} tasks have booked or freed. */
  record Driver(long version, int parcel) {}

  /** A parcel that {@code legCount} tasks have updated. */
  record Parcel(long serial, long legCount, long charge) {}

  CompletableFuture<Driver> readDriver(int driver);

  /** Returns the parcel, or empty if it does not exist. */
  CompletableFuture<Optional<Parcel>> readParcel(int parcel);

  /** Returns the depot's stock of each item, by item index. */
  CompletableFuture<List<Long>> readDepot(int depot);

  long readCounter();
}
