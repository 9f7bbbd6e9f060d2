package lockstep.benchmark.dispatch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The dispatch job's state in local variables. */
final class DispatchModel implements DispatchState {
  final Map<Integer, Parcel> parcels = new HashMap<>();
  long counter;

  private final Driver[] drivers;
  private final long[][] depots;

  DispatchModel(DispatchPlan plan) {
    drivers = new Driver[plan.getSettings().driverCount()];
    Arrays.fill(drivers, new Driver(0, NO_PARCEL));
    depots = new long[plan.getSettings().depotCount()][DispatchPlan.TRANSFERRED_ITEM_COUNT];
    Arrays.stream(depots).forEach(stock -> Arrays.fill(stock, DispatchPlan.INITIAL_STOCK));
    for (int index = 0; index < plan.getParcelNameCount(); index++) {
      int parcel = index;
      plan.findSerial(parcel, 0).ifPresent(serial -> parcels.put(parcel, new Parcel(serial, 0, 0)));
    }
  }

  /** Returns the driver's new state. */
  Driver applyTask(Task task) {
    addLeg(task, 1);
    if (task.transfer() != null) {
      moveStock(task.transfer());
    }
    if (task.turnover() != null) {
      parcels.putIfAbsent(
          task.turnover().createdParcel(), new Parcel(task.turnover().serial(), 0, 0));
      parcels.remove(task.turnover().deletedParcel());
    }
    Driver driver = drivers[task.driver()];
    drivers[task.driver()] =
        new Driver(driver.version() + 1, driver.parcel() == NO_PARCEL ? task.parcel() : NO_PARCEL);
    return drivers[task.driver()];
  }

  void addLeg(Task task, long count) {
    Parcel parcel = parcels.get(task.parcel());
    long charge = count * DispatchPlan.getWeightKg(task.parcel()) * task.distanceKm();
    parcels.put(task.parcel(), new Parcel(0, parcel.legCount() + count, parcel.charge() + charge));
  }

  void moveStock(Task.Transfer transfer) {
    depots[transfer.from()][transfer.item()] -= transfer.quantity();
    depots[transfer.to()][transfer.item()] += transfer.quantity();
  }

  @Override
  public CompletableFuture<Driver> readDriver(int driver) {
    return completedFuture(drivers[driver]);
  }

  @Override
  public CompletableFuture<Optional<Parcel>> readParcel(int parcel) {
    return completedFuture(Optional.ofNullable(parcels.get(parcel)));
  }

  @Override
  public CompletableFuture<List<Long>> readDepot(int depot) {
    return completedFuture(Arrays.stream(depots[depot]).boxed().toList());
  }

  @Override
  public long readCounter() {
    return counter;
  }
}
