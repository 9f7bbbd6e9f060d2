package lockstep.shard.leader.transaction.coordinator;

import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import lockstep.invariant.Invariants;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.collection.EntryTable;
import lockstep.shard.leader.link.LinkTransport;
import org.jspecify.annotations.Nullable;

/**
 * The state of the remote keys that this shard's attempts use. Attempts share the grant of a key,
 * so a participant can report a value that a write on its way there has replaced.
 */
public final class RemoteObjects {
  private static final int MAX_REMEMBERED_SIZES = 256;

  static final class Entry extends EntryTable.Entry {
    final int owner;
    final ObjectName name;
    @Nullable StoredObject object;

    /** The number of commands of the link that {@link #object} reflects. */
    private long commandCount;

    /** Attempts with this key, plus 1 while the entry is in {@link #writtenEntries}. */
    private int referenceCount;

    /** The acknowledgement that the entry waits for in {@link #writtenEntries}, or 0. */
    private long awaitedCount;

    /** Attempts to which the key is granted. While there is one, {@link #object} is current. */
    int grantCount;

    /** The memory that is counted for {@link #object}. */
    int reservedBytes;

    /** Whether a copy of the large object is on its way. */
    boolean isRequested;

    private Entry(int owner, ObjectName name) {
      super(name, owner);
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

  /** The counts of two links are not comparable, so a key that moves has an entry per owner. */
  private final EntryTable<Entry> entries = new EntryTable<>();

  /** By owner, those with writes that it has not acknowledged, about in the order of the writes. */
  private final List<ArrayDeque<Entry>> writtenEntries;

  /** By owner, the {@link Entry#awaitedCount} of its first written entry, or 0 without one. */
  private final long[] firstAwaitedCounts;

  private final LinkTransport transport;
  private final MemoryAccount account;

  /** The reservations of recent large entries, which save the next attempt a round trip. */
  private final Object2IntLinkedOpenHashMap<ObjectName> recentSizes =
      new Object2IntLinkedOpenHashMap<>();

  public RemoteObjects(int shardCount, LinkTransport transport, MemoryAccount account) {
    writtenEntries = Stream.generate(() -> new ArrayDeque<Entry>(0)).limit(shardCount).toList();
    firstAwaitedCounts = new long[shardCount];
    this.transport = transport;
    this.account = account;
  }

  Entry acquireEntry(int owner, ObjectName name) {
    Entry created = new Entry(owner, name);
    Entry present = entries.addIfAbsent(created);
    Entry entry = present == null ? created : present;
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
      entries.removeEntry(entry);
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
    if (entry.awaitedCount == 0) {
      entry.referenceCount++;
      awaitAcknowledgement(entry);
    }
  }

  private void awaitAcknowledgement(Entry entry) {
    entry.awaitedCount = entry.commandCount;
    writtenEntries.get(entry.owner).addLast(entry);
    if (firstAwaitedCounts[entry.owner] == 0) {
      firstAwaitedCounts[entry.owner] = entry.awaitedCount;
    }
  }

  /** Forgets the writes that {@code shard} has acknowledged. */
  public void forgetAcknowledgedWrites(int shard) {
    long acknowledgedCount = transport.getAcknowledgedCount(shard);
    while (firstAwaitedCounts[shard] != 0 && firstAwaitedCounts[shard] <= acknowledgedCount) {
      ArrayDeque<Entry> written = writtenEntries.get(shard);
      Entry entry = written.removeFirst();
      firstAwaitedCounts[shard] = written.isEmpty() ? 0 : written.getFirst().awaitedCount;
      if (entry.commandCount > acknowledgedCount) {
        awaitAcknowledgement(entry);
      } else {
        entry.awaitedCount = 0;
        releaseEntry(entry);
      }
    }
  }
}
