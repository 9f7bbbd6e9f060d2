package lockstep.shard.leader.watch;

import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.session.LeaderSession;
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
  private final WatchStreams watches;

  public WatchOperations(
      Term term,
      ObjectTable objectTable,
      WatchTable watchTable,
      SessionGateway gateway,
      GrantedKeys grantedKeys,
      WatchStreams watches) {
    this.term = term;
    this.objectTable = objectTable;
    this.watchTable = watchTable;
    this.gateway = gateway;
    this.grantedKeys = grantedKeys;
    this.watches = watches;
  }

  /**
   * Runs {@code operation}, a watch or an unwatch of {@code name}. Like a read, a watch waits once
   * for the present grants of {@code name}. An unwatch waits only so that it does not overtake one.
   */
  public void startOperation(
      LeaderSession session, long sequence, Operation operation, ObjectName name) {
    if (!grantedKeys.isGranted(name)) {
      applyOperation(session, sequence, operation, name);
      return;
    }
    Runnable resume =
        () -> {
          session.stopRequest(sequence);
          applyOperation(session, sequence, operation, name);
        };
    gateway.deferRequest(session, sequence, grantedKeys.addWaiter(name, resume));
  }

  private void applyOperation(
      LeaderSession session, long sequence, Operation operation, ObjectName name) {
    if (!(operation instanceof Operation.Watch watch)) {
      term.appendCommand(new Command.Unwatch(session.getId(), sequence, name));
      session.watchVersions.remove(name);
      return;
    }
    StoredObject object = watch.kind() == null ? null : objectTable.findObject(name);
    if (object != null && object.kind() != watch.kind()) {
      String message = "cannot watch " + name + ": its kind is " + object.kind();
      term.rejectRequest(
          session.getId(), sequence, new Result.Failed(FailureKind.NOT_FOUND, message));
    } else {
      term.appendCommand(new Command.Watch(session.getId(), sequence, name));
      watches.startWatch(session, name, watchTable.getVersion(session.getId(), name));
    }
  }
}
