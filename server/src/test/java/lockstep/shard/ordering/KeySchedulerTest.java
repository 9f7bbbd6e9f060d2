package lockstep.shard.ordering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.Footprint;
import lockstep.shard.transaction.AttemptIds;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeySchedulerTest {
  private static final ObjectName KEY = ObjectName.of("key");
  private static final Footprint FOOTPRINT = new Footprint(List.of(KEY), List.of(), List.of());
  private static final int HOLDER_SHARD = 1;
  private static final long HOLDER_RANK = 100;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Ticket> runOrder = new ArrayList<>();
  private int advanceCount;
  private final KeyScheduler scheduler = new KeyScheduler(tasks::addLast);
  private final Ticket holder = new RemoteTicket(HOLDER_SHARD, AttemptIds.createId(1, 1));

  @BeforeEach
  void grantKey() {
    scheduler.adoptHolder(holder, FOOTPRINT, HOLDER_RANK);
  }

  @Test
  void waitForAHigherRankViolatesAnInvariant() {
    Ticket ticket = attachTicket(2, 1);
    assertThatIllegalStateException()
        .isThrownBy(() -> scheduler.enqueueTicket(ticket, HOLDER_RANK - 1, false))
        .withMessageContaining("rank 99 would wait for a holder of rank 100");
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "1, 2"})
  void grantToAnotherCoordinatorOrTermViolatesAnInvariant(int shard, long term) {
    Ticket ticket = attachTicket(shard, term);
    scheduler.enqueueTicket(ticket, HOLDER_RANK + 1, false);
    assertThatIllegalStateException()
        .isThrownBy(() -> scheduler.holdKeys(ticket))
        .withMessageContaining("cannot share");
  }

  @Test
  void attemptsOfOneTermShareAKeyAtAnyRank() {
    Ticket ticket = attachTicket(HOLDER_SHARD, 1);
    scheduler.enqueueTicket(ticket, HOLDER_RANK - 1, false);
    scheduler.holdKeys(ticket);
    scheduler.detachTicket(holder);
    assertThat(scheduler.findHolder(KEY)).isSameAs(ticket);
  }

  @Test
  void secondTicketFindsTheOnlyWaiterOfAKeyAtItsRank() {
    scheduler.detachTicket(holder);
    Ticket first = attachTicket(2, 1);
    scheduler.enqueueTicket(first, 200, false);
    assertThat(scheduler.findHolder(KEY)).isNull();

    Ticket second = attachTicket(3, 1);
    scheduler.enqueueTicket(second, 300, false);
    assertThat(scheduler.canHold(first)).isTrue();
    assertThat(scheduler.canHold(second)).isFalse();
    scheduler.detachTicket(first);
    assertThat(scheduler.canHold(second)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyWaiterOfAKeyDelaysANewTransactionIfItIsABarrier(boolean isBarrier) {
    scheduler.detachTicket(holder);
    Ticket ticket = attachTicket(2, 1);
    scheduler.enqueueTicket(ticket, 200, isBarrier);
    assertThat(scheduler.isAvailable(KEY, ticket)).isTrue();
    assertThat(scheduler.isAvailable(KEY, null)).isEqualTo(!isBarrier);
    scheduler.detachTicket(ticket);
    assertThat(scheduler.isAvailable(KEY, null)).isTrue();
  }

  @Test
  void secondTicketJoinsTheBatchOfTheFirstUntilThatEnds() {
    scheduler.detachTicket(holder);
    Ticket first = attachTicket(2, 1);
    scheduler.enqueueTicket(first, scheduler.joinBatch(first, 0, bound -> 200), false);
    assertThat(scheduler.joinBatch(attachTicket(2, 1), 0, bound -> 300)).isEqualTo(200);
    scheduler.detachTicket(first);
    assertThat(scheduler.joinBatch(attachTicket(2, 1), 0, bound -> 400)).isEqualTo(400);
  }

  @Test
  void listenerFindsNoHolderOnceTheOnlyOneHasLeft() {
    List<Boolean> isHeld = new ArrayList<>();
    scheduler.setListener(key -> isHeld.add(scheduler.findHolder(key) != null));
    scheduler.detachTicket(holder);
    assertThat(isHeld).containsExactly(false);
  }

  @Test
  void endOfABarrierAdvancesNotAllThatWaitBehindIt() {
    int count = 1000;
    List<Ticket> otherHolders = new ArrayList<>();
    List<Ticket> barriers = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      ObjectName other = ObjectName.of("other/" + index);
      otherHolders.add(new RemoteTicket(HOLDER_SHARD, AttemptIds.createId(1, 2 + index)));
      scheduler.adoptHolder(
          otherHolders.get(index),
          new Footprint(List.of(other), List.of(), List.of()),
          HOLDER_RANK);
      barriers.add(addBarrier(200 + index, KEY, other));
    }
    scheduler.detachTicket(holder);
    for (Ticket otherHolder : otherHolders) {
      scheduler.detachTicket(otherHolder);
      runTasks();
    }
    assertThat(runOrder).isEqualTo(barriers);
    assertThat(advanceCount).isLessThanOrEqualTo(3 * count);
  }

  @Test
  void barriersThatWereReadyGoAheadOfALowerRankOfAnotherShard() {
    Ticket remote =
        new RemoteTicket(2, AttemptIds.createId(1, 1)) {
          @Override
          protected void advance() {
            if (!isHolding() && scheduler.canHold(this)) {
              scheduler.holdKeys(this);
              runOrder.add(this);
            }
          }
        };
    scheduler.attachTicket(remote, FOOTPRINT);
    scheduler.enqueueTicket(remote, 150, false);
    List<Ticket> expected =
        List.of(addBarrier(200, KEY), addBarrier(201, KEY), addBarrier(202, KEY), remote);
    scheduler.detachTicket(holder);
    runTasks();
    assertThat(runOrder).isEqualTo(expected);
  }

  /** Queues an attempt of this shard, which ends as soon as it may run. */
  private Ticket addBarrier(long rank, ObjectName... keys) {
    Ticket ticket =
        new Ticket(0, AttemptIds.createId(1, rank)) {
          @Override
          protected boolean isRemote() {
            return false;
          }

          @Override
          protected void advance() {
            advanceCount++;
            if (isQueued() && scheduler.requestRun(this)) {
              runOrder.add(this);
              scheduler.detachTicket(this);
            }
          }
        };
    scheduler.attachTicket(ticket, new Footprint(List.of(keys), List.of(), List.of()));
    scheduler.enqueueTicket(ticket, rank, true);
    ticket.advance();
    return ticket;
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }

  private Ticket attachTicket(int shard, long term) {
    Ticket ticket = new RemoteTicket(shard, AttemptIds.createId(term, 2));
    scheduler.attachTicket(ticket, FOOTPRINT);
    return ticket;
  }

  private static class RemoteTicket extends Ticket {
    RemoteTicket(int coordinator, long attemptId) {
      super(coordinator, attemptId);
    }

    @Override
    protected boolean isRemote() {
      return true;
    }

    @Override
    protected void advance() {}
  }
}
