package lockstep.shard.leader.transaction.coordinator;

import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.invariant.Invariants;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.leader.link.LinkTransport;
import org.jspecify.annotations.Nullable;

/**
 * The state of the remote keys that this shard's attempts use. Attempts share the grant of a key,
 * so a participant can report a value that a write on its way there has replaced.
 */
public final class RemoteObjects {
  private static final int MAX_REMEMBERED_SIZES = 256;

  static final class Entry {
    final int owner;
    final ObjectName name;
    @Nullable StoredObject object;

    /** The number of commands of the link that {@link #object} reflects. */
    private long commandCount;

    /** Attempts with this key, and writes to it that the participant has not acknowledged. */
    private int referenceCount;

    /** Attempts to which the key is granted. While there is one, {@link #object} is current. */
    int grantCount;

    /** The memory that is counted for {@link #object}. */
    int reservedBytes;

    /** Whether a copy of the large object is on its way. */
    boolean isRequested;

    private Entry(int owner, ObjectName name) {
      this.owner = owner;
      this.name = name;
    }

    /** Returns whether the value is known at a report as of {@code receivedCount} commands. */
    boolean isKnown(long receivedCount) {
      return grantCount > 0 || commandCount > receivedCount;
    }

    void recordReport(@Nullable StoredObject reported, long receivedCount) {
      isRequested = false;
      if (receivedCount >= commandCount) {
        object = reported;
        commandCount = receivedCount;
      }
    }
  }

  private record Write(Entry entry, long commandCount) {}

  /** The counts of two links are not comparable, so a key that moves has an entry per owner. */
  private record OwnedKey(int owner, ObjectName name) {}

  private final Map<OwnedKey, Entry> entries = new HashMap<>();
  private final List<Write> unacknowledgedWrites = new ArrayList<>();

  private final LinkTransport transport;
  private final MemoryAccount account;

  /** The reservations of recent large entries, which save the next attempt a round trip. */
  private final Object2IntLinkedOpenHashMap<ObjectName> recentSizes =
      new Object2IntLinkedOpenHashMap<>();

  public RemoteObjects(LinkTransport transport, MemoryAccount account) {
    this.transport = transport;
    this.account = account;
  }

  Entry acquireEntry(int owner, ObjectName name) {
    Entry entry =
        entries.computeIfAbsent(new OwnedKey(owner, name), key -> new Entry(key.owner, key.name));
    if (entry.referenceCount++ == 0 && !recentSizes.isEmpty() && !account.getPool().isExhausted()) {
      reserveBytes(entry, recentSizes.removeInt(name));
    }
    return entry;
  }

  /** Counts at least {@code objectBytes} for {@code entry}, with room for the object to grow. */
  void reserveBytes(Entry entry, int objectBytes) {
    if (objectBytes > entry.reservedBytes) {
      int reservedBytes = objectBytes + objectBytes / 8;
      account.addBytes(reservedBytes - entry.reservedBytes);
      entry.reservedBytes = reservedBytes;
    }
  }

  void releaseEntry(Entry entry) {
    entry.referenceCount--;
    Invariants.checkOrder(
        "a remote key's grantCount", entry.grantCount, "referenceCount", entry.referenceCount);
    if (entry.referenceCount == 0) {
      entries.remove(new OwnedKey(entry.owner, entry.name));
      if (entry.reservedBytes > 0) {
        account.addBytes(-entry.reservedBytes);
        rememberSize(entry);
      }
    }
  }

  private void rememberSize(Entry entry) {
    if (entry.object != null && entry.object.countBytes() >= MemoryAccount.GRANULE_BYTES) {
      recentSizes.putAndMoveToLast(entry.name, entry.object.countBytes());
    }
    if (recentSizes.size() > MAX_REMEMBERED_SIZES) {
      recentSizes.removeFirstInt();
    }
  }

  /** Records a write of the attempt that has just executed. */
  void recordWrite(Entry entry, @Nullable StoredObject object) {

    entry.object = object;
    entry.commandCount = transport.getSentCount(entry.owner);
    entry.referenceCount++;
    unacknowledgedWrites.add(new Write(entry, entry.commandCount));
  }

  /** Forgets the writes that their owners have acknowledged. */
  public void forgetAcknowledgedWrites() {
    int keptCount = 0;
    for (int index = 0; index < unacknowledgedWrites.size(); index++) {
      Write write = unacknowledgedWrites.get(index);
      if (write.commandCount() <= transport.getAcknowledgedCount(write.entry().owner)) {
        releaseEntry(write.entry());
      } else {
        unacknowledgedWrites.set(keptCount++, write);
      }
    }
    unacknowledgedWrites.subList(keptCount, unacknowledgedWrites.size()).clear();
  }
}
