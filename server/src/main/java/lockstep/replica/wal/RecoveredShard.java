package lockstep.replica.wal;

import java.util.List;
import lockstep.raft.EntryId;
import lockstep.raft.LogPrefix;
import lockstep.raft.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * What the data directory holds of one shard.
 *
 * @param identity null if the node has never hosted the shard
 * @param log the entries after the snapshot, or null if the write-ahead log has none that fit it
 * @param snapshot null if none is published
 * @param termStarts those that the snapshot records
 */
public record RecoveredShard(
    WalRecord.@Nullable Identity identity,
    long identityPosition,
    long commitIndex,
    @Nullable RaftLog log,
    @Nullable LogPrefix snapshot,
    List<EntryId> termStarts) {}
