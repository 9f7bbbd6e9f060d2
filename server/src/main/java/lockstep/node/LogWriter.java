package lockstep.node;

import java.util.ArrayList;
import java.util.List;
import lockstep.replica.ShardHost;
import lockstep.replica.WalRecord;
import lockstep.storage.WriteAheadLog;
import lockstep.wire.WireWriter;

/** One event loop's access to the write-ahead log. It knows which shards await a sync. */
final class LogWriter {
  private final WriteAheadLog wal;
  private final WireWriter buffer = new WireWriter();
  private final long[] lastPositions;
  private final boolean[] isListed;

  private List<ShardHost> unsyncedHosts = new ArrayList<>();
  private List<ShardHost> spareList = new ArrayList<>();
  private long reportedPosition;
  private boolean isSyncNeeded;
  private volatile boolean hasUnsyncedRecords;

  LogWriter(WriteAheadLog wal, int shardCount) {
    this.wal = wal;
    lastPositions = new long[shardCount];
    isListed = new boolean[shardCount];
  }

  /** Thread-safe. True from before a record is appended until its sync has been reported. */
  boolean hasUnsyncedRecords() {
    return hasUnsyncedRecords;
  }

  long append(ShardHost host, WalRecord record) {
    if (!hasUnsyncedRecords) {
      hasUnsyncedRecords = true;
    }
    WalRecord.CODEC.write(buffer, record);
    long position = wal.append(buffer.getBuffer(), buffer.size());
    buffer.clear();
    lastPositions[host.getShard()] = position;
    addUnsyncedHost(host);
    isSyncNeeded = true;
    return position;
  }

  /** Returns whether records were appended since the last call. */
  boolean takeSyncRequest() {
    boolean wasNeeded = isSyncNeeded;
    isSyncNeeded = false;
    return wasNeeded;
  }

  /** Tells each waiting shard how far the log is durable. They may append more meanwhile. */
  void reportSyncedRecords() {
    long syncedPosition = wal.getSyncedPosition();
    if (syncedPosition == reportedPosition) {
      return;
    }
    reportedPosition = syncedPosition;
    List<ShardHost> hosts = unsyncedHosts;
    unsyncedHosts = spareList;
    for (int index = 0; index < hosts.size(); index++) {
      ShardHost host = hosts.get(index);
      isListed[host.getShard()] = false;
      host.handleSynced(syncedPosition);
      if (lastPositions[host.getShard()] >= syncedPosition) {
        addUnsyncedHost(host);
      }
    }
    hosts.clear();
    spareList = hosts;
    if (unsyncedHosts.isEmpty()) {
      hasUnsyncedRecords = false;
    }
  }

  private void addUnsyncedHost(ShardHost host) {
    if (!isListed[host.getShard()]) {
      isListed[host.getShard()] = true;
      unsyncedHosts.add(host);
    }
  }
}
