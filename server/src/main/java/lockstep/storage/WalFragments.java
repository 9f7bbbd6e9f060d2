package lockstep.storage;

import static lockstep.storage.WalPages.PAGE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads every valid page of a damaged WAL, without its manifest. A fragment is a sequence of valid
 * pages with consecutive positions that one boot wrote.
 */
final class WalFragments {
  private record Segment(String name, long firstValidPosition) {}

  private final Disk disk;
  private final long incarnation;
  private final byte[] page = new byte[PAGE_BYTES];

  WalFragments(Disk disk, long incarnation) {
    this.disk = disk;
    this.incarnation = incarnation;
  }

  /** Passes the records of each fragment to a new visitor from {@code visitorFactory}. */
  void replayFragments(Supplier<NodeStorage.ReplayVisitor> visitorFactory) throws IOException {
    WalPageDecoder decoder = null;
    long expectedPosition = 0;
    long expectedBootCounter = 0;
    for (Segment segment : listSegments()) {
      try (Disk.File file = disk.openFile(segment.name())) {
        for (long offset = readNextValidPage(file, 0);
            offset >= 0;
            offset = readNextValidPage(file, offset + PAGE_BYTES)) {
          long position = WalPages.getPosition(page, 0);
          long bootCounter = WalPages.getBootCounter(page, 0);
          if (decoder == null
              || position != expectedPosition
              || bootCounter != expectedBootCounter) {
            decoder = new WalPageDecoder(visitorFactory.get());
          }
          decoder.replayPage(page, 0, position);
          expectedPosition = position + PAGE_BYTES;
          expectedBootCounter = bootCounter;
        }
      }
    }
  }

  /** Returns the segments that have a valid page, in the order of the log. */
  private List<Segment> listSegments() throws IOException {
    String prefix = new FileNames(incarnation).getSegmentPrefix();
    List<Segment> segments = new ArrayList<>();
    for (String name : disk.listFiles()) {
      if (name.startsWith(prefix)) {
        try (Disk.File file = disk.openFile(name)) {
          if (readNextValidPage(file, 0) >= 0) {
            segments.add(new Segment(name, WalPages.getPosition(page, 0)));
          }
        }
      }
    }
    segments.sort(Comparator.comparingLong(Segment::firstValidPosition));
    return segments;
  }

  /** Loads the first valid page from {@code startOffset} on; returns its offset, or -1. */
  private long readNextValidPage(Disk.File file, long startOffset) throws IOException {
    long size = file.getSize();
    for (long offset = startOffset; offset + PAGE_BYTES <= size; offset += PAGE_BYTES) {
      file.read(offset, ByteBuffer.wrap(page));
      if (WalPages.hasValidChecksum(page, 0, incarnation)) {
        DiskFormat.requireSupportedVersion("the WAL", WalPages.getVersion(page, 0));
        return offset;
      }
    }
    return -1;
  }
}
