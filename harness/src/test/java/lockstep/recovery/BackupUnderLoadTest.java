package lockstep.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.lang.IFn;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.Polling;
import lockstep.benchmark.dispatch.DispatchPlan;
import lockstep.benchmark.dispatch.DispatchProducer;
import lockstep.benchmark.dispatch.DispatchSettings;
import lockstep.benchmark.dispatch.DispatchState;
import lockstep.benchmark.dispatch.Task;
import lockstep.benchmark.workload.Bulk;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.ClusterAccess;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.ShardStatistics;
import lockstep.testing.TestCluster;
import lockstep.value.ValueCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes backups while clients write. {@code -DbackupScale=1} runs the dispatch test with the job's
 * full 2,000,000 atoms, on server processes.
 */
class BackupUnderLoadTest {
  private static final double SCALE =
      Double.parseDouble(System.getProperty("backupScale", "0.001"));
  private static final boolean IS_LARGE = SCALE > 0.01;
  private static final int TASK_COUNT_BEFORE_BACKUP = IS_LARGE ? 40_000 : 1000;
  private static final String CHANNEL = "tasks";
  private static final int BUFFER_SIZE = 1000;
  private static final String SUPPORT = "lockstep.recovery.dispatch-support";

  private final DispatchPlan plan =
      new DispatchPlan(
          1,
          new DispatchSettings(
              DispatchSettings.Mode.TRANSACTION,
              (int) (200_000 * SCALE),
              (int) (1_800_000 * SCALE),
              (int) (50_000 * SCALE),
              1,
              DispatchSettings.Mix.DEFAULT,
              BUFFER_SIZE,
              1,
              1,
              0,
              null,
              List.of()),
          new LoadSettings(1000, 1, 1, 0, Duration.ofHours(1).toNanos() / 1000, null));
  private final PrintWriter log = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
  private final AtomicBoolean isStopping = new AtomicBoolean();

  @TempDir Path directory;

  private static TestCluster startCluster(Consumer<LocalClusterOptions> customizer)
      throws IOException {
    return TestCluster.start(
        options -> {
          if (IS_LARGE) {
            options.setInProcess(false).addJvmOptions("-Xmx4g");
          }
          customizer.accept(options);
        });
  }

  private static DispatchProducer createProducer(Closeable client) {
    return (DispatchProducer)
        ClojureApi.loadFunction("lockstep.benchmark.dispatch-producer", "create-producer")
            .invoke(client, "", List.of(CHANNEL), BUFFER_SIZE);
  }

  /** Only the client orders these writes: no message between the shards does. */
  @Test
  @Timeout(120)
  void backupNeverHasAWriteWithoutThoseThatPrecededIt() throws Exception {
    List<String> names = IntStream.range(0, 6).mapToObj(index -> "counter/" + index).toList();
    try (TestCluster cluster = TestCluster.start();
        Closeable client = ClojureApi.connect(new ClusterAccess(cluster.getServerList()))) {
      IFn round = (IFn) ClojureApi.loadFunction(SUPPORT, "create-round").invoke(client, names);
      CompletableFuture<?> writer = runUntilStopped(round);
      Set<Long> observedValues = new HashSet<>();
      for (int index = 0; index < 100; index++) {
        CompletableFuture<?> fault =
            index % 25 == 10
                ? restartNode(cluster, index % 3)
                : CompletableFuture.completedFuture(0);
        Path file = directory.resolve("cluster.backup");
        ClusterBackup.writeBackup(cluster.getAdmin(), file);
        List<Long> values = readCounters(BackupFile.verify(file), names);
        assertThat(values).isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(values.get(0) - values.get(values.size() - 1)).isLessThanOrEqualTo(1);
        observedValues.add(values.get(0));
        fault.get();
      }
      isStopping.set(true);
      writer.get();
      assertThat(observedValues).hasSizeGreaterThan(5);
    }
  }

