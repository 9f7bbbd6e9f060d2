package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.Version;
import lockstep.checker.SnapshotLossChecker;
import lockstep.checker.ViolationException;
import lockstep.client.core.CutHandler;
import lockstep.client.core.ReadHandler;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanPage;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * Opens a snapshot, scans it after a delay, and then reads one key of it. It enters the history as
 * a transaction that read every key while the snapshot was being opened, so the history checker
 * proves that it is a consistent and current cut.
 */
final class SimulatedSnapshot implements CutHandler {
  private static final int HISTORY_CLIENT_ID = Integer.MAX_VALUE - 1;

  /** Bounds the time until the servers have freed the snapshot of a client that has crashed. */
  private static final long MAX_TTL = 3 * SECOND;

  private final ClientContext context;

  /** Also the id of the holder. */
  private final long id;

  private final long timeout;
  private final long startTime;
  private final long requestTime;
  private final long ttlMillis;
  private long openTime;
  private long cutId;

  private SimulatedSnapshot(ClientContext context) {
    this.context = context;
    id = context.history.takeId();
    timeout = context.drawTimeout();
    startTime = context.scheduler.takeTimestamp();
    requestTime = context.scheduler.getTime();
    ttlMillis = context.scheduler.drawLogUniform(MAX_TTL / 10, MAX_TTL) / MILLISECOND;
  }

  /** Starts snapshots at random intervals, until the client is finishing. */
  static void scheduleSnapshots(ClientContext context) {
    context.loop.schedule(
        context.scheduler.drawLogUniform(20 * MILLISECOND, 4 * SECOND),
        () -> {
          if (!context.isFinishing && !context.isClosing) {
            start(context);
            scheduleSnapshots(context);
          }
        });
  }

  static void start(ClientContext context) {
    SimulatedSnapshot snapshot = new SimulatedSnapshot(context);
    context.pendingOperations.put(snapshot.id, "a snapshot");
    context.core.openSnapshot(snapshot.id, snapshot.ttlMillis, snapshot.timeout, snapshot);
  }

  @Override
  public boolean failsFast() {
    return !context.isFinishing && id % 4 == 0;
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    context.finishOperation(id);
    context.checkFailure(failure, timeout);
    context.core.closeSnapshot(id, MAX_TTL);
  }

  @Override
  public void handleCut(long newCutId) {
    cutId = newCutId;
    openTime = context.scheduler.takeTimestamp();
    context.loop.schedule(
        context.scheduler.drawLogUniform(MILLISECOND, SECOND / 2),
        () -> {
          context.finishOperation(id);
          SimulatedScan.start(context, "", cutId, this::checkEntries, this::tryRecordLoss);
        });
  }

  /** Returns whether {@code failure} is the loss of this snapshot. */
  private boolean tryRecordLoss(RequestFailure failure) {
    if (failure.kind() != RequestFailure.Kind.SNAPSHOT_LOST) {
      return false;
    }
    context.history.snapshotLosses.add(
        new SnapshotLossChecker.Loss(
            cutId, requestTime, ttlMillis * MILLISECOND, context.scheduler.getTime()));
    return true;
  }

  private void checkEntries(List<ScanPage.Entry> entries) {
    Map<ObjectName, byte[]> values = new HashMap<>();
    for (ScanPage.Entry entry : entries) {
      if (values.put(entry.name(), entry.value()) != null) {
        throw new ViolationException(
            "snapshot", "cut " + cutId + " lists " + entry.name() + " twice");
      }
    }
    Key key = context.profile.selectKey();
    checkRead(key, findVersion(key, values));
    if (!context.history.allowsLostWrites) {
      List<Access> accesses =
          context.profile.keys.stream().map(each -> createAccess(each, values)).toList();
      context.history.addEvent(
          new HistoryEvent.Invoked(id, HISTORY_CLIENT_ID, startTime, List.of()));
      context.history.addEvent(new HistoryEvent.Committed(id, openTime, accesses, List.of()));
    }
  }

  private static Version findVersion(Key key, Map<ObjectName, byte[]> values) {
    byte[] value = values.get(key.name());
    return value == null
        ? ProgramRun.decodeVersion(key, null)
        : ProgramRun.decodeValue(key, value).version();
  }

  /** Also checks the mirror of {@code key}, which the same transactions create and delete. */
  private Access createAccess(Key key, Map<ObjectName, byte[]> values) {
    Version version = findVersion(key, values);
    if (key.mirror() != null && values.containsKey(key.mirror()) != (version.number() % 2 == 1)) {
      throw new ViolationException(
          "snapshot", "cut " + cutId + " has the wrong mirror for " + version);
    }
    return new Access(version, false);
  }

  /** Closes the snapshot if the read succeeds. Otherwise its TTL ends it. */
  private void checkRead(Key key, Version expected) {
    context.pendingOperations.put(id, "a read of cut " + cutId);
    context.core.read(
        key.name(),
        cutId,
        timeout,
        new ReadHandler() {
          @Override
          public void handleObject(@Nullable StoredObject object) {
            context.finishOperation(id);
            context.core.closeSnapshot(id, MAX_TTL);
            Version version = ProgramRun.decodeVersion(key, object);
            if (!version.equals(expected)) {
              throw new ViolationException(
                  "snapshot", "cut " + cutId + " listed " + expected + ", but read " + version);
            }
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            context.finishOperation(id);
            if (!tryRecordLoss(failure)) {
              context.checkFailure(failure, timeout);
            }
          }
        });
  }
}
