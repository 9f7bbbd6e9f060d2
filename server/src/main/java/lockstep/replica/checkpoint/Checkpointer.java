package lockstep.replica.checkpoint;

import java.util.function.Consumer;
import lockstep.raft.LogPrefix;
import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage.SnapshotChunk;
import lockstep.replica.topic.ReplicaSegments;
import lockstep.replica.transfer.SnapshotFetch;
import lockstep.replica.wal.SnapshotFormat;
import lockstep.replica.wal.SnapshotFormat.Header;
import lockstep.shard.StateMachine;
import lockstep.storage.SnapshotStore;
import org.jspecify.annotations.Nullable;

/** Replaces a replica's published snapshot, by writing or by fetching one; never both at once. */
public final class Checkpointer {
  private record Capture(
      LogPrefix prefix, StateMachine.Snapshot snapshot, long segmentGeneration, long startNanos) {}

  private final int shard;
  private final RaftReplica raft;
  private final ReplicaSegments segments;
  private final ReplicaContext context;
  private final Consumer<Header> onPublished;

  private long snapshotIndex;
  private @Nullable Capture capture;
  private @Nullable SnapshotFetch fetch;
  private boolean isWriting;

  public Checkpointer(
      int shard,
      RaftReplica raft,
      long snapshotIndex,
      ReplicaSegments segments,
      ReplicaContext context,
      Consumer<Header> onPublished) {
    this.shard = shard;
    this.raft = raft;
    this.segments = segments;
    this.snapshotIndex = snapshotIndex;
    this.context = context;
    this.onPublished = onPublished;
  }

  /** Returns the index of the published snapshot, or 0 if there is none. */
  public long getSnapshotIndex() {
    return snapshotIndex;
  }

  /** Returns whether a background task may still replace the published snapshot. */
  public boolean isPublishing() {
    return isWriting || fetch != null;
  }

  public boolean isBusy() {
    return isPublishing() || capture != null;
  }

  /** Captures {@code machine}. A leader's state is speculative, so writing waits for the commit. */
  public void startWriting(StateMachine machine, long appliedIndex) {
    capture =
        new Capture(
            raft.getLog().getPrefix(appliedIndex),
            machine.captureSnapshot(),
            segments.getGeneration(),
            context.nanoTime());
    writeIfCommitted();
  }

  /**
   * Drops a capture that awaits its commit without a live leader, or for longer than any election
   * timeout. Returns whether it did.
   */
  public boolean dropStalledCapture() {
    long timeoutNanos = context.getServices().timeouts().getBlockedElectionNanos();
    if (capture == null
        || (raft.hasLiveLeader() && context.nanoTime() - capture.startNanos() <= timeoutNanos)) {
      return false;
    }
    capture = null;
    return true;
  }

  public void startFetching(int sourceNodeId) {
    if (!isPublishing()) {
      capture = null;
      fetch =
          new SnapshotFetch(
              shard, sourceNodeId, raft.getCommitIndex(), segments, context, this::finish);
    }
  }

  public void handleChunk(SnapshotChunk chunk) {
    if (fetch != null) {
      fetch.handleChunk(chunk);
    }
  }

  /**
   * Drops a capture whose state machine has been discarded, by a truncation or a suspension. Even
   * if its index commits, its manifest can list blocks that were dropped before they were written.
   */
  public void writeIfCommitted() {
    if (capture != null && capture.segmentGeneration() != segments.getGeneration()) {
      capture = null;
    }
    Capture committed = capture;
    if (committed == null || committed.prefix().index() > raft.getCommitIndex()) {
      return;
    }
    capture = null;
    isWriting = true;
    Header header =
        new Header(
            committed.prefix(),
            raft.getLog().listTermStarts(committed.prefix().index()),
            committed.snapshot().getManifest());
    context.runInBackground(
        () -> {
          segments.getFiles().syncManifest(header.manifest());
          SnapshotStore.Writer writer = context.getServices().snapshots().create(shard);
          SnapshotFormat.writeHeader(writer.getOutput(), header);
          committed.snapshot().writeTo(writer.getOutput());
          writer.publish();
        },
        () -> finish(header));
  }

  private void finish(@Nullable Header published) {
    isWriting = false;
    fetch = null;
    if (published != null) {
      snapshotIndex = published.prefix().index();
      onPublished.accept(published);
    }
  }
}
