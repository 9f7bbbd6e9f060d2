package lockstep.peers.postgres;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lockstep.benchmark.dispatch.DispatchState;

/** A copy of the dispatch job's tables, for the audit. */
final class DispatchTables implements DispatchState {
  private final Map<Integer, Driver> drivers = new HashMap<>();
  private final Map<Integer, Parcel> parcels = new HashMap<>();
  private final Map<Integer, List<Long>> depots = new HashMap<>();
  private final long counter;

  DispatchTables(PostgresCluster cluster) throws SQLException {
    cluster.query(
        "SELECT id, version, coalesce(parcel, " + NO_PARCEL + ") FROM driver",
        row -> drivers.put(row.getInt(1), new Driver(row.getLong(2), row.getInt(3))));
    cluster.query(
        "SELECT id, serial, leg_count, charge FROM parcel",
        row ->
            parcels.put(row.getInt(1), new Parcel(row.getLong(2), row.getLong(3), row.getLong(4))));
    cluster.query(
        "SELECT id, stock FROM depot",
        row -> depots.put(row.getInt(1), List.of((Long[]) row.getArray(2).getArray())));
    counter = cluster.queryNumber("SELECT value FROM counter");
  }

  @Override
  public CompletableFuture<Driver> readDriver(int driver) {
    return CompletableFuture.completedFuture(Objects.requireNonNull(drivers.get(driver)));
  }

  @Override
  public CompletableFuture<Optional<Parcel>> readParcel(int parcel) {
    return CompletableFuture.completedFuture(Optional.ofNullable(parcels.get(parcel)));
  }

  @Override
  public CompletableFuture<List<Long>> readDepot(int depot) {
    return CompletableFuture.completedFuture(Objects.requireNonNull(depots.get(depot)));
  }

  @Override
  public long readCounter() {
    return counter;
  }
}
