package lockstep.shard.leader;

import java.util.LinkedHashSet;
import java.util.Set;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.transaction.Claim;

/** Finds an origin's transactions that are not parked, but wait for an unreachable shard. */
final class StuckTransactions {
  private StuckTransactions() {}

  static Set<RunningTransaction> findTransactions(
      LeaderLog log,
      SessionGateway gateway,
      CoordinatorLeader coordinator,
      ParkedTransactions parked) {
    Set<RunningTransaction> stuck = new LinkedHashSet<>();
    for (LeaderSession session : gateway.getSessions()) {
      for (RunningTransaction transaction : session.listTransactions()) {
        RunningTransaction predecessor = transaction.predecessor;
        boolean isStuck =
            transaction.coordinator == log.state.shard
                ? coordinator.isStuckOrExecuted(transaction.attemptId)
                : isStuckAfterForwarding(log, session, transaction);
        if (isStuck
            || (predecessor != null
                && (stuck.contains(predecessor) || parked.isParked(predecessor)))) {
          stuck.add(transaction);
        }
      }
    }
    return stuck;
  }

  private static boolean isStuckAfterForwarding(
      LeaderLog log, LeaderSession session, RunningTransaction transaction) {
    if (transaction.coordinator == RunningTransaction.NO_COORDINATOR) {
      return false;
    }
    PendingRequest pending = session.session.findPendingRequest(transaction.request.sequence());
    // The claim of an executed attempt is empty while its puts are held.
    return !log.context.isShardReachable(transaction.coordinator)
        || (pending instanceof Claim.Binding binding && binding.claim().getFootprint().isEmpty());
  }
}
