package lockstep.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.client.delivery.DeliveryLease;
import lockstep.client.delivery.DeliveryState;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import org.junit.jupiter.api.Test;

/** It is in this package to create and end a {@link TakerEpoch}. */
class DeliveryLeaseTest {
  private final TakerEpoch epoch = new TakerEpoch(1);
  private final List<DeliveryState> reportedStates = new ArrayList<>();
  private final DeliveryLease lease =
      new DeliveryLease(
          new DeliveryLease.Details(
              new DeliveryId(ObjectName.of("tasks"), 1, 1),
              1,
              epoch,
              1,
              null,
              /* isHandled= */ true),
          ended -> reportedStates.add(ended.getState()));

  @Test
  void attemptEndsOnlyAfterTheLastPin() {
    assertThat(List.of(lease.tryPin(), lease.tryPin())).containsOnly(true);
    CompletableFuture<?> unpinned = lease.endAttempt(/* hasSucceeded= */ true);

    lease.unpin();
    assertThat(unpinned).isNotDone();
    lease.unpin();

    assertThat(unpinned).isDone();
    assertThat(lease.endAttempt(/* hasSucceeded= */ true)).isNull();
    assertThat(reportedStates).containsExactly(DeliveryState.COMPLETED);
    assertThatIllegalStateException()
        .isThrownBy(lease::markSettled)
        .withMessageContaining("from COMPLETED to SETTLED");
  }

  @Test
  void acknowledgementInFlightDecidesAfterATimeout() {
    assertThat(lease.tryPin()).isTrue();
    CompletableFuture<?> unpinned = lease.reclaim();
    assertThat(lease.tryPin()).isFalse();

    lease.markSettled();
    lease.unpin();

    assertThat(unpinned).isDone();
    assertThat(lease.getState()).isEqualTo(DeliveryState.SETTLED);
    assertThat(reportedStates).containsExactly(DeliveryState.RECLAIMED);
  }

  @Test
  void refusalOfARepeatedAcknowledgementRevokesNothing() {
    lease.markSettled();
    lease.markRevoked();

    assertThat(lease.isRevoked()).isFalse();
    assertThat(reportedStates).containsExactly(DeliveryState.SETTLED);
  }

  @Test
  void pinnedLeaseOfAnEndedEpochIsRevokedWithItsPin() {
    assertThat(lease.tryPin()).isTrue();
    epoch.end();

    assertThat(lease.revokeUnlessPinned()).isFalse();
    lease.unpin();

    assertThat(reportedStates).containsExactly(DeliveryState.REVOKED);
    assertThatIllegalStateException().isThrownBy(lease::unpin);
  }
}
