package lockstep.environment;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.environment.NodeEnvironment.Supervisor;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.NodeStorage;

/** Ends a node that must not continue. Thread-safe. */
public final class NodeLifecycle {
  /** Blocking work without a result. */
  public interface IoAction {
    void run() throws IOException;
  }

  private final NodeStorage storage;
  private final Supervisor supervisor;
  private final AtomicBoolean isStopped = new AtomicBoolean();

  public NodeLifecycle(NodeStorage storage, Supervisor supervisor) {
    this.storage = storage;
    this.supervisor = supervisor;
  }

  public boolean isStopped() {
    return isStopped.get();
  }

  public void markStopped() {
    isStopped.set(true);
  }

  /** Restarts the node as a new incarnation, because its disk lacks what it once held. */
  public void restartAsSuspect(String reason) {
    if (isStopped.compareAndSet(false, true)) {
      try {
        storage.markSuspect(reason);
        supervisor.restart("the data directory is suspect: " + reason);
      } catch (IOException e) {
        supervisor.halt(e);
      }
    }
  }

  /**
   * Runs {@code action} on {@code executor}, and passes its failure to {@link #handleIoFailure}.
   */
  public void execute(Executor executor, IoAction action) {
    executor.execute(
        () -> {
          try {
            action.run();
          } catch (IOException e) {
            handleIoFailure(e);
          }
        });
  }

  /** Damage restarts the node as suspect, and any other failure halts it. */
  public void handleIoFailure(IOException cause) {
    if (cause instanceof DamagedStorageException) {
      restartAsSuspect(String.valueOf(cause.getMessage()));
    } else if (isStopped.compareAndSet(false, true)) {
      supervisor.halt(cause);
    }
  }
}
