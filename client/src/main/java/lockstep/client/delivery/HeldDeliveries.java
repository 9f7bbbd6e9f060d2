package lockstep.client.delivery;

import java.lang.ref.Reference;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lockstep.client.core.ClientCore;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.function.DeliveredValues;
import lockstep.protocol.ObjectName;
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

  /** {@code valueKey} is that of {@link DeliveredValues}, or null for a shared object. */
  private record Entry(long byteCount, @Nullable Reference<?> valueKey) {}

  private final ClientMemoryBudget.Share memory;
  private final DeletionDetector deletionDetector;
  private final Consumer<DeliveryLease> endListener = this::removeLease;

  // Guarded by this object's monitor. The leases of a channel are in the order of arrival.
  private final Map<ObjectName, Map<DeliveryLease, Entry>> leasesByChannel = new HashMap<>();
  private final ArrayDeque<Reference<?>> handledValueKeys = new ArrayDeque<>();
  private int count;
  private int purgeCount = MIN_PURGE_COUNT;
  private long chargedBytes;
  private long nextRoundBytes = MIN_ROUND_BYTES;
  private boolean isTimerRunning;
  private boolean isClosed;

  public HeldDeliveries(ClientCore core) {

    memory = core.getBudget().deliveries;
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
   */
  public DeliveryLease createLease(
      DeliveryLease.Details details, @Nullable Object uniqueValue, long heapBytes) {
    DeliveryLease lease = new DeliveryLease(details, endListener);
    Reference<?> valueKey =
        uniqueValue == null ? null : DeliveredValues.addValue(uniqueValue, lease);
    addLease(lease, new Entry(ClientMemoryBudget.OVERHEAD_BYTES + heapBytes, valueKey))
        .forEach(DeliveryLease::revokeUnlessPinned);
    return lease;
  }

  /** Returns the revoked leases to drop now. */
  private synchronized List<DeliveryLease> addLease(DeliveryLease lease, Entry entry) {
    if (isClosed) {
      return List.of();
    }
    leasesByChannel
        .computeIfAbsent(lease.getId().channel(), name -> new LinkedHashMap<>(2))
        .put(lease, entry);
    boolean wasFull = memory.isFull();
    chargeBudget(lease, entry.byteCount());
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

  private synchronized void removeLease(DeliveryLease lease) {
    ObjectName channel = lease.getId().channel();
    Map<DeliveryLease, Entry> leases = leasesByChannel.get(channel);
    Entry entry = leases == null ? null : leases.remove(lease);
    if (leases == null || entry == null) {
      return;
    }
    count--;
    chargeBudget(lease, -entry.byteCount());
    if (leases.isEmpty()) {
      leasesByChannel.remove(channel);
    }
    // The object of a failed handler stays known, since work that it has left running may use it.
    if (lease.isHandled() && !lease.isRevoked() && entry.valueKey() != null) {
      handledValueKeys.add(entry.valueKey());
      if (handledValueKeys.size() > MAX_HANDLED_VALUE_COUNT) {
        DeliveredValues.removeValue(handledValueKeys.remove());
      }
    }
  }

  private void chargeBudget(DeliveryLease lease, long byteCount) {
    chargedBytes += byteCount;
    memory.forHolder(lease.getId().channel()).addUsage(byteCount);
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
    for (Map<DeliveryLease, Entry> entries : leasesByChannel.values()) {
      entries.forEach((lease, entry) -> chargeBudget(lease, -entry.byteCount()));
    }
    leasesByChannel.clear();
    count = 0;
    // A consumer still reports a handler that succeeds after the close.
    return leases.stream().filter(lease -> !lease.isHandled()).toList();
  }

  private Stream<DeliveryLease> streamLeases() {
    return leasesByChannel.values().stream().flatMap(leases -> leases.keySet().stream());
  }

  public synchronized List<DeliveryLease> listLeases(ObjectName channel) {
    return List.copyOf(leasesByChannel.getOrDefault(channel, Map.of()).keySet());
  }

  synchronized @Nullable DeliveryLease findOldestLease(ObjectName channel) {
    Map<DeliveryLease, Entry> leases = leasesByChannel.get(channel);
    return leases == null ? null : leases.keySet().iterator().next();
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
