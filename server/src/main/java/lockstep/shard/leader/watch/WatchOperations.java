package lockstep.shard.leader.watch;

import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.shard.leader.move.CopyRefresher;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.session.LeaderSession;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Term;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.WatchTable;
import lockstep.shard.state.Command;

/** Starts and ends watches. */
public final class WatchOperations {
  private final Term term;
  private final ObjectTable objectTable;
  private final WatchTable watchTable;
  private final SessionGateway gateway;
  private final GrantedKeys grantedKeys;
  private final CopyRefresher refresher;
  private final WatchStreams watches;

  public WatchOperations(
      Term term,
      ObjectTable objectTable,
      WatchTable watchTable,
      SessionGateway gateway,
      GrantedKeys grantedKeys,
      CopyRefresher refresher,
      WatchStreams watches) {
    this.term = term;
    this.objectTable = objectTable;
    this.watchTable = watchTable;
    this.gateway = gateway;
    this.grantedKeys = grantedKeys;
    this.refresher = refresher;
    this.watches = watches;
  }

  /** Returns the size of the result of {@code operation} if it is a watch that would wait, or 0. */
  public int estimateDeferredBytes(Operation operation) {
    return operation instanceof Operation.Watch watch
            && (refresher.isAway(watch.name()) || grantedKeys.isGranted(watch.name()))
        ? objectTable.getRecordBytes(watch.name())
        : 0;
  }

  /**
   * Runs {@code operation}, a watch or an unwatch of {@code name}. Like a read, a watch waits once
   * for the present grants of {@code name}, or for a refresh if it has moved. An unwatch waits only
   * so that it does not overtake one.
   */
  public void startOperation(
      LeaderSession session, long sequence, Operation operation, ObjectName name) {
    boolean isAway = refresher.isAway(name);
    if (!isAway && !grantedKeys.isGranted(name)) {
      applyOperation(session, sequence, operation, name);
      return;
    }
    Runnable resume =
        () -> {
          session.stopRequest(sequence);
          // A new pool does not mirror the key yet, and a recovered home may have granted it.
          if (isAway != refresher.isAway(name)) {
            startOperation(session, sequence, operation, name);
          } else {
            applyOperation(session, sequence, operation, name);
          }
        };
    boolean isWatch = operation instanceof Operation.Watch;
    RunningRequest waiter =
        isAway
            ? refresher.addWaiter(name, refresher.getNextRefreshNumber(), isWatch, resume, null)
            : grantedKeys.addWaiter(name, resume);
    gateway.deferRequest(session, sequence, waiter);
    session.countRunningRequest(
        sequence, estimateDeferredBytes(operation), term.context.nanoTime());
  }

  private void applyOperation(
      LeaderSession session, long sequence, Operation operation, ObjectName name) {
    if (gateway.tryDenyDeferredRequest(session, sequence, name, operation)) {
      return;
    }
    if (!(operation instanceof Operation.Watch watch)) {
      term.appendCommand(new Command.Unwatch(session.getId(), sequence, name));
      session.watchVersions.remove(name);
      return;
    }
    StoredObject object = watch.kind() == null ? null : objectTable.findObject(name);
    // The object may have grown since the admission, and other results may have filled the pool.
    Result.Failed refusal =
        sequence == session.session.getNextSequence()
            ? null
            : term.memory.findResultRefusal(objectTable.getRecordBytes(name));
    if (refusal != null) {
      term.rejectRequest(session.getId(), sequence, refusal);
    } else if (object != null && object.kind() != watch.kind()) {
      String message = "cannot watch " + name + ": its kind is " + object.kind();
      term.rejectRequest(
          session.getId(), sequence, new Result.Failed(FailureKind.NOT_FOUND, message));
    } else {
      term.appendCommand(new Command.Watch(session.getId(), sequence, name));
      watches.startWatch(session, name, watchTable.getVersion(session.getId(), name));
    }
  }
}
