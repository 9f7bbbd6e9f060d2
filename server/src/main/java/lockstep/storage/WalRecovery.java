package lockstep.storage;

import static lockstep.storage.WalPages.PAGE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import lockstep.wire.Codec;

/**
 * Replays a WAL, finds its end, and makes everything below that end durable.
 *
 * <p>The log ends at the first page that is invalid, or that lies above the position at which the
 * last boot started and was not written by that boot. The second rule excludes what a torn write
 * left beyond a hole, so nothing has to be erased. If any page records a synced position above that
 * end, the log is damaged.
 */
final class WalRecovery {
  private static final Codec<TailCopy> TAIL_COPY_CODEC = Codec.of(TailCopy.class);

  /** The pages from {@code position} to the end of the log, saved while they are rewritten. */
  record TailCopy(long position, byte[] pages) {}

  private final Disk disk;
  private final long incarnation;
  private final NodeMetadata.Boot lastBoot;
  private final WalSegments segments;
  private final WalPageDecoder decoder;
  private final AtomicFile<TailCopy> tailCopyFile;
  private long endPosition;
  private long recordedSyncedPosition;

  WalRecovery(
      Disk disk, NodeMetadata metadata, WalSegments segments, NodeStorage.ReplayVisitor visitor) {
    this.disk = disk;
    this.incarnation = metadata.incarnation();
    this.lastBoot = metadata.getLastBoot();
    this.segments = segments;
    decoder = new WalPageDecoder(visitor);
    tailCopyFile =
        new AtomicFile<>(disk, new FileNames(incarnation).getTailCopyName(), TAIL_COPY_CODEC);
  }

  /** Returns the end of the log. */
  long recover() throws IOException {
    if (tailCopyFile.exists()) {
      TailCopy copy = tailCopyFile.readOriginal();
      if (copy.position() >= segments.getStartPosition()) {
        segments.writeDurably(copy.position(), List.of(ByteBuffer.wrap(copy.pages())));
      }
      disk.deleteFile(tailCopyFile.name());
    }
    scanLog();
    if (recordedSyncedPosition < endPosition) {
      rewriteTail();
    }
    return endPosition;
  }

  /** Records the present identity of the tail copy, if there is one. */
  static void adoptTailCopy(Disk disk, FileNames names) throws IOException {
    AtomicFile<TailCopy> file = new AtomicFile<>(disk, names.getTailCopyName(), TAIL_COPY_CODEC);
    if (file.exists()) {
      file.write(file.read().value());
    }
  }

  /** Visits the records without changing any file. */
  void scanLog() throws IOException {
    endPosition = segments.getStartPosition();
    recordedSyncedPosition = Math.max(endPosition, lastBoot.recoveredPosition());
    scanPages();
    if (recordedSyncedPosition > endPosition) {
      throw new DamagedStorageException(
          "the WAL page at position "
              + endPosition
              + " is invalid, although the log was synced up to position "
              + recordedSyncedPosition);
    }
  }

  private void scanPages() throws IOException {
    long capacityPosition = segments.getCapacityPosition();
    byte[] bytes =
        new byte[(int) Math.min(WalSegments.MAX_TRANSFER_BYTES, capacityPosition - endPosition)];
    for (long position = endPosition; position < capacityPosition; position += bytes.length) {
      int length = (int) Math.min(bytes.length, capacityPosition - position);
      segments.read(position, bytes, length);
      for (int page = 0; page < length; page += PAGE_BYTES) {
        scanPage(bytes, page, position + page);
      }
    }
  }

  private void scanPage(byte[] bytes, int page, long position) throws IOException {
    long syncedPosition = WalPages.getSyncedPosition(bytes, page);
    long bootCounter = WalPages.getBootCounter(bytes, page);
    if (position == endPosition
        && WalPages.isValidAt(bytes, page, incarnation, position)
        && (position < lastBoot.recoveredPosition() || bootCounter >= lastBoot.counter())) {
      DiskFormat.requireSupportedVersion("the WAL", WalPages.getVersion(bytes, page));
      if (bootCounter > lastBoot.counter()) {
        throw new DamagedStorageException(FileNames.METADATA + " is older than the WAL");
      }
      recordedSyncedPosition = Math.max(recordedSyncedPosition, syncedPosition);
      endPosition += PAGE_BYTES;
      decoder.replayPage(bytes, page, position);
    } else if (syncedPosition > recordedSyncedPosition
        && WalPages.hasValidChecksum(bytes, page, incarnation)) {
      recordedSyncedPosition = syncedPosition;
    }
  }

  /**
   * Writes the last pages again: after a failed sync the kernel may hold them in its cache, marked
   * clean, without having stored them. They may also have been acknowledged, so a copy protects
   * them from a power loss during the rewrite.
   */
  private void rewriteTail() throws IOException {
    byte[] pages = new byte[Math.toIntExact(endPosition - recordedSyncedPosition)];
    segments.read(recordedSyncedPosition, pages, pages.length);
    tailCopyFile.write(new TailCopy(recordedSyncedPosition, pages));
    segments.writeDurably(recordedSyncedPosition, List.of(ByteBuffer.wrap(pages)));
    disk.deleteFile(tailCopyFile.name());
  }
}
