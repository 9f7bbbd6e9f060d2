package lockstep.control;

import java.util.List;
import lockstep.replica.ShardHost;
import lockstep.replica.ShardLoops;
import lockstep.replica.context.NodeServices;

/**
 * Adds verified replicas to the node's restart proof, once the entries and terms that they have
 * recovered are durable. Runs on the control loop.
 */
final class VerificationRecorder {
  /** A gate uses a proof after one election timeout. The second lets the peers connect. */
  private static final int SETTLING_TIMEOUT_COUNT = 2;

  private final ShardLoops loops;
  private final NodeServices services;

  /** What was verified when the WAL ended at {@code endPosition}. */
  private List<Integer> shards = List.of();

  private boolean isComplete;
  private long endPosition;
  private final long settledNanos;

  VerificationRecorder(ShardLoops loops, NodeServices services, long nowNanos) {
    this.loops = loops;
    this.services = services;
    settledNanos = nowNanos + SETTLING_TIMEOUT_COUNT * services.timeouts().getElectionNanos();
  }

  void handleTick(long nowNanos) {
    if (nowNanos - settledNanos >= 0) {
      services.prover().markSettled();
    }
    if (recordIfDurable()) {
      boolean isFirstBoot = services.directory().isFirstBoot();
      isComplete = loops.getHosts().stream().allMatch(ShardHost::isVerified);
      shards =
          loops.getHosts().stream()
              .filter(host -> isFirstBoot || host.hasVerifiedReplica())
              .map(ShardHost::getShard)
              .toList();
      endPosition = services.wal().getEndPosition();
      recordIfDurable();
    }
  }

  private boolean recordIfDurable() {
    boolean isDurable = services.wal().getSyncedPosition() >= endPosition;
    if (isDurable) {
      services.prover().addVerifiedShards(shards, isComplete);
    }
    return isDurable;
  }
}
