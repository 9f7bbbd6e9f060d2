package lockstep.simulation.cluster;

import java.util.HashMap;
import java.util.Map;
import lockstep.checker.ViolationException;

/** Checks that replicas commit the same log, and that the same log gives the same state. */
final class ReplicaComparator {
  private record ShardIndex(int shard, long index) {}

  private record Report(long hash, String source) {}

  private final Map<ShardIndex, Report> committedLogHashes = new HashMap<>();
  private final Map<Long, Report> stateHashesByLogHash = new HashMap<>();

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
