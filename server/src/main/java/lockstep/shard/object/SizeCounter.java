package lockstep.shard.object;

import java.util.function.Consumer;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Reports the size of each object once, and then each change of it. Reading a large table at once
 * would stall its shard, so it counts in steps, by the low bits of the names' hashes.
 */
public final class SizeCounter {
  /** The heap that an object takes beyond the content of its record. */
  public static final int OBJECT_OVERHEAD_BYTES = 40;

  private static final int SLICE_COUNT = 256;
  private static final int OBJECTS_PER_STEP = 16_384;

  /** Gets each size or change, with its name in a range of {@code buffer}. */
  public interface Observer {
    void addBytes(byte[] buffer, int nameStart, int nameEnd, long byteCount);

    /**
     * A validator starts or stops using a bundle of {@code codeBytes}, if {@code delta} is 1 or -1.
     */
    void countReference(ObjectName name, BundleId id, int codeBytes, int delta);
  }

  /** A table of {@link ObjectRecords}. */
  interface Source {
    int getSize();

    /**
     * Passes {@code action} each record whose masked hash is from {@code start} to before {@code
     * end}.
     */
    void forEachWithLowBits(int mask, int start, int end, Consumer<byte[]> action);
  }

  private final Source records;
  private final BundleStore bundles;
  private final Observer observer;
  private int countedSliceCount;

  SizeCounter(Source records, BundleStore bundles, Observer observer) {
    this.bundles = bundles;
    this.records = records;
    this.observer = observer;
  }

  public boolean isComplete() {
    return countedSliceCount == SLICE_COUNT;
  }

  /** Counts further objects, for a few milliseconds. */
  public void countStep() {
    int stepSliceCount = 1 + SLICE_COUNT * OBJECTS_PER_STEP / (records.getSize() + 1);
    int end = Math.min(countedSliceCount + stepSliceCount, SLICE_COUNT);
    records.forEachWithLowBits(SLICE_COUNT - 1, countedSliceCount, end, this::countRecord);
    countedSliceCount = end;
  }

  private void countRecord(byte[] record) {
    observer.addBytes(
        record,
        ObjectRecords.NAME_OFFSET,
        ObjectRecords.getNameEnd(record),
        OBJECT_OVERHEAD_BYTES + ObjectRecords.getContentBytes(record));
    Call validator = ObjectRecords.decodeValidator(record);
    if (validator != null) {
      reportReference(ObjectRecords.decodeName(record), validator, 1);
    }
  }

  void countChange(ObjectName name, long byteCount) {
    if (byteCount != 0 && isCounted(name)) {
      observer.addBytes(name.getBytes(), 0, name.getBytes().length, byteCount);
    }
  }

  void countReference(ObjectName name, @Nullable Call validator, int delta) {
    if (validator != null && isCounted(name)) {
      reportReference(name, validator, delta);
    }
  }

  private void reportReference(ObjectName name, Call validator, int delta) {
    BundleId id = validator.bundleId();
    if (id != null) {
      observer.countReference(name, id, bundles.getContent(id).length, delta);
    }
  }

  private boolean isCounted(ObjectName name) {
    return (name.hashCode() & (SLICE_COUNT - 1)) < countedSliceCount;
  }
}
