package lockstep.shard;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import lockstep.shard.transaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Holds the reads, watches and acknowledgements of a key that is released to another shard, which
 * may already have committed a write to it.
 *
 * <p>A waiter runs in the input that ends the release. The next claim may be released by then, but
 * its values have not left this shard, so it cannot have committed.
 */
final class ReleaseWaiters {

  private static final class Waiter implements RunningRequest, Runnable {
    final Set<Waiter> queue;
    final Runnable task;

    Waiter(Set<Waiter> queue, Runnable task) {
      this.queue = queue;
      this.task = task;
    }

    @Override
    public void run() {
      if (queue.remove(this)) {
        task.run();
      }
    }

    @Override
    public int getBytes() {
      return 0;
    }

    @Override
    public void stop() {
      queue.remove(this);
    }
  }

  private final LeaderLog log;
  private final Map<Claim, Set<Waiter>> waitersByClaim = new HashMap<>();

  ReleaseWaiters(LeaderLog log) {
    this.log = log;
  }

  /** Returns the released claim on an {@link ObjectName} or a {@link DeliveryId}, if any. */
  @Nullable Claim findReleasedClaim(Object key) {
    Claim head = log.state.claims.findHead(key);
    return head != null && head.isReleased() ? head : null;
  }

  /** Runs {@code task} when the release of {@code claim} ends, unless the result is stopped. */
  RunningRequest addWaiter(Claim claim, Runnable task) {
    Waiter waiter =
        new Waiter(waitersByClaim.computeIfAbsent(claim, unused -> new LinkedHashSet<>()), task);
    waiter.queue.add(waiter);
    return waiter;
  }

  void resumeWaiters(Claim claim) {
    Set<Waiter> waiters = waitersByClaim.isEmpty() ? null : waitersByClaim.remove(claim);
    if (waiters != null) {
      waiters.forEach(log::scheduleUrgently);
    }
  }
}
