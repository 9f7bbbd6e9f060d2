package lockstep.shard.object;

import java.util.Set;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * A copy-on-write copy of an {@link ObjectTable}, for the thread of that table. A write to either
 * leaves the other unchanged.
 */
public final class ObjectView {
  /** A reference, a hash, and the generation in {@link RecordSharing}. */
  static final int BYTES_PER_SLOT = 12;

  private final RecordTable source;
  private final RecordSharing.Usage usage;
  private final RecordTable records;

  ObjectView(RecordTable source) {
    this.source = source;
    usage = source.addView();
    records = source.createCopy();
  }

  /** Returns the memory that the source would not need without this view. */
  public long estimateHeapBytes() {
    return (long) BYTES_PER_SLOT * records.getCapacity() + usage.retainedBytes;
  }

  public @Nullable StoredObject findObject(ObjectName name) {
    byte[] record = records.getRecord(records.findSlot(name));
    return record == null ? null : ObjectRecords.decodeObject(record);
  }

  public ScanPage readPage(ClientMessage.Scan scan) {
    return RecordScanner.readPage(records, scan, ScanCursor.END, Set.of());
  }

  /** Replaces the object of {@code name}. Null removes it. */
  public void setObject(ObjectName name, @Nullable StoredObject object) {
    int slot = records.findSlot(name);
    if (records.getRecord(slot) != null) {
      records.removeRecord(slot);
    }
    if (object != null) {
      byte[] record = ObjectRecords.createRecord(name, object, records.pool);
      usage.addRecord(record);
      records.insertRecord(record);
    }
  }

  /** Lets the source overwrite the records again. The view must not be used afterwards. */
  public void close() {
    source.removeView(usage);
  }
}
