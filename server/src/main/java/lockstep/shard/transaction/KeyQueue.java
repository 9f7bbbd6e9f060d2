package lockstep.shard.transaction;

import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The claims on one key, by timestamp. It keeps {@link Claim#blockedCount} up to date. */
final class KeyQueue {
  /** An {@link ObjectName} or a {@link DeliveryId}. */
  final Object key;

  final TreeSet<Claim> waitingClaims = new TreeSet<>(Claim.ORDER);
  @Nullable Claim head;

  KeyQueue(Object key) {
    this.key = key;
  }

  int getSize() {
    return head == null ? 0 : 1 + waitingClaims.size();
  }

  void addClaim(Claim claim) {
    if (head == null) {
      head = claim;
      return;
    }
    Claim later = claim;
    if (Claim.ORDER.compare(claim, head) < 0) {
      if (head.isReleased) {
        throw new IllegalStateException(
            "attempt " + claim.getAttemptId() + " overtakes a released claim on " + key);
      }
      later = head;
      head = claim;
    }
    later.blockedCount++;
    waitingClaims.add(later);
  }

  void removeClaim(Claim claim) {
    if (claim.equals(head)) {
      head = waitingClaims.pollFirst();
      if (head != null) {
        head.blockedCount--;
      }
    } else {
      waitingClaims.remove(claim);
      claim.blockedCount--;
    }
  }
}
