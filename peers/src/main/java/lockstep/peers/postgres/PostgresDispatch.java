package lockstep.peers.postgres;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import lockstep.benchmark.dispatch.DeliveryAttempt;
import lockstep.benchmark.dispatch.DispatchAudit;
import lockstep.benchmark.dispatch.DispatchPlan;
import lockstep.benchmark.dispatch.DispatchSettings;
import lockstep.benchmark.dispatch.Task;
import lockstep.benchmark.measurement.Threads;
import lockstep.peers.run.ComparedSystem;
import lockstep.peers.run.DaemonThreads;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;

/** The dispatch job on a SKIP LOCKED queue, with the tasks and the audit of Lockstep's run. */
public final class PostgresDispatch implements ComparedSystem {
  private static final Tuning UNBATCHED = new Tuning(48, 1);
  private static final Tuning BATCHED = new Tuning(10, 256);
  private static final int PRODUCER_CONNECTION_COUNT = 3;
  private static final int PUT_BATCH_SIZE = 512;
  private static final int LOADER_CONNECTION_COUNT = 8;

  /** Stands for NULL in the arrays that {@code put_tasks} receives. */
  private static final int ABSENT = -1;

  private final PostgresCluster cluster;
  private final Tuning tuning;
  private final DispatchPlan plan;
  private final AtomicInteger nextTaskId = new AtomicInteger();
  private final Map<Integer, CompletableFuture<Boolean>> acknowledgements =
      new ConcurrentHashMap<>();
  private final Queue<DeliveryAttempt> attempts = new ConcurrentLinkedQueue<>();

  /**
   * Has a permit for each committed task that no worker has asked for, so workers need not poll.
   */
  private final Semaphore queuedTasks = new Semaphore(0);

  private final BatchExecutor<Integer> counterIncrements =
      new BatchExecutor<>(List.of(taskId -> taskId));
  private final Queue<CompletableFuture<?>> counterResults = new ConcurrentLinkedQueue<>();
  private final BatchExecutor<Task> puts =
      new BatchExecutor<>(
          List.of(
              Task::id,
              Task::driver,
              Task::parcel,
              Task::distanceKm,
              task -> task.isCounted() ? 1 : 0,
              selectFromTransfer(Task.Transfer::from),
              selectFromTransfer(Task.Transfer::to),
              selectFromTransfer(Task.Transfer::item),
              selectFromTransfer(Task.Transfer::quantity),
              selectFromTurnover(Task.Turnover::createdParcel),
              selectFromTurnover(Task.Turnover::serial),
              selectFromTurnover(Task.Turnover::deletedParcel)));

  public PostgresDispatch(Servers servers, RunSettings settings, boolean isBatched)
      throws IOException {
    cluster = new PostgresCluster(servers, settings.postgres());
    tuning = (isBatched ? BATCHED : UNBATCHED).applyOverrides(settings.postgres());
    plan =
        new DispatchPlan(
            settings.seed(),
            createDispatchSettings(settings.scale()),
            settings.createLoadSettings());
  }

  /** Only the mode and the data sizes apply to PostgreSQL. */
  private static DispatchSettings createDispatchSettings(double scale) {
    return new DispatchSettings(
        DispatchSettings.Mode.TRANSACTION,
        (int) Math.round(DispatchSettings.FULL_DRIVER_COUNT * scale),
        (int) Math.round(DispatchSettings.FULL_PARCEL_COUNT * scale),
        (int) Math.round(DispatchSettings.FULL_DEPOT_COUNT * scale),
        /* channelCount= */ 1,
        DispatchSettings.Mix.DEFAULT,
        /* bufferSize= */ 0,
        /* workerProcessCount= */ 0,
        /* concurrency= */ 0,
        /* handlerMillis= */ 0,
        /* plantedDefect= */ null,
        /* workerJvmOptions= */ List.of());
  }

  private static ToIntFunction<Task> selectFromTransfer(ToIntFunction<Task.Transfer> field) {
    return task -> task.transfer() == null ? ABSENT : field.applyAsInt(task.transfer());
  }

