package lockstep.benchmark.dispatch;

import static lockstep.benchmark.dispatch.DispatchPlan.INITIAL_STOCK;
import static lockstep.benchmark.dispatch.DispatchPlan.TRANSFERRED_ITEM_COUNT;

import clojure.lang.Keyword;
import java.io.PrintWriter;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import lockstep.benchmark.dispatch.DispatchState.Parcel;
import lockstep.benchmark.workload.Bulk;
import lockstep.benchmark.workload.Violations;
import lockstep.client.channel.RemoteChannel;

/**
 * Checks the workers' records and the final state against the plan, every task of which was put.
 *
 * <p>A worker that is killed leaves attempts without an answer. Whether or not those committed,
 * their tasks must have taken effect exactly once, so the expected state does not depend on them.
 */
public final class DispatchAudit {
  private final DispatchPlan plan;
  final Violations violations = new Violations();
  private final DriverAudit drivers;
  private final int[] expectedLegCounts;
  private final long[] expectedCharges;
  private final long[][] expectedStockChanges;
  private final BitSet attemptedTasks = new BitSet();
  private final BitSet acknowledgedTasks = new BitSet();
  private long attemptCount;
  private long refusalCount;
  private long sentCounterSwapCount;
  private long acknowledgedCounterSwapCount;

  public DispatchAudit(DispatchPlan plan) {
    this.plan = plan;
    expectedLegCounts = new int[plan.getParcelNameCount()];
    expectedCharges = new long[plan.getParcelNameCount()];
    expectedStockChanges = new long[plan.getSettings().depotCount()][TRANSFERRED_ITEM_COUNT];
    int[] driverTaskCounts = new int[plan.getSettings().driverCount()];
    for (int id = 0; id < plan.getTaskCount(); id++) {
      Task task = plan.createTask(id);
      driverTaskCounts[task.driver()]++;
      expectedLegCounts[task.parcel()]++;
      expectedCharges[task.parcel()] += task.computeCharge();
      Task.Transfer transfer = task.transfer();
      if (transfer != null) {
        expectedStockChanges[transfer.from()][transfer.item()] -= transfer.quantity();
        expectedStockChanges[transfer.to()][transfer.item()] += transfer.quantity();
      }
    }
    drivers = new DriverAudit(plan.getSettings().mode(), driverTaskCounts, violations);
  }

  public void addAttempt(DeliveryAttempt attempt) {
    int id = attempt.taskId();
    if (id < 0 || id >= plan.getTaskCount()) {
      violations.add("a worker received task %d, which was never put", id);
      return;
    }
    attemptCount++;
    refusalCount += attempt.isRefused() ? 1 : 0;
    attemptedTasks.set(id);
    sentCounterSwapCount += attempt.isCounterSwapSent() ? 1 : 0;
    acknowledgedCounterSwapCount += attempt.isCounterSwapAcknowledged() ? 1 : 0;
    if (attempt.isAcknowledged()) {
      if (acknowledgedTasks.get(id)) {
        violations.add("task %d was acknowledged twice", id);
      }
      acknowledgedTasks.set(id);
    }
    drivers.addAttempt(plan.createTask(id), attempt);
  }

  /** Reads the events of {@code --publish} from {@code subscription}. */
  void checkEvents(RemoteChannel<Map<Keyword, Object>> subscription) throws InterruptedException {
    new EventAudit(plan, violations).checkEvents(subscription);
  }

  /** Reads the final state through {@code states}; returns {@link Violations#describe}. */
  public String checkFinalState(List<? extends DispatchState> states, PrintWriter log)
      throws InterruptedException, ExecutionException {
    for (int id = attemptedTasks.nextClearBit(0);
        id < plan.getTaskCount();
        id = attemptedTasks.nextClearBit(id + 1)) {
      violations.add("task %d was put but never delivered", id);
    }
    Bulk<DispatchState> bulk = new Bulk<>(List.copyOf(states), log);
    bulk.run(
        "auditing parcels",
        plan.getParcelNameCount(),
        (state, index) -> state.readParcel(index).thenAccept(value -> checkParcel(index, value)));
    bulk.run(
        "auditing drivers",
        plan.getSettings().driverCount(),
        (state, index) -> state.readDriver(index).thenAccept(value -> drivers.check(index, value)));
    bulk.run(
        "auditing depots",
        plan.getSettings().depotCount(),
        (state, index) -> state.readDepot(index).thenAccept(value -> checkDepot(index, value)));
    long counter = states.get(0).readCounter();
    if (counter < acknowledgedCounterSwapCount || counter > sentCounterSwapCount) {
      violations.add(
          "the counter is %d after %d acknowledged swaps of %d sent",
          counter, acknowledgedCounterSwapCount, sentCounterSwapCount);
    }
    return violations.describe();
  }

  /** The charge is a checksum of the tasks: it reveals a duplicate that masks a loss. */
  private void checkParcel(int index, Optional<Parcel> actual) {
    OptionalInt serial = plan.findSerial(index, plan.getTaskCount());
    Optional<Parcel> expected =
        serial.isPresent()
            ? Optional.of(
                new Parcel(serial.getAsInt(), expectedLegCounts[index], expectedCharges[index]))
            : Optional.empty();
    if (!actual.equals(expected)) {
      violations.add(
          "parcel %d is %s, expected %s", index, describeParcel(actual), describeParcel(expected));
    }
  }

  private static String describeParcel(Optional<Parcel> parcel) {
    return parcel.map(Parcel::toString).orElse("absent");
  }

  /** The expected changes sum to 0, so stock is conserved if every depot passes. */
  private void checkDepot(int index, List<Long> stock) {
    for (int item = 0; item < stock.size(); item++) {
      long change = item < TRANSFERRED_ITEM_COUNT ? expectedStockChanges[index][item] : 0;
      if (stock.get(item) != INITIAL_STOCK + change) {
        violations.add(
            "depot %d has %d of item %d, expected %d",
            index, stock.get(item), item, INITIAL_STOCK + change);
      }
    }
  }

  /** Returns counts over the whole run, including its warm-up. */
  Map<String, Number> getCounts() {
    Map<String, Number> counts = new LinkedHashMap<>();
    counts.put("audited_task_count", plan.getTaskCount());
    counts.put("redelivery_count", attemptCount - refusalCount - attemptedTasks.cardinality());
    counts.put("refusal_count", refusalCount);
    counts.put(
        "unanswered_task_count", attemptedTasks.cardinality() - acknowledgedTasks.cardinality());
    counts.put(
        "unanswered_counter_swap_count", sentCounterSwapCount - acknowledgedCounterSwapCount);
    return counts;
  }
}
