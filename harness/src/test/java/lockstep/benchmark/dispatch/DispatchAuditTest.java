package lockstep.benchmark.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lockstep.benchmark.dispatch.DeliveryAttempt.Durations;
import lockstep.benchmark.dispatch.DispatchSettings.Mode;
import lockstep.benchmark.workload.LoadSettings;
import org.junit.jupiter.api.Test;

/** Plants defects in a sequential execution of a plan. */
class DispatchAuditTest {
  private final DispatchPlan plan =
      new DispatchPlan(
          7,
          new DispatchSettings(
              Mode.TRANSACTION,
              20,
              100,
              5,
              1,
              DispatchSettings.Mix.DEFAULT,
              1,
              1,
              1,
              0,
              null,
              List.of()),
          new LoadSettings(10, 1, 4, 0, 100_000_000, null));
  private final List<Task> tasks =
      IntStream.range(0, plan.getTaskCount()).mapToObj(plan::createTask).toList();
  private final DispatchModel model = new DispatchModel(plan);
  private final List<DeliveryAttempt> attempts = new ArrayList<>();

  @Test
  void acceptsCorrectRun() throws Exception {
    dispatchAllExcept();
    assertThat(runAudit()).isEqualTo("ok");
  }

  @Test
  void acceptsKilledWorkerWhetherOrNotItCommitted() throws Exception {
    Task committed = tasks.get(1);
    model.applyTask(committed);
    attempts.add(createUnansweredAttempt(committed));
    attempts.add(createUnansweredAttempt(tasks.get(2)));
    dispatchAllExcept(committed);
    assertThat(runAudit()).isEqualTo("ok");
  }

  @Test
  void findsTaskThatKilledWorkerLost() throws Exception {
    attempts.add(createUnansweredAttempt(tasks.get(1)));
    dispatchAllExcept(tasks.get(1));
    assertThat(runAudit()).contains("parcel " + tasks.get(1).parcel() + " is");
  }

  @Test
  void findsTaskThatKilledWorkerAndItsSuccessorBothApplied() throws Exception {
    model.applyTask(tasks.get(1));
    attempts.add(createUnansweredAttempt(tasks.get(1)));
    dispatchAllExcept();
    assertThat(runAudit()).contains("parcel " + tasks.get(1).parcel() + " is");
  }

  @Test
  void acceptsRefusedTaskThatRanLater() throws Exception {
    attempts.add(createRefusedAttempt(tasks.get(1)));
    dispatchAllExcept();
    assertThat(runAudit()).isEqualTo("ok");
  }

  @Test
  void findsRefusedTaskThatTookEffect() throws Exception {
    model.applyTask(tasks.get(1));
    attempts.add(createRefusedAttempt(tasks.get(1)));
    dispatchAllExcept(tasks.get(1));
    assertThat(runAudit()).startsWith("driver " + tasks.get(1).driver() + " is at version");
  }

  @Test
  void findsUndeliveredTask() throws Exception {
    dispatchAllExcept(tasks.get(1));
    assertThat(runAudit()).contains("task 1 was put but never delivered");
  }

  @Test
  void findsSecondAcknowledgement() throws Exception {
    dispatchAllExcept();
    attempts.add(attempts.get(1));
    assertThat(runAudit()).contains("task 1 was acknowledged twice");
  }

  @Test
  void findsDuplicateThatMasksLossOnSameParcel() throws Exception {
    Task lost = tasks.get(1);
    dispatchAllExcept();
    model.addLeg(lost, -1);
    model.addLeg(findTask(task -> task.parcel() == lost.parcel() && task.id() > 1), 1);
    assertThat(runAudit()).startsWith("parcel " + lost.parcel() + " is");
  }

  @Test
  void findsRepeatedTransferAlthoughStockIsConserved() throws Exception {
    dispatchAllExcept();
    model.moveStock(findTask(task -> task.transfer() != null).transfer());
    assertThat(runAudit()).startsWith("depot ");
  }

  @Test
  void findsParcelThatWasNotDeleted() throws Exception {
    dispatchAllExcept();
    int deleted = tasks.get(990).turnover().deletedParcel();
    model.parcels.put(deleted, new DispatchState.Parcel(99, 0, 0));
    assertThat(runAudit()).startsWith("parcel " + deleted).endsWith("expected absent");
  }

  @Test
  void findsBookingOfDriverWhoHeldParcel() throws Exception {
    dispatchAllExcept();
    DeliveryAttempt release =
        attempts.stream().filter(a -> a.driverVersion() == 2).findFirst().get();
    replaceDriverReport(release, 2);
    assertThat(runAudit()).contains("who held a parcel");
  }

  @Test
  void findsTwoBookingsOfSameDriverVersion() throws Exception {
    dispatchAllExcept();
    DeliveryAttempt booking =
        attempts.stream().filter(a -> a.driverVersion() == 3).findFirst().get();
    replaceDriverReport(booking, 1);
    assertThat(runAudit()).contains("two tasks both produced version 1");
  }

  @Test
  void boundsCounterByAcknowledgedAndSentSwaps() throws Exception {
    dispatchAllExcept();
    DeliveryAttempt counted = attempts.get(1);
    attempts.set(
        1,
        new DeliveryAttempt(
            1,
            0,
            true,
            Durations.UNKNOWN,
            counted.driverVersion(),
            counted.hasBookedDriver(),
            true,
            false,
            false));
    assertThat(runAudit()).isEqualTo("ok");
    model.counter--;
    assertThat(runAudit()).isEqualTo("ok");
    model.counter--;
    assertThat(runAudit()).startsWith("the counter is");
    model.counter += 3;
    assertThat(runAudit()).startsWith("the counter is");
  }

  private void dispatchAllExcept(Task... excludedTasks) {
    for (Task task : tasks) {
      if (!List.of(excludedTasks).contains(task)) {
        DispatchState.Driver driver = model.applyTask(task);
        model.counter += task.isCounted() ? 1 : 0;
        attempts.add(createAttempt(task, (int) driver.version(), driver.parcel() == task.parcel()));
      }
    }
  }

  private static DeliveryAttempt createAttempt(Task task, int driverVersion, boolean isBooking) {
    return new DeliveryAttempt(
        task.id(),
        0,
        true,
        Durations.UNKNOWN,
        driverVersion,
        isBooking,
        task.isCounted(),
        task.isCounted(),
        false);
  }

  private static DeliveryAttempt createUnansweredAttempt(Task task) {
    return new DeliveryAttempt(
        task.id(), 0, false, Durations.UNKNOWN, 0, false, false, false, false);
  }

  private static DeliveryAttempt createRefusedAttempt(Task task) {
    return new DeliveryAttempt(
        task.id(), 0, false, Durations.UNKNOWN, 0, false, false, false, true);
  }

  private void replaceDriverReport(DeliveryAttempt attempt, int bookedVersion) {
    attempts.set(attempt.taskId(), createAttempt(tasks.get(attempt.taskId()), bookedVersion, true));
  }

  private Task findTask(Predicate<Task> predicate) {
    return tasks.stream().filter(predicate).findFirst().orElseThrow();
  }

  private String runAudit() throws Exception {
    DispatchAudit audit = new DispatchAudit(plan);
    attempts.forEach(audit::addAttempt);
    return audit.checkFinalState(List.of(model), new PrintWriter(Writer.nullWriter()));
  }
}
