package lockstep.shard.ordering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.Footprint;
import lockstep.shard.transaction.AttemptIds;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySchedulerTest {
  private static final ObjectName KEY = ObjectName.of("key");
  private static final Footprint FOOTPRINT = new Footprint(List.of(KEY), List.of(), List.of());
  private static final int HOLDER_SHARD = 1;
  private static final long HOLDER_RANK = 100;

  private final KeyScheduler scheduler = new KeyScheduler(Runnable::run);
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

  private Ticket attachTicket(int shard, long term) {
    Ticket ticket = new RemoteTicket(shard, AttemptIds.createId(term, 2));
    scheduler.attachTicket(ticket, FOOTPRINT);
    return ticket;
  }

  private static final class RemoteTicket extends Ticket {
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
