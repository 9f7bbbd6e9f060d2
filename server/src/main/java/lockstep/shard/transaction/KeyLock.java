package lockstep.shard.transaction;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collection;

/** The lock of another shard on one key, shared by that shard's released claims on the key. */
public final class KeyLock {
  private final int coordinator;

  /** In the order of release. Never empty. */
  final ObjectLinkedOpenHashSet<Claim> holders = new ObjectLinkedOpenHashSet<>(1);

  KeyLock(int coordinator) {
    this.coordinator = coordinator;
  }

  public int getCoordinator() {
    return coordinator;
  }

  public Collection<Claim> getHolders() {
    return holders;
  }

  /** Returns the timestamp of the holder that was released last. */
  public long getLastTimestamp() {
    return holders.last().getTimestamp();
  }

  /** Returns whether a holder is among the first {@code releaseCount} releases of the shard. */
  public boolean isHeldSince(long releaseCount) {
    return holders.first().releaseNumber <= releaseCount;
  }
}
