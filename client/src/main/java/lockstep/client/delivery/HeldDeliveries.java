package lockstep.client.delivery;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import lockstep.client.core.ClientCore;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.function.DeliveredValues;
import lockstep.protocol.ObjectName;
import lockstep.value.PlainEncoding;
import org.jspecify.annotations.Nullable;

/**
 * The held leases of one client, and their charge to its memory budget. Revoked ones are dropped
 * whenever the count has doubled or the budget has filled. Thread-safe. A lease calls this under
 * its own monitor, so this changes no lease under its monitor.
 */
public final class HeldDeliveries {
  private static final int MIN_PURGE_COUNT = 65_536;

  /** Each weak reference lengthens a garbage collection, so a consumer keeps only this many. */
  private static final int MAX_HANDLED_VALUE_COUNT = 1024;

  /** The memory of the deliveries at which {@link DeletionDetector} first checks them. */
  private static final long MIN_ROUND_BYTES = 1 << 20;

  private final ClientRuntime runtime;
  private final ClientMemoryBudget.Share memory;
  private final DeletionDetector deletionDetector;
  private final Consumer<DeliveryLease> endListener = this::handleLeaseEnd;
  private final Function<ObjectName, LeaseList> listFactory;

  // Guarded by this object's monitor. Each list has a lease.
  private final Map<ObjectName, LeaseList> leasesByChannel = new HashMap<>();
  private final ArrayDeque<DeliveredValues.Entry> handledValues = new ArrayDeque<>();
  private int count;
  private int purgeCount = MIN_PURGE_COUNT;
  private long chargedBytes;
  private long nextRoundBytes = MIN_ROUND_BYTES;
  private boolean isTimerRunning;
  private boolean isClosed;

  public HeldDeliveries(ClientRuntime runtime) {
    this.runtime = runtime;
    ClientCore core = runtime.getCore();
    memory = core.getBudget().deliveries;
    listFactory = channel -> new LeaseList(memory.forHolder(channel));
    deletionDetector = new DeletionDetector(core, this);
  }

  /**
   * Returns the lease that the very object {@code value} was taken with, by any client, or null.
   */
  public static @Nullable DeliveryLease findLease(Object value) {
    return (DeliveryLease) DeliveredValues.findLease(value);
  }

  /**
   * Returns a new held lease.
   *
   * @param uniqueValue the decoded value, or null if other deliveries can have the same object
   * @param heapBytes the estimated memory of the decoded value
   * @param encoding what a transaction may copy in place of the value, while the lease is held
   */
  public DeliveryLease createLease(
      DeliveryLease.Details details,
      @Nullable Object uniqueValue,
      long heapBytes,
      @Nullable PlainEncoding encoding) {
    DeliveryLease lease = new DeliveryLease(details, endListener);
    lease.holder = runtime;
    lease.chargedBytes = ClientMemoryBudget.OVERHEAD_BYTES + heapBytes;
    lease.valueEntry =
        uniqueValue == null ? null : DeliveredValues.addValue(uniqueValue, lease, encoding);
    addLease(lease).forEach(DeliveryLease::revokeUnlessPinned);
    return lease;
  }

  /** Returns the revoked leases to drop now. */
  private synchronized List<DeliveryLease> addLease(DeliveryLease lease) {
    if (isClosed) {
      return List.of();
    }
    boolean wasFull = memory.isFull();
    leasesByChannel.computeIfAbsent(lease.getId().channel(), listFactory).add(lease);
    chargedBytes += lease.chargedBytes;
    // A consumer ends its leases by itself.
    if (!lease.isHandled() && chargedBytes >= nextRoundBytes) {
      nextRoundBytes = Long.MAX_VALUE;
      deletionDetector.requestRound();
    }
    if (!lease.isHandled() && !isTimerRunning) {
      isTimerRunning = true;
      deletionDetector.startTimer();
    }
    if (++count < purgeCount && (wasFull || !memory.isFull())) {
      return List.of();
    }
    List<DeliveryLease> revokedLeases = streamLeases().filter(DeliveryLease::isRevoked).toList();
    purgeCount = Math.max(MIN_PURGE_COUNT, 2 * (count - revokedLeases.size()));
    return revokedLeases;
  }

  private void handleLeaseEnd(DeliveryLease lease) {
    if (lease.valueEntry != null) {
      lease.valueEntry.dropEncoding();
    }
    DeliveredValues.Entry expired = removeLease(lease);
    if (expired != null) {
      DeliveredValues.removeValue(expired);
    }
  }

  /** Returns the handled value that now counts as a copy, if there is one. */
  private synchronized DeliveredValues.@Nullable Entry removeLease(DeliveryLease lease) {
    LeaseList list = lease.list;
    if (list == null) {
      return null;
    }
    list.remove(lease);
    count--;
    chargedBytes -= lease.chargedBytes;
    if (list.findOldest() == null) {
      leasesByChannel.remove(lease.getId().channel());
    }
    // The object of a failed handler stays known, since work that it has left running may use it.
    if (lease.isHandled() && !lease.isRevoked() && lease.valueEntry != null) {
      handledValues.add(lease.valueEntry);
    }
    return handledValues.size() > MAX_HANDLED_VALUE_COUNT ? handledValues.remove() : null;
  }

  /**
   * Releases the budget, which outlives the client, and revokes the leases that no request pins.
   */
  public void close() {
    markClosed().forEach(DeliveryLease::revokeUnlessPinned);
  }

  private synchronized List<DeliveryLease> markClosed() {
    List<DeliveryLease> leases = streamLeases().toList();
    isClosed = true;
    for (LeaseList list : leasesByChannel.values()) {
      list.listLeases().forEach(list::remove);
    }
    leasesByChannel.clear();
    count = 0;
    chargedBytes = 0;
    // A consumer still reports a handler that succeeds after the close.
    return leases.stream().filter(lease -> !lease.isHandled()).toList();
  }

  private Stream<DeliveryLease> streamLeases() {
    return leasesByChannel.values().stream().flatMap(list -> list.listLeases().stream());
  }

  public synchronized List<DeliveryLease> listLeases(ObjectName channel) {
    LeaseList list = leasesByChannel.get(channel);
    return list == null ? List.of() : list.listLeases();
  }

  synchronized @Nullable DeliveryLease findOldestLease(ObjectName channel) {
    LeaseList list = leasesByChannel.get(channel);
    return list == null ? null : list.findOldest();
  }

  synchronized List<ObjectName> listChannels() {
    return List.copyOf(leasesByChannel.keySet());
  }

  synchronized boolean shouldContinueTimer() {
    isTimerRunning = count > 0;
    return isTimerRunning;
  }

  synchronized void recordRoundEnd() {
    nextRoundBytes = Math.max(MIN_ROUND_BYTES, 2 * chargedBytes);
  }
}
