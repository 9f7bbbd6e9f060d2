package lockstep.shard.transaction;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The lock of another shard on one key, shared by that shard's released claims on the key. */
public final class KeyLock {
  /** The share of one claim, in a list that is in the order of release. */
  static final class Hold {
    final KeyLock lock;
    private final Claim claim;
    private @Nullable Hold previous;
    private @Nullable Hold next;

    private Hold(KeyLock lock, Claim claim) {
      this.lock = lock;
      this.claim = claim;
    }
  }

  final Object key;
  private final int coordinator;
  private @Nullable Hold first;
  private @Nullable Hold last;
  private int holderCount;

  KeyLock(Object key, int coordinator) {
    this.key = key;
    this.coordinator = coordinator;
  }

  public int getCoordinator() {
    return coordinator;
  }

  public int getHolderCount() {
    return holderCount;
  }

  public void forEachHolder(Consumer<Claim> action) {
    for (Hold hold = first; hold != null; hold = hold.next) {
      action.accept(hold.claim);
    }
  }

  /** Returns the timestamp of the holder that was released last. */
  public long getLastTimestamp() {
    return requireNonNull(last).claim.getTimestamp();
  }

  /** Returns whether a holder is among the first {@code releaseCount} releases of the shard. */
  public boolean isHeldSince(long releaseCount) {
    return requireNonNull(first).claim.releaseNumber <= releaseCount;
  }

  Hold addHolder(Claim claim) {
    Hold hold = new Hold(this, claim);
    hold.previous = last;
    if (last == null) {
      first = hold;
    } else {
      last.next = hold;
    }
    last = hold;
    holderCount++;
    return hold;
  }

  void removeHold(Hold hold) {
    if (hold.previous == null) {
      first = hold.next;
    } else {
      hold.previous.next = hold.next;
    }
    if (hold.next == null) {
      last = hold.previous;
    } else {
      hold.next.previous = hold.previous;
    }
    // A promoted node would otherwise keep its successors alive until an old collection.
    hold.previous = null;
    hold.next = null;
    holderCount--;
  }
}
