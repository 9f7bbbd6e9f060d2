package lockstep.replica;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lockstep.peer.PeerDirectory;
import lockstep.raft.LogEntry;
import lockstep.raft.LogPrefix;
import lockstep.raft.RaftHost;
import lockstep.raft.RaftMessage;
import lockstep.raft.ReplicaAddress;
import lockstep.raft.TransferHost;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.replica.state.ReplicaState;
import lockstep.replica.wal.WalRecord;

/** Connects a replica's Raft core to the node's log, connections and clock. */
final class ReplicaIo implements RaftHost {
  private static final int MAX_LOADED_BYTES = 1 << 20;

  private final int shard;
  private final long replicaId;
  private final Replica replica;
  private final ReplicaContext context;

  ReplicaIo(int shard, long replicaId, Replica replica, ReplicaContext context) {
    this.shard = shard;
    this.replicaId = replicaId;
    this.replica = replica;
    this.context = context;
  }

  @Override
  public long nanoTime() {
    return context.nanoTime();
  }

  @Override
  public long nextRandom(long bound) {
    return context.nextRandom(bound);
  }

  @Override
  public void send(ReplicaAddress target, RaftMessage message) {
    context.getBatch().addMessage(target.nodeId(), createEnvelope(target, message));
  }

  @Override
  public void sendAfterSync(ReplicaAddress target, RaftMessage message) {
    context.getBatch().addMessageAfterSync(target.nodeId(), createEnvelope(target, message));
  }

  private ReplicaMessage createEnvelope(ReplicaAddress target, RaftMessage message) {
    return new ReplicaMessage.Raft(
        shard, replicaId, target.replicaId(), replica.getRecovery().getHistoryId(), message);
  }

  @Override
  public boolean wasBlockedSince(int nodeId, long startNanos) {
    PeerDirectory directory = context.getServices().directory();
    return directory.hasRunLongCallSince(nodeId, startNanos)
        || directory.hasRunLongCallSince(directory.getOwnNodeId(), startNanos);
  }

  @Override
  public boolean isNodeAlive(int nodeId) {
    return context.getServices().directory().isAlive(nodeId);
  }

  @Override
  public boolean isReadyToLead() {
    return replica.isReadyToLead() || replica.mustSupplyLog();
  }

  @Override
  public long saveVote(long term, long votedFor) {
    return replica.saveVote(new WalRecord.Vote(shard, replicaId, term, votedFor));
  }

  @Override
  public long saveEntry(long index, LogEntry entry, long commitIndex) {
    replica.countLogBytes(entry.getSizeBytes());
    return context.getBatch().addRecord(new WalRecord.Entry(shard, index, commitIndex, entry));
  }

  @Override
  public long saveReset(LogPrefix prefix) {
    return context.getBatch().addRecord(new WalRecord.Reset(shard, prefix));
  }

  @Override
  public void loadEntries(long[] positions, Consumer<List<LogEntry>> consumer) {
    context.runInBackground(() -> readEntries(positions), consumer);
  }

  @Override
  public TransferHost getTransferHost() {
    return replica.getTransferPlanner();
  }

  @Override
  public void fetchSnapshot(int nodeId) {
    replica.getCheckpointer().startFetching(nodeId);
  }

  @Override
  public void handleTruncation(long firstRemovedIndex) {
    replica.handleTruncation(firstRemovedIndex);
  }

  private List<LogEntry> readEntries(long[] positions) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    long bytes = 0;
    try {
      for (int index = 0; index < positions.length && bytes < MAX_LOADED_BYTES; index++) {
        LogEntry entry = ReplicaState.readEntry(context.getServices().wal(), positions[index]);
        entries.add(entry);
        bytes += entry.getSizeBytes();
      }
      return entries;
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }
}
