package lockstep.shard.leader;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Coordinator;

/** Reveals the result of a transaction once its puts on other shards have committed. */
final class WithheldResults {
  private record Waiter(long attemptId, LinkPosition position) {}

  private final LeaderLog log;
  private final LinkTransport transport;
  private final Int2ObjectMap<ArrayDeque<Waiter>> waitersByShard =
      new Int2ObjectLinkedOpenHashMap<>();

  WithheldResults(LeaderLog log, LinkTransport transport) {
    this.log = log;
    this.transport = transport;
  }

  void start() {
    log.state
        .coordinator
        .getWithheldResults()
        .forEach(withheld -> trackAttempt(withheld.attemptId()));
    for (int shard : waitersByShard.keySet().toIntArray()) {
      revealResults(shard);
    }
  }

  /** Starts waiting for the puts of an executed attempt, if it has any. */
  void trackAttempt(long attemptId) {
    Coordinator.WithheldResult withheld = log.state.coordinator.findWithheldResult(attemptId);
    if (withheld != null) {
      for (LinkPosition position : withheld.putPositions()) {
        waitersByShard
            .computeIfAbsent(position.shard(), (int unused) -> new ArrayDeque<>())
            .addLast(new Waiter(attemptId, position));
      }
    }
  }

  /** Reacts to an acknowledgement from {@code shard}. */
  void revealResults(int shard) {
    ArrayDeque<Waiter> waiters = waitersByShard.get(shard);
    while (waiters != null
        && !waiters.isEmpty()
        && transport.isAcknowledged(waiters.getFirst().position())) {
      Coordinator.WithheldResult withheld =
          log.state.coordinator.findWithheldResult(waiters.removeFirst().attemptId());
      if (withheld != null
          && withheld.putPositions().stream().allMatch(transport::isAcknowledged)) {
        log.appendCommand(new Command.Reveal(withheld.attemptId()));
      }
    }
  }
}
