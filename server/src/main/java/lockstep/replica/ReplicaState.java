package lockstep.replica;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lockstep.raft.LogEntry;
import lockstep.raft.RaftLog;
import lockstep.shard.StateMachine;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.WriteAheadLog;
import org.jspecify.annotations.Nullable;

/**
 * A replica's state machine and how much of the log it reflects. There is no undo: when applied
 * entries are truncated, the state is loaded again, off the loop, from the snapshot and the log.
 */
final class ReplicaState {
  private record Loaded(StateMachine machine, long appliedIndex) {}

  private final int shard;
  private final RaftLog log;
  private final ReplicaContext context;
  private final Runnable onLoaded;

  private @Nullable EntryApplier applier;
  private long appliedIndex;
  private long generation;

  ReplicaState(int shard, RaftLog log, ReplicaContext context, Runnable onLoaded) {
    this.shard = shard;
    this.log = log;
    this.context = context;
    this.onLoaded = onLoaded;
  }

  boolean isLoaded() {
    return applier != null;
  }

  /** Returns the state machine at the applied index, or null while it is being loaded. */
  @Nullable StateMachine acquireMachine() {
    return applier == null ? null : applier.acquireMachine();
  }

  /**
   * Returns the last index that is applied or queued for it; while loading, the index that the load
   * will reach.
   */
  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Records that the leader has applied the commands of entry {@code index} as it made them. */
  void markApplied(long index) {
    appliedIndex = index;
  }

  /**
   * Queues cached entries up to {@code index} for application, stopping after about {@code
   * maxBytes}, and returns their size.
   */
  long applyThrough(long index, long maxBytes) {
    if (applier == null || appliedIndex >= index) {
      return 0;
    }
    long firstIndex = appliedIndex + 1;
    List<LogEntry> entries = new ArrayList<>();
    long bytes = 0;
    while (appliedIndex < index && bytes < maxBytes) {
      LogEntry entry = log.getCachedEntry(++appliedIndex);
      entries.add(entry);
      bytes += entry.getSizeBytes();
    }
    applier.addEntries(firstIndex, entries, bytes);
    return bytes;
  }

  /** Drops the state, and the result of any load in progress. */
  void discard() {
    applier = null;
    generation++;
  }

  /** Loads the state up to the first cached entry; all entries before that are committed. */
  void reload(long snapshotIndex) {
    discard();
    long loadGeneration = generation;
    appliedIndex = Math.max(snapshotIndex, log.getFirstCachedIndex() - 1);
    long[] positions = log.getPositions(snapshotIndex + 1, appliedIndex + 1);
    context.runInBackground(
        () -> loadState(snapshotIndex, positions),
        result -> {
          if (loadGeneration != generation || result.isEmpty()) {
            return;
          }
          StateMachine machine = result.get().machine();
          applier = new EntryApplier(machine, context.getBackgroundExecutor());
          appliedIndex = result.get().appliedIndex();
          machine.preloadBundles();
          onLoaded.run();
        });
  }

  /**
   * Returns nothing if a newer snapshot has replaced the one at {@code snapshotIndex}, or has freed
   * the entries after it. Whoever published that snapshot reloads.
   */
  private Optional<Loaded> loadState(long snapshotIndex, long[] positions) throws IOException {
    NodeServices services = context.getServices();
    int shardCount = services.directory().getDescriptor().shardCount();
    try {
      StateMachine loaded;
      if (snapshotIndex == 0) {
        loaded = services.stateMachineFactory().createEmpty(shard, shardCount);
      } else {
        try (InputStream input = services.snapshots().open(shard)) {
          long foundIndex = SnapshotFormat.readHeader(input).prefix().index();
          if (foundIndex != snapshotIndex) {
            return Optional.empty();
          }
          loaded = services.stateMachineFactory().restore(shard, shardCount, input);
          // Verifies the end of the file now, and not only when a peer depends on this copy.
          input.transferTo(OutputStream.nullOutputStream());
        }
      }
      for (int offset = 0; offset < positions.length; offset++) {
        EntryApplier.applyEntry(
            loaded, snapshotIndex + 1 + offset, readEntry(services.wal(), positions[offset]));
      }
      return Optional.of(new Loaded(loaded, snapshotIndex + positions.length));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  static LogEntry readEntry(WriteAheadLog wal, long position) throws IOException {
    return decodeEntry(wal.read(position), position);
  }

  static LogEntry decodeEntry(byte[] bytes, long position) throws IOException {
    if (WalRecord.CODEC.decode(bytes) instanceof WalRecord.Entry record) {
      return record.entry();
    }
    throw new DamagedStorageException("the record at position " + position + " is not an entry");
  }
}
