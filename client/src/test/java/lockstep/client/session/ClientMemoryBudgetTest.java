package lockstep.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import lockstep.protocol.ObjectName;
import org.junit.jupiter.api.Test;

class ClientMemoryBudgetTest {
  private static final long SHARE_BYTES = 1 << 20;
  private static final int ITEM_BYTES = 1 << 10;

  private final ClientMemoryBudget.Share share = new ClientMemoryBudget(12 * SHARE_BYTES).puts;

  /** Returns the bytes that holder {@code index} gets. */
  private long fillShare(int index) {
    ClientMemoryBudget.Share view = share.forHolder(ObjectName.of("channel/" + index));
    long initialBytes = share.getUsedBytes();
    while (view.findRefusal() == null) {
      view.addUsage(ITEM_BYTES);
    }
    return share.getUsedBytes() - initialBytes;
  }

  @Test
  void eachOfManyHoldersGetsRoomAfterOneHasFilledTheShare() {
    assertThat(fillShare(0)).isEqualTo(SHARE_BYTES);
    for (int index = 1; index < 40; index++) {
      assertThat(fillShare(index)).as("holder %d", index).isPositive();
    }
    assertThat(fillShare(0)).isZero();
  }

  /** Its callers wait and so may use twice the share, or its values grow when they are decoded. */
  @Test
  void holderThatExceedsTheShareLeavesTheReserveToOthers() {
    ClientMemoryBudget.Share largeHolder = share.forHolder(ObjectName.of("large"));
    largeHolder.addUsage(5 * SHARE_BYTES);

    assertThat(largeHolder.findRefusal()).isNotNull();
    assertThat(largeHolder.findRefusalOfWaitingCaller()).isNotNull();
    assertThat(fillShare(0)).isPositive();
    largeHolder.addUsage(-4 * SHARE_BYTES);
    for (int index = 1; index < 10_000; index++) {
      fillShare(index);
    }
    assertThat(share.getUsedBytes()).isLessThanOrEqualTo(SHARE_BYTES * 3 / 2);
  }

  @Test
  void anyNumberOfHoldersStaysWithinTheReserve() {
    for (int index = 0; index < 10_000; index++) {
      fillShare(index);
    }
    assertThat(share.getUsedBytes()).isLessThanOrEqualTo(SHARE_BYTES * 3 / 2);
  }
}
