package lockstep.client.delivery;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lockstep.client.core.TakerEpoch;
import lockstep.client.runtime.ClientRuntime;
import lockstep.function.DeliveredValues;
import lockstep.protocol.DeliveryId;
import org.jspecify.annotations.Nullable;

/**
 * The state of one delivery. It does not refer to the value, so a weak table can map the value to
 * it. Thread-safe, with no thread or clock of its own.
 *
 * <p>An ack, a nack or a transaction <em>pins</em> the lease until its outcome is known. A consumer
 * decides on a delivery only when no pin is left.
 */
public final class DeliveryLease {
  /**
   * What the client knows of a delivery when it arrives.
   *
   * @param failure why a consumer gave up on the value, encoded; null unless it is a dead letter
   * @param isHandled whether the delivery is for a consumer's handler
   */
  public record Details(
      DeliveryId id,
      long clusterId,
      TakerEpoch epoch,
      int deliveryCount,
      byte @Nullable [] failure,
      boolean isHandled) {}

  private final Details details;
  private volatile DeliveryState state;

  // Guarded by this object's monitor.
  private int pinCount;
  private @Nullable CompletableFuture<@Nullable Void> unpinned;
  private @Nullable Consumer<DeliveryLease> endListener;

  /** Set before this lease is published, and null once it has ended. */
  @Nullable ClientRuntime holder;

  // Guarded by the monitor of the HeldDeliveries that has created this lease.
  @Nullable LeaseList list;
  @Nullable DeliveryLease older;
  @Nullable DeliveryLease newer;
  long chargedBytes;

  /** Null for a shared object. */
  DeliveredValues.@Nullable Entry valueEntry;

  /**
   * {@code endListener} runs once, when the lease leaves {@link DeliveryState#HELD}. Without one,
   * the lease starts settled.
   */
  public DeliveryLease(Details details, @Nullable Consumer<DeliveryLease> endListener) {
    this.details = details;
    this.endListener = endListener;
    state = endListener == null ? DeliveryState.SETTLED : DeliveryState.HELD;
  }

  public DeliveryId getId() {
    return details.id();
  }

  public Details getDetails() {
    return details;
  }

  public boolean isHandled() {
    return details.isHandled();
  }

  public DeliveryState getState() {
    return state;
  }

  /**
   * Returns the client that took the value, or null unless the lease is held. The shard accepts a
   * check or a settlement only from the session of that client.
   */
  public synchronized @Nullable ClientRuntime findHolder() {
    return holder;
  }

  /** Returns whether the delivery ended, or will end, without its holder's ack, nack or success. */
  public boolean isRevoked() {
    return switch (state) {
      case HELD -> details.epoch().hasEnded();
      case REVOKED, RECLAIMED -> true;
      case SETTLED, COMPLETED -> false;
    };
  }

  /** Adds a pin, which {@link #unpin} must remove. Returns false unless the lease is held. */
  public synchronized boolean tryPin() {
    if (state == DeliveryState.HELD) {
      pinCount++;
    }
    return state == DeliveryState.HELD;
  }

  /** Removes a pin, after {@link #markSettled} or {@link #markRevoked} if either applies. */
  public synchronized void unpin() {
    if (pinCount == 0) {
      throw new IllegalStateException("the lease of " + getId() + " has no pin");
    }
    if (details.epoch().hasEnded()) {
      markRevoked();
    }
    if (--pinCount == 0 && unpinned != null) {
      unpinned.complete(null);
      unpinned = null;
    }
  }

  /** Records that the shard has applied an ack or a nack. Idempotent. */
  public synchronized void markSettled() {
    if (state != DeliveryState.SETTLED) {
      setState(DeliveryState.SETTLED);
    }
  }

  /** Records that the shard has refused the delivery, unless the lease has already ended. */
  public synchronized void markRevoked() {
    if (state == DeliveryState.HELD) {
      setState(DeliveryState.REVOKED);
    }
  }

  /** As {@link #markRevoked}, but leaves a pinned lease to its request, and then returns false. */
  public synchronized boolean revokeUnlessPinned() {
    if (pinCount == 0) {
      markRevoked();
    }
    return pinCount == 0;
  }

  /** Refuses further pins. The result completes, under this monitor, once no pin is left. */
  public synchronized CompletableFuture<?> reclaim() {
    if (state == DeliveryState.HELD) {
      setState(DeliveryState.RECLAIMED);
    }
    return observeUnpinning();
  }

  /**
   * Takes the delivery back from a handler that has ended.
   *
   * @return null if it did; otherwise a future, as of {@link #reclaim}, after which to call again
   */
  public synchronized @Nullable CompletableFuture<?> endAttempt(boolean hasSucceeded) {
    if (pinCount > 0) {
      return observeUnpinning();
    } else if (state == DeliveryState.HELD) {
      setState(
          hasSucceeded && !details.epoch().hasEnded()
              ? DeliveryState.COMPLETED
              : DeliveryState.RECLAIMED);
    }
    return null;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  /** Avoids the identity hash code, whose first use is a call into the JVM. */
  @Override
  public int hashCode() {
    return Long.hashCode(getId().valueId());
  }

  private CompletableFuture<?> observeUnpinning() {
    if (pinCount == 0) {
      return CompletableFuture.completedFuture(null);
    } else if (unpinned == null) {
      unpinned = new CompletableFuture<>();
    }
    return unpinned;
  }

  private void setState(DeliveryState next) {
    if (!state.canBecome(next)) {
      throw new IllegalStateException(
          "the lease of " + getId() + " cannot go from " + state + " to " + next);
    }
    state = next;
    Consumer<DeliveryLease> listener = endListener;
    // The application may keep the value, and so this lease, after it has closed the client.
    endListener = null;
    holder = null;
    if (listener != null) {
      listener.accept(this);
    }
  }
}
