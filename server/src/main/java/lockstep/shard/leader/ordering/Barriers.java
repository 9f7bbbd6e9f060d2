package lockstep.shard.leader.ordering;

import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.ordering.Ticket;

/**
 * Runs the leader's own changes of a key, such as an expiry or a move. Each queues like a
 * transaction on that key, so one that has read the object still finds it, and nothing overtakes
 * it, so a busy key cannot postpone it forever.
 */
public final class Barriers {
  private final class Barrier extends Ticket {
    private final Runnable task;

    Barrier(Runnable task) {
      super(term.shard, term.takeAttemptId());
      this.task = task;
    }

    @Override
    protected boolean isRemote() {
      return false;
    }

    @Override
    protected void advance() {
      if (isQueued() && scheduler.requestRun(this)) {
        task.run();
        scheduler.detachTicket(this);
      }
    }
  }

  private final Term term;
  private final RankClock clock;
  private final KeyScheduler scheduler;

  public Barriers(Term term, RankClock clock, KeyScheduler scheduler) {
    this.term = term;
    this.clock = clock;
    this.scheduler = scheduler;
  }

  /** Runs {@code task} when {@code key} has no holder and no earlier barrier, which may be now. */
  public void runExclusively(ObjectName key, Runnable task) {
    if (scheduler.isAvailable(key, null)) {
      task.run();
      return;
    }
    Barrier barrier = new Barrier(task);
    scheduler.attachTicket(barrier, new Footprint(List.of(key), List.of(), List.of()));
    long rank = clock.createRank(scheduler.findLowestRank(barrier), 0, term.context.nanoTime());
    scheduler.enqueueTicket(barrier, rank, /* isBarrier= */ true);
    scheduler.scheduleTicket(barrier);
  }
}
