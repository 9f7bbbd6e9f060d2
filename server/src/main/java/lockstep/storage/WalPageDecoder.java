package lockstep.storage;

import static lockstep.storage.WalPages.HEADER_BYTES;
import static lockstep.storage.WalPages.LENGTH_BYTES;
import static lockstep.storage.WalPages.PAGE_BYTES;

import org.jspecify.annotations.Nullable;

/** Passes the records of consecutive valid WAL pages to a visitor. */
final class WalPageDecoder {
  private final NodeStorage.ReplayVisitor visitor;
  private byte @Nullable [] partialRecord;
  private int partialLength;
  private long partialPosition;

  WalPageDecoder(NodeStorage.ReplayVisitor visitor) {
    this.visitor = visitor;
  }

  void replayPage(byte[] bytes, int page, long position) {
    int offset = page + HEADER_BYTES;
    int continuationBytes = WalPages.getContinuationBytes(bytes, page);
    if (continuationBytes == 0) {
      // A partial record is the end of a torn write, after which a later boot continued.
      partialRecord = null;
    } else {
      continuePartialRecord(bytes, offset, continuationBytes);
      offset += continuationBytes;
    }
    int pageEnd = page + PAGE_BYTES;
    while (offset + LENGTH_BYTES <= pageEnd) {
      int length = WalPages.getRecordLength(bytes, offset);
      if (length < 0) {
        return;
      }
      long recordPosition = position + offset - page;
      offset += LENGTH_BYTES;
      if (length <= pageEnd - offset) {
        visitor.visitRecord(recordPosition, bytes, offset, length);
      } else {
        partialRecord = new byte[length];
        partialLength = 0;
        partialPosition = recordPosition;
        continuePartialRecord(bytes, offset, pageEnd - offset);
      }
      offset += length;
    }
  }

  private void continuePartialRecord(byte[] bytes, int offset, int count) {
    byte[] record = partialRecord;
    if (record == null) {
      // The record began on a page that is deleted or damaged.
      return;
    }
    System.arraycopy(bytes, offset, record, partialLength, count);
    partialLength += count;
    if (partialLength == record.length) {
      partialRecord = null;
      visitor.visitRecord(partialPosition, record, 0, record.length);
    }
  }
}
