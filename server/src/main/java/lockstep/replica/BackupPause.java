package lockstep.replica;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import lockstep.shard.StateMachine;

/**
 * Keeps one leader's state unchanged until a backup has paused all other leaders too. Confined to
 * the shard's event loop.
 */
public final class BackupPause {
  private final Leadership leadership;
  private final long deadlineNanos;
  private final CompletableFuture<StateMachine.Snapshot> snapshot = new CompletableFuture<>();

  BackupPause(Leadership leadership, long deadlineNanos) {
    this.leadership = leadership;
    this.deadlineNanos = deadlineNanos;
  }

  /**
   * Captures the state and resumes the leader. The result completes once that state has committed
   * and a majority has confirmed the leader, which proves that no other leader changed the shard
   * during the pause. It fails if the pause had ended, or if the term ends first.
   */
  public CompletableFuture<StateMachine.Snapshot> captureSnapshot() {
    leadership.captureAndResume(this);
    return snapshot;
  }

  /** Resumes the leader, unless the pause has ended. */
  public void cancel() {
    leadership.cancelPause(this, "the backup was cancelled");
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  void complete(StateMachine.Snapshot captured) {
    snapshot.complete(captured);
  }

  void fail(String reason) {
    snapshot.completeExceptionally(new IOException(reason));
  }
}
