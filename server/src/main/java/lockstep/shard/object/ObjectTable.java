package lockstep.shard.object;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.shard.expiry.ExpiryTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** The atoms and refs of a shard. */
public final class ObjectTable {
  /** Gets every write of some objects, after it is applied. It is part of the replicated state. */
  public interface WriteObserver {
    boolean isObserved(ObjectName name);

    void onWrite(ObjectWrite write);
  }

  public final ExpiryTable expiries = new ExpiryTable();

  final RecordTable records = new RecordTable();
  private final Codec<byte[]> recordCodec = ObjectRecords.createCodec(records.pool);
  private final BundleStore bundles;
  private final WatchTable watches;
  private @Nullable WriteObserver observer;
  private @Nullable SizeCounter sizeCounter;

  public ObjectTable(BundleStore bundles, WatchTable watches) {
    this.bundles = bundles;
    this.watches = watches;
  }

  public void setWriteObserver(WriteObserver observer) {
    this.observer = observer;
  }

  /**
   * Starts a new count of the objects' sizes for {@code sizeObserver}, which replaces the last one.
   */
  public SizeCounter startCounting(SizeCounter.Observer sizeObserver) {
    sizeCounter = new SizeCounter(records, bundles, sizeObserver);
    return sizeCounter;
  }

  public void stopCounting() {
    sizeCounter = null;
  }

  private long estimateHeapBytes() {
    return records.getByteCount() + (long) SizeCounter.OBJECT_OVERHEAD_BYTES * records.getSize();
  }

  public int getObjectCount() {
    return records.getSize();
  }

  public long getByteCount() {
    return records.getByteCount();
  }

  public @Nullable StoredObject findObject(ObjectName name) {
    byte[] record = records.getRecord(records.findSlot(name));
    return record == null ? null : ObjectRecords.decodeObject(record);
  }

  public @Nullable ObjectSummary findSummary(ObjectName name) {
    byte[] record = records.getRecord(records.findSlot(name));
    return record == null ? null : ObjectRecords.createSummary(record);
  }

  /** Returns a copy of the value of {@code name}, or null if it is absent. */
  public byte @Nullable [] findValue(ObjectName name) {
    byte[] record = records.getRecord(records.findSlot(name));
    return record == null ? null : ObjectRecords.copyValue(record);
  }

  /** Returns the stored size of {@code name} without copying it, or 0 if it is absent. */
  public int getRecordBytes(ObjectName name) {
    byte[] record = records.getRecord(records.findSlot(name));
    return record == null ? 0 : record.length;
  }

  /** Returns a bound on {@link #getRecordBytes} of any name. It differs between replicas. */
  public int getMaxRecordBytes() {
    return records.pool.getMaxTakenLength();
  }

  public void setValue(ObjectName name, byte[] value) {
    applyWrite(new ObjectWrite.SetValue(name, value));
  }

  /** Sets {@code values} in order. Only the last is stored, unless the writes are observed. */
  public void setValues(ObjectName name, List<byte[]> values) {
    int lastIndex = values.size() - 1;
    boolean isObserved =
        lastIndex > 0
            && (watches.isWatched(name) || (observer != null && observer.isObserved(name)));
    for (int index = isObserved ? 0 : lastIndex; index <= lastIndex; index++) {
      setValue(name, values.get(index));
    }
  }

  private void storeValue(ObjectName name, byte[] value) {
    int slot = records.findSlot(name);
    if (records.getRecord(slot) == null) {
      throw new IllegalStateException("cannot set the value of absent object " + name);
    }
    replaceValue(name, slot, value);
  }

  /** Returns whether the object that {@code write} builds on, if any, is the present one. */
  public boolean canApply(ObjectWrite write) {
    if (!(write instanceof ObjectWrite.SetValue || write instanceof ObjectWrite.Patch)) {
      return true;
    }
    byte[] record = records.getRecord(records.findSlot(write.name()));
    return record != null
        && (!(write instanceof ObjectWrite.Patch patch)
            || ObjectRecords.isBase(record, patch.delta()));
  }

