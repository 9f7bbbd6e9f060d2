package lockstep.node;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.node.NodeEnvironment.Supervisor;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.NodeStorage;

/** Ends a node that must not continue. Thread-safe. */
final class NodeLifecycle {
  private final NodeStorage storage;
  private final Supervisor supervisor;
  private final AtomicBoolean isStopped = new AtomicBoolean();

  NodeLifecycle(NodeStorage storage, Supervisor supervisor) {
    this.storage = storage;
    this.supervisor = supervisor;
  }

  boolean isStopped() {
    return isStopped.get();
  }

  void markStopped() {
    isStopped.set(true);
  }

  /** Restarts the node as a new incarnation, because its disk lacks what it once held. */
  void restartAsSuspect(String reason) {
    if (isStopped.compareAndSet(false, true)) {
      try {
        storage.markSuspect(reason);
        supervisor.restart("the data directory is suspect: " + reason);
      } catch (IOException e) {
        supervisor.halt(e);
      }
    }
  }

  void handleIoFailure(IOException cause) {
    if (cause instanceof DamagedStorageException) {
      restartAsSuspect(String.valueOf(cause.getMessage()));
    } else if (isStopped.compareAndSet(false, true)) {
      supervisor.halt(cause);
    }
  }
}
