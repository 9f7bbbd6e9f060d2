package lockstep.simulation.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.checker.ViolationException;

/** Checks that replicas commit the same log, and that the same log gives the same state. */
final class ReplicaComparator {
  private record ShardIndex(int shard, long index) {}

  private record Report(long hash, String source) {}

  private record Entry(long previousHash, byte[] bytes) {}

  final LeaderActivity leaderActivity = new LeaderActivity();
  private final Map<Long, Entry> entriesByLogHash = new HashMap<>();
  private final Map<ShardIndex, Report> committedLogHashes = new HashMap<>();
  private final Map<Long, Report> stateHashesByLogHash = new HashMap<>();

  /** Reports that {@code entry} followed the entries with {@code previousHash}. */
  void recordEntry(long previousHash, byte[] entry, long logHash) {
    entriesByLogHash.putIfAbsent(logHash, new Entry(previousHash, entry));
  }

  /** Returns the entries that have {@code logHash}. */
  List<byte[]> findLog(long logHash) {
    List<byte[]> entries = new ArrayList<>();
    for (Entry entry = entriesByLogHash.get(logHash);
        entry != null;
        entry = entriesByLogHash.get(entry.previousHash())) {
      entries.add(entry.bytes());
    }
    Collections.reverse(entries);
    return entries;
  }

  void forgetCommittedLogs() {
    committedLogHashes.clear();
  }

  /** Reports that the committed entries up to {@code index} have the hash {@code logHash}. */
  void checkCommittedLog(int shard, long index, long logHash, String source) {
    Report first =
        committedLogHashes.putIfAbsent(new ShardIndex(shard, index), new Report(logHash, source));
    if (first != null && first.hash != logHash) {
      throw new ViolationException(
          "log agreement",
          "%s and %s applied different entries of shard %d up to index %d"
              .formatted(first.source, source, shard, index));
    }
  }

  /** Reports that the entries with {@code logHash}, committed or not, gave {@code stateHash}. */
  void checkState(int shard, long index, long logHash, long stateHash, String source) {
    Report first = stateHashesByLogHash.putIfAbsent(logHash, new Report(stateHash, source));
    if (first != null && first.hash != stateHash) {
      throw new ViolationException(
          "state agreement",
          "%s and %s have different states after the same entries of shard %d up to index %d"
              .formatted(first.source, source, shard, index));
    }
  }
}
