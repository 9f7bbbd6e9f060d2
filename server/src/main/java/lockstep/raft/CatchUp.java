package lockstep.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Supplies one replica with entries that have left the cache, until it is current again. The {@link
 * TransferHost} sets the start and the pace.
 */
final class CatchUp {
  private static final int CHUNK_BYTES = 64 * 1024;
  private static final int MAX_LOADED_ENTRIES = 2048;

  /** Bounds the burst after a wait, such as that for a snapshot. */
  private static final long MAX_CREDIT_BYTES = 4L * CHUNK_BYTES;

  private final RaftState state;
  private final TransferHost host;
  private final int nodeId;
  private final Runnable onReady;

  /** Entries that were read from the disk, starting at {@link #loadedIndex}. */
  private final ArrayDeque<LogEntry> loadedEntries = new ArrayDeque<>();

  private long loadedIndex;
  private TransferHost.@Nullable Plan plan;
  private boolean isWaiting;
  private boolean isFinished;

  /** A current replica gets each new entry too, so only what exceeds that is paced. */
  private long creditBytes;

  /** {@code onReady} is called when {@link #takeEntries} may have more. */
  CatchUp(RaftState state, int nodeId, Runnable onReady) {
    this.state = state;
    this.host = state.host.getTransferHost();
    this.nodeId = nodeId;
    this.onReady = onReady;
  }

  boolean isStarted() {
    return plan != null;
  }

  /** Returns the index up to which the replica should fetch a snapshot, or 0. */
  long getSnapshotIndex() {
    return plan == null ? 0 : plan.snapshotIndex();
  }

  void requestStart(TransferHost.Request request) {
    plan = host.planTransfer(request);
  }

  void countAppended(int bytes) {
    creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + bytes);
  }

  void finish() {
    isFinished = true;
    host.finishTransfer(nodeId);
  }

  /** Returns the next message's entries, which start at {@code nextIndex}; none if it must wait. */
  List<LogEntry> takeEntries(long nextIndex, boolean isUrgent) {
    if (plan == null || isWaiting) {
      return List.of();
    }
    if (loadedIndex != nextIndex) {
      loadedEntries.clear();
      loadedIndex = nextIndex;
    }
    RaftLog log = state.log;
    if (loadedEntries.isEmpty() && nextIndex < log.getFirstCachedIndex()) {
      loadEntries();
      return List.of();
    }
    List<LogEntry> entries = new ArrayList<>();
    long bytes = 0;
    while (bytes < CHUNK_BYTES
        && loadedIndex <= log.getLastIndex()
        && (!loadedEntries.isEmpty() || loadedIndex >= log.getFirstCachedIndex())) {
      LogEntry entry =
          loadedEntries.isEmpty() ? log.getCachedEntry(loadedIndex) : loadedEntries.remove();
      entries.add(entry);
      bytes += entry.getSizeBytes();
      loadedIndex++;
    }
    long chargedBytes = bytes - creditBytes;
    creditBytes = Math.max(0, -chargedBytes);
    if (chargedBytes > 0 && !isUrgent) {
      isWaiting = true;
      host.paceTransfer(nodeId, chargedBytes, this::resume);
    }
    return entries;
  }

  private void loadEntries() {
    isWaiting = true;
    long endIndex = Math.min(state.log.getFirstCachedIndex(), loadedIndex + MAX_LOADED_ENTRIES);
    state.host.loadEntries(
        state.log.getPositions(loadedIndex, endIndex),
        entries -> {
          isWaiting = false;
          loadedEntries.addAll(entries);
          // Deleted entries yield an empty list; the log's base passes them by the next heartbeat.
          if (!entries.isEmpty()) {
            resume();
          }
        });
  }

  private void resume() {
    isWaiting = false;
    if (!isFinished) {
      onReady.run();
    }
  }
}
