package lockstep.client.delivery;

import java.util.ArrayList;
import java.util.List;
import lockstep.client.session.ClientMemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The held leases of one channel, oldest first, and their charge to its budget. The links are
 * fields of the leases. Not thread-safe.
 */
final class LeaseList {
  private final ClientMemoryBudget.Share memory;
  private @Nullable DeliveryLease oldest;
  private @Nullable DeliveryLease newest;

  LeaseList(ClientMemoryBudget.Share memory) {
    this.memory = memory;
  }

  @Nullable DeliveryLease findOldest() {
    return oldest;
  }

  void add(DeliveryLease lease) {
    lease.list = this;
    lease.older = newest;
    if (newest == null) {
      oldest = lease;
    } else {
      newest.newer = lease;
    }
    newest = lease;
    memory.addUsage(lease.chargedBytes);
  }

  void remove(DeliveryLease lease) {
    if (lease.older == null) {
      oldest = lease.newer;
    } else {
      lease.older.newer = lease.newer;
    }
    if (lease.newer == null) {
      newest = lease.older;
    } else {
      lease.newer.older = lease.older;
    }
    lease.list = null;
    lease.older = null;
    lease.newer = null;
    memory.addUsage(-lease.chargedBytes);
  }

  List<DeliveryLease> listLeases() {
    List<DeliveryLease> leases = new ArrayList<>();
    for (DeliveryLease lease = oldest; lease != null; lease = lease.newer) {
      leases.add(lease);
    }
    return leases;
  }
}
