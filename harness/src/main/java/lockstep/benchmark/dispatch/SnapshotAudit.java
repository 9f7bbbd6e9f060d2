package lockstep.benchmark.dispatch;

import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;
import lockstep.client.LockstepClient;
import lockstep.client.Snapshot;
import lockstep.handle.LockstepException;
import lockstep.handle.ReferenceHandle;

/** Scans all objects of the job in snapshots while it runs, and checks the depots' total stock. */
final class SnapshotAudit {
  private final RunContext context;
  private final DispatchSettings settings;
  private final long intervalMicros;
  private final String depotPrefix;
  private final Violations violations = new Violations();
  private long scannedCount;
  private long failedCount;
  private long maxObjectCount;
  private long maxOpenMicros;
  private long maxScanMicros;

  SnapshotAudit(RunContext context, DispatchSettings settings, long intervalMicros) {
    this.context = context;
    this.settings = settings;
    this.intervalMicros = intervalMicros;
    depotPrefix = context.prefix() + "depot/";
  }

  /** Takes the first snapshot at the start of the measured interval, and none after its end. */
  void run(RunClock clock) throws InterruptedException {
    try (LockstepClient client = (LockstepClient) ClojureApi.connect(context.access())) {
      for (long startMicros = 0;
          startMicros < context.load().durationMicros();
          startMicros = Math.max(startMicros + intervalMicros, clock.readMicros())) {
        clock.sleepUntil(startMicros);
        try {
          checkSnapshot(client, clock);
        } catch (LockstepException failure) {
          failedCount++;
          context.log().println(failure.getMessage());
        }
      }
    }
  }

  void reportViolations(Violations target) {
    if (scannedCount == 0) {
      target.add("none of %d snapshots could be read", failedCount);
    } else if (!violations.describe().equals(Violations.NONE)) {
      target.add("%s", violations.describe());
    }
  }

  private void checkSnapshot(LockstepClient client, RunClock clock) {
    long startMicros = clock.readMicros();
    long objectCount = 0;
    long depotCount = 0;
    long excessStock = 0;
    try (Snapshot snapshot = client.snapshot()) {
      long openMicros = clock.readMicros();
      maxOpenMicros = Math.max(maxOpenMicros, openMicros - startMicros);
      for (Map.Entry<ReferenceHandle<Object>, Object> entry : snapshot.scan(context.prefix())) {
        objectCount++;
        if (isCurrentDepot(entry.getKey().getName())
            && entry.getValue() instanceof Map<?, ?> stock) {
          depotCount++;
          for (Object quantity : stock.values()) {
            excessStock += (Long) quantity - DispatchPlan.INITIAL_STOCK;
          }
        }
      }
      maxScanMicros = Math.max(maxScanMicros, clock.readMicros() - openMicros);
    }
    scannedCount++;
    maxObjectCount = Math.max(maxObjectCount, objectCount);
    if (depotCount != settings.depotCount() || excessStock != 0) {
      violations.add(
          "snapshot %d has %d of %d depots, whose total stock is off by %d",
          scannedCount, depotCount, settings.depotCount(), excessStock);
    }
  }

  /** An earlier run with the same prefix may have left further depots. */
  private boolean isCurrentDepot(String name) {
    return name.startsWith(depotPrefix)
        && Long.parseLong(name.substring(depotPrefix.length())) < settings.depotCount();
  }

  Map<String, Number> getCounts() {
    Map<String, Number> counts = new LinkedHashMap<>();
    counts.put("scanned_snapshot_count", scannedCount);
    counts.put("failed_snapshot_count", failedCount);
    counts.put("snapshot_object_count", maxObjectCount);
    counts.put("max_snapshot_open_ms", maxOpenMicros / 1000);
    counts.put("max_snapshot_scan_ms", maxScanMicros / 1000);
    return counts;
  }
}
