package lockstep.shard.object;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;
import lockstep.protocol.StoredObject;

/**
 * Reads a {@link RecordTable} in the order of {@link ScanCursor}, a bounded page at a time. It
 * needs no index, so objects cost nothing until they are scanned.
 */
final class RecordScanner {
  /** Bounds the time for which a page keeps the loop, even if no name matches. */
  private static final int MAX_BUCKETS_PER_PAGE = 2048;

  /** A page ends with the entry that reaches this size. */
  private static final int MAX_PAGE_BYTES = 256 << 10;

  private RecordScanner() {}

  static ScanCursor findPageEnd(RecordTable table, ScanCursor start) {
    long end = start.position() + MAX_BUCKETS_PER_PAGE * countPositionsPerBucket(table);
    return new ScanCursor(Math.min(end, ScanCursor.POSITION_COUNT), null);
  }

  static ScanPage readPage(
      RecordTable table,
      ClientMessage.Scan scan,
      ScanCursor maxEnd,
      Set<ObjectName> excludedNames) {
    ScanCursor start = scan.cursor();
    ScanCursor end = Collections.min(List.of(maxEnd, findPageEnd(table, start)));
    long step = countPositionsPerBucket(table);
    TreeMap<ScanCursor, byte[]> matches = new TreeMap<>();
    Consumer<byte[]> addIfMatching =
        record -> {
          if (ObjectRecords.hasPrefix(record, scan.prefix())) {
            matches.put(ScanCursor.of(ObjectRecords.decodeName(record)), record);
          }
        };
    List<ScanPage.Entry> entries = new ArrayList<>();
    int byteCount = 0;
    for (long position = start.position() & -step; position < end.position(); position += step) {
      table.forEachInBucket(Integer.reverse((int) position), addIfMatching);
      while (!matches.isEmpty()) {
        Map.Entry<ScanCursor, byte[]> match = matches.pollFirstEntry();
        ScanCursor cursor = match.getKey();
        if (cursor.isInRange(start, end) && !excludedNames.contains(cursor.name())) {
          ScanPage.Entry entry =
              createEntry(requireNonNull(cursor.name()), match.getValue(), scan.includesValues());
          entries.add(entry);
          byteCount += entry.countBytes();
          if (byteCount >= MAX_PAGE_BYTES) {
            return new ScanPage(entries, cursor);
          }
        }
      }
    }
    return new ScanPage(entries, end);
  }

  private static ScanPage.Entry createEntry(ObjectName name, byte[] record, boolean includesValue) {
    if (!includesValue) {
      return new ScanPage.Entry(name, ObjectRecords.createSummary(record).kind(), new byte[0]);
    }
    StoredObject object = ObjectRecords.decodeObject(record);
    return new ScanPage.Entry(name, object.kind(), object.value());
  }

  private static long countPositionsPerBucket(RecordTable table) {
    return ScanCursor.POSITION_COUNT / table.getCapacity();
  }
}