  private static CompletableFuture<?> restartNode(LocalCluster cluster, int nodeId) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            cluster.restart(nodeId);
            cluster.awaitHealthy();
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        },
        task -> new Thread(task).start());
  }

  private static List<Long> readCounters(BackupFile file, List<String> names) throws IOException {
    List<Long> values = new ArrayList<>();
    for (String text : names) {
      ObjectName name = ObjectName.of(text);
      StoredObject object =
          file.readState(name.getShard(file.shardCount())).objects.findObject(name);
      values.add((Long) new ValueCodec(null, null).decode(object.value()));
    }
    return values;
  }

  private CompletableFuture<?> runUntilStopped(Runnable step) {
    return CompletableFuture.runAsync(
        () -> {
          while (!isStopping.get()) {
            step.run();
          }
        },
        task -> new Thread(task).start());
  }

  @Test
  @Timeout(1200)
  void everyTaskIsEitherPendingOrAppliedAfterARestoreWithAnyShardCount() throws Exception {
    Path file = directory.resolve("dispatch.backup");
    Set<Long> appliedIds = ConcurrentHashMap.newKeySet();
    Set<Long> appliedBeforeBackup;
    long clusterId;
    try (TestCluster cluster = startCluster(options -> options.setShardCount(64));
        Closeable producerClient = ClojureApi.connect(new ClusterAccess(cluster.getServerList()));
        Closeable workerClient = ClojureApi.connect(new ClusterAccess(cluster.getServerList()))) {
      clusterId = cluster.getStatus().descriptor().clusterId();
      DispatchProducer producer = createProducer(producerClient);
      loadData(producer);
      CompletableFuture<?> producing = startProducing(producer);
      Closeable worker =
          (Closeable)
              ClojureApi.loadFunction(SUPPORT, "start-worker")
                  .invoke(workerClient, CHANNEL, BUFFER_SIZE, (LongConsumer) appliedIds::add);
      try (worker) {
        Polling.waitUntil(
            "the first tasks",
            Duration.ofMinutes(5),
            () ->
                appliedIds.size() >= TASK_COUNT_BEFORE_BACKUP ? null : appliedIds.size() + " done");
        appliedBeforeBackup = Set.copyOf(appliedIds);
        log.println(ClusterBackup.writeBackup(cluster.getAdmin(), file));
        log.printf(
            "%d tasks were applied during the backup%n",
            appliedIds.size() - appliedBeforeBackup.size());
        isStopping.set(true);
        producing.get();
      }
    }
    BackupFile backup = BackupFile.verify(file);
    for (int shardCount : List.of(64, 16, 256)) {
      auditRestore(backup, shardCount, clusterId, appliedBeforeBackup);
    }
  }

  private void auditRestore(
      BackupFile backup, int shardCount, long clusterId, Set<Long> appliedBeforeBackup)
      throws Exception {
    try (TestCluster restored =
            startCluster(options -> options.setBackup(backup).setShardCount(shardCount));
        Closeable client = ClojureApi.connect(new ClusterAccess(restored.getServerList()))) {
      assertThat(restored.getStatus().descriptor().clusterId()).isNotEqualTo(clusterId);
      assertThat(restored.getStatus().descriptor().shardCount()).isEqualTo(shardCount);
      Set<Long> pendingIds = takePendingIds(restored, client);
      assertThat(pendingIds).isNotEmpty().doesNotContainAnyElementsOf(appliedBeforeBackup);
      int putCount = auditState(createProducer(client), pendingIds);
      assertThat(Collections.max(appliedBeforeBackup)).isLessThan(putCount);
      assertThatThrownBy(
              () -> ClojureApi.loadFunction(SUPPORT, "overdraw-depot!").invoke(client, "depot/0"))
          .hasMessageContaining("Invalid reference state");
    }
  }

  private void loadData(DispatchProducer producer) throws Exception {
    Bulk<DispatchProducer> bulk = new Bulk<>(List.of(producer), log);
    bulk.run("loading depots", plan.getSettings().depotCount(), DispatchProducer::resetDepot);
    bulk.run("loading drivers", plan.getSettings().driverCount(), DispatchProducer::resetDriver);
    bulk.run(
        "loading parcels",
        plan.getParcelNameCount(),
        (client, parcel) -> {
          OptionalInt serial = plan.findSerial(parcel, 0);
          return serial.isPresent()
              ? client.resetParcel(parcel, serial.getAsInt())
              : CompletableFuture.completedFuture(0);
        });
  }

  /** One session puts the tasks in order, so any state holds the puts of a prefix of the ids. */
  private CompletableFuture<?> startProducing(DispatchProducer producer) {
    AtomicInteger nextId = new AtomicInteger();
    return runUntilStopped(
        () ->
            CompletableFuture.allOf(
                    IntStream.range(0, 200)
                        .mapToObj(
                            unused -> producer.putTask(plan.createTask(nextId.getAndIncrement())))
                        .toArray(CompletableFuture<?>[]::new))
                .join());
  }

  private Set<Long> takePendingIds(LocalCluster cluster, Closeable client) throws IOException {
    ClusterStatus status =
        cluster
            .getAdmin()
            .awaitStatus(
                "the transactions in flight to finish",
                Duration.ofMinutes(1),
                current ->
                    current.shards().stream()
                        .map(ClusterStatus.Shard::statistics)
                        .allMatch(
                            shard ->
                                shard != null
                                    && shard.pendingTransactionCount() + shard.outboxMessageCount()
                                        == 0));
    ShardStatistics statistics = requireNonNull(status.locateObject(CHANNEL).statistics());
    assertThat(statistics.heldDeliveryCount()).isZero();
    Set<Long> ids = new HashSet<>();
    int returnedCount = 0;
    for (Object taken :
        (List<?>)
            ClojureApi.loadFunction(SUPPORT, "take-task-ids")
                .invoke(client, CHANNEL, BUFFER_SIZE, statistics.bufferedValueCount())) {
      assertThat(ids.add((Long) ((List<?>) taken).get(0))).as("task %s is new", taken).isTrue();
      returnedCount += (Long) ((List<?>) taken).get(1) > 1 ? 1 : 0;
    }
    log.printf("%d tasks are pending, of which a worker held %d%n", ids.size(), returnedCount);
    return ids;
  }

  /** Checks that exactly the other tasks were applied, each whole. Returns the number of puts. */
  private int auditState(DispatchProducer state, Set<Long> pendingIds) throws Exception {
    Bulk<DispatchProducer> bulk = new Bulk<>(List.of(state), log);
    long[] versions = new long[plan.getSettings().driverCount()];
    bulk.run(
        "auditing drivers",
        versions.length,
        (client, index) ->
            client.readDriver(index).thenAccept(driver -> versions[index] = driver.version()));
    int putCount = (int) Arrays.stream(versions).sum() + pendingIds.size();
    assertThat(Collections.max(pendingIds)).isLessThan(putCount);

    long[] expectedVersions = new long[versions.length];
    long[][] stockChanges =
        new long[plan.getSettings().depotCount()][DispatchPlan.TRANSFERRED_ITEM_COUNT];
    Map<Integer, DispatchState.Parcel> parcels = new HashMap<>();
    for (int parcel = 0; parcel < plan.getParcelNameCount(); parcel++) {
      OptionalInt serial = plan.findSerial(parcel, 0);
      if (serial.isPresent()) {
        parcels.put(parcel, new DispatchState.Parcel(serial.getAsInt(), 0, 0));
      }
    }
    for (int id = 0; id < putCount; id++) {
      if (!pendingIds.contains((long) id)) {
        Task task = plan.createTask(id);
        expectedVersions[task.driver()]++;
        applyTask(task, parcels, stockChanges);
      }
    }
    assertThat(versions).isEqualTo(expectedVersions);
    bulk.run(
        "auditing parcels",
        plan.getParcelNameCount(),
        (client, index) ->
            client
                .readParcel(index)
                .thenAccept(
                    parcel -> assertThat(parcel.orElse(null)).isEqualTo(parcels.get(index))));
    bulk.run(
        "auditing depots",
        stockChanges.length,
        (client, index) ->
            client
                .readDepot(index)
                .thenAccept(
                    stock ->
                        assertThat(
                                stock.stream()
                                    .limit(DispatchPlan.TRANSFERRED_ITEM_COUNT)
                                    .mapToLong(count -> count - DispatchPlan.INITIAL_STOCK)
                                    .toArray())
                            .isEqualTo(stockChanges[index])));
    log.printf("%d tasks were put, and the audit passed%n", putCount);
    return putCount;
  }

  private static void applyTask(
      Task task, Map<Integer, DispatchState.Parcel> parcels, long[][] stockChanges) {
    DispatchState.Parcel parcel = requireNonNull(parcels.get(task.parcel()));
    long charge = (long) DispatchPlan.getWeightKg(task.parcel()) * task.distanceKm();
    parcels.put(
        task.parcel(),
        new DispatchState.Parcel(0, parcel.legCount() + 1, parcel.charge() + charge));
    Task.Transfer transfer = task.transfer();
    if (transfer != null) {
      stockChanges[transfer.from()][transfer.item()] -= transfer.quantity();
      stockChanges[transfer.to()][transfer.item()] += transfer.quantity();
    }
    Task.Turnover turnover = task.turnover();
    if (turnover != null) {
      parcels.remove(turnover.deletedParcel());
      parcels.put(turnover.createdParcel(), new DispatchState.Parcel(turnover.serial(), 0, 0));
    }
  }
}