  private static ToIntFunction<Task> selectFromTurnover(ToIntFunction<Task.Turnover> field) {
    return task -> task.turnover() == null ? ABSENT : field.applyAsInt(task.turnover());
  }

  @Override
  public void start() throws Exception {
    cluster.start("dispatch.sql");
    loadData();
    puts.start(
        cluster,
        "CALL put_tasks(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
        PRODUCER_CONNECTION_COUNT,
        PUT_BATCH_SIZE);
    counterIncrements.start(
        cluster,
        "UPDATE counter SET value = value + cardinality(?::int[]) WHERE id = 0",
        1,
        Integer.MAX_VALUE);
    for (int index = 0; index < tuning.connectionCount(); index++) {
      PreparedStatement statement =
          cluster.connect().prepareStatement("SELECT * FROM dispatch_tasks(?)");
      DaemonThreads.start("worker-" + index, () -> runWorker(statement));
    }
  }

  private void loadData() throws Exception {
    int parcelCount =
        plan.getActiveParcelCount() + (plan.getParcelNameCount() - plan.getActiveParcelCount()) / 2;
    Threads.runAll(
        LOADER_CONNECTION_COUNT,
        part ->
            cluster.execute(
                "CALL load_data(%d, %d, %d, %d, %d, %d, %d)"
                    .formatted(
                        part,
                        LOADER_CONNECTION_COUNT,
                        plan.getSettings().driverCount(),
                        parcelCount,
                        plan.getActiveParcelCount(),
                        plan.getSettings().depotCount(),
                        DispatchPlan.INITIAL_STOCK)));
    cluster.finishLoading();
  }

  @Override
  public CompletableFuture<?> startOperation(int caller, long index) {
    Task task = plan.createTask(nextTaskId.getAndIncrement());
    CompletableFuture<Boolean> acknowledgement = new CompletableFuture<>();
    acknowledgements.put(task.id(), acknowledgement);
    return puts.submit(task)
        .thenCompose(
            committed -> {
              queuedTasks.release();
              return acknowledgement;
            });
  }

  private void runWorker(PreparedStatement statement) throws InterruptedException {
    try {
      while (true) {
        int requestedCount = acquireTasks();
        queuedTasks.release(requestedCount - dispatchTasks(statement, requestedCount));
      }
    } catch (SQLException e) {
      acknowledgements.values().forEach(result -> result.completeExceptionally(e));
    }
  }

  private int acquireTasks() throws InterruptedException {
    queuedTasks.acquire();
    int count = 1;
    while (count < tuning.batchSize() && queuedTasks.tryAcquire()) {
      count++;
    }
    return count;
  }

  /** Runs one transaction, and returns the number of tasks that it took. */
  private int dispatchTasks(PreparedStatement statement, int maxCount) throws SQLException {
    statement.setInt(1, maxCount);
    List<DeliveryAttempt> batch = new ArrayList<>();
    // The driver returns the rows after the commit.
    try (ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        boolean isCounted = rows.getBoolean(4);
        batch.add(
            new DeliveryAttempt(
                rows.getInt(1),
                0,
                true,
                DeliveryAttempt.Durations.UNKNOWN,
                rows.getInt(2),
                rows.getBoolean(3),
                isCounted,
                isCounted,
                /* isRefused= */ false));
      }
    }
    attempts.addAll(batch);
    for (DeliveryAttempt attempt : batch) {
      if (attempt.isCounterSwapSent()) {
        counterResults.add(counterIncrements.submit(attempt.taskId()));
      }
      Objects.requireNonNull(acknowledgements.remove(attempt.taskId()), "a task was taken twice")
          .complete(true);
    }
    return batch.size();
  }

  @Override
  public String audit(long successCount) throws Exception {
    counterResults.forEach(CompletableFuture::join);
    cluster.awaitStandby();
    DispatchAudit audit = new DispatchAudit(plan.withTaskCount(nextTaskId.get()));
    attempts.forEach(audit::addAttempt);
    return audit.checkFinalState(
        List.of(new DispatchTables(cluster)), new PrintWriter(Writer.nullWriter()));
  }
}