  private void applyPatch(ObjectName name, ValueDelta delta) {
    int slot = records.findSlot(name);
    byte[] record = records.getRecord(slot);
    if (record == null || !ObjectRecords.isBase(record, delta)) {
      throw new IllegalStateException("object " + name + " is not the base of its patch");
    }
    if (watches.isWatched(name) || !records.tryApplyInPlace(slot, delta)) {
      replaceValue(name, slot, ObjectRecords.applyDelta(record, delta));
    }
  }

  private void replaceValue(ObjectName name, int slot, byte[] value) {
    records.replaceValue(slot, value);
    watches.recordWrite(name, value);
  }

  public void applyWrite(ObjectWrite write) {
    long previousBytes = sizeCounter == null ? 0 : estimateHeapBytes();
    storeWrite(write);
    if (sizeCounter != null) {
      sizeCounter.countChange(write.name(), estimateHeapBytes() - previousBytes);
    }
    if (observer != null && observer.isObserved(write.name())) {
      observer.onWrite(write);
    }
  }

  private void storeWrite(ObjectWrite write) {
    if (write instanceof ObjectWrite.SetValue setValue) {
      storeValue(write.name(), setValue.value());
      return;
    } else if (write instanceof ObjectWrite.Patch patch) {
      applyPatch(write.name(), patch.delta());
      return;
    }
    int slot = records.findSlot(write.name());
    byte[] previous = records.getRecord(slot);
    if (write instanceof ObjectWrite.SetTtl setTtl) {
      expiries.setTtl(write.name(), previous == null ? TimeToLive.UNLIMITED : setTtl.ttl());
      return;
    }
    if (previous != null) {
      countReference(write.name(), ObjectRecords.decodeValidator(previous), -1);
    }
    if (write instanceof ObjectWrite.Replace replace) {
      countReference(write.name(), replace.object().validator(), 1);
      byte[] record = ObjectRecords.createRecord(write.name(), replace.object(), records.pool);
      if (previous == null) {
        records.insertRecord(record);
      } else {
        records.replaceRecord(slot, record);
      }
      if (replace.isValueChanged()) {
        watches.recordWrite(write.name(), replace.object().value());
      }
    } else if (previous != null) {
      records.removeRecord(slot);
      expiries.removeTtl(write.name());
      watches.recordWrite(write.name(), null);
    }
  }

  private void countReference(ObjectName name, @Nullable Call validator, int delta) {
    bundles.countReference(validator, delta);
    if (sizeCounter != null) {
      sizeCounter.countReference(name, validator, delta);
    }
  }

  /** Returns the furthest end of the page that follows {@code start}. */
  public ScanCursor findPageEnd(ScanCursor start) {
    return RecordScanner.findPageEnd(records, start);
  }

  /** Returns the next page of {@code scan}, which ends at {@code maxEnd} or earlier. */
  public ScanPage readPage(
      ClientMessage.Scan scan, ScanCursor maxEnd, Set<ObjectName> excludedNames) {
    return RecordScanner.readPage(records, scan, maxEnd, excludedNames);
  }

  public ObjectView openView() {
    return new ObjectView(records);
  }

  /** Returns the memory of a new view. */
  public long estimateViewBytes() {
    return (long) ObjectView.BYTES_PER_SLOT * records.getCapacity();
  }

  /** Returns a supplier of all present objects, which any thread may use once. */
  public Supplier<Stream<ObjectSummary>> captureSummaries() {
    RecordCapture capture = records.captureRecords();
    return () -> capture.mapRecords(ObjectRecords::createSummary).stream();
  }

  public void capture(SnapshotWriter snapshot) {
    RecordCapture capture = records.captureRecords();
    snapshot.addLazily(recordCodec, capture::sortRecords, capture::finish);
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    for (byte[] record : snapshot.readAll(recordCodec)) {
      records.insertRecord(record);
      bundles.countReference(ObjectRecords.decodeValidator(record), 1);
    }
  }
}
