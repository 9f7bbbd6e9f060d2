package lockstep.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Maps the WAL's positions to fully allocated files. A manifest records the mapping before any page
 * is written, so a missing or truncated file is always damage. Reads and writes take no lock;
 * changes to the mapping are serialized, and block on the disk.
 */
final class WalSegments implements Closeable {
  /** The first segment is small so that a new directory opens quickly; later ones grow. */
  private static final int FIRST_SEGMENT_BYTES = 1 << 20;

  private static final int GROWTH_FACTOR = 4;

  /** Released files that are kept for reuse, which saves filling new ones with zeros. */
  private static final int MAX_FREE_FILE_COUNT = 8;

  /** Bounds the JDK's temporary buffer, and the time for which zero-filling delays a commit. */
  static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** Linux caches a larger write as one large folio, all of which each later sync must visit. */
  private static final int ZERO_WRITE_BYTES = 16 << 10;

  private static final Codec<Manifest> MANIFEST_CODEC = Codec.of(Manifest.class);

  /** A file of {@code size} bytes, all of which have been written. */
  record SegmentFile(long number, int size, String identity) {}

  /** {@code activeFiles} hold consecutive ranges of the log, from {@code startPosition}. */
  record Manifest(long startPosition, List<SegmentFile> activeFiles, List<SegmentFile> freeFiles) {}

  private record Segment(long startPosition, long endPosition, Disk.File file) {}

  private final Disk disk;
  private final FileNames names;
  private final int segmentBytes;
  private final AtomicFile<Manifest> manifestFile;
  private final Map<Long, Disk.File> openFiles = new ConcurrentHashMap<>();
  private Manifest manifest = new Manifest(0, List.of(), List.of());
  private long nextFileNumber;
  private boolean isUsable = true;
  private @Nullable IOException manifestFailure;
  private volatile List<Segment> segments = List.of();
  private volatile int freeFileCount;
  private volatile int maxFreeFileCount = MAX_FREE_FILE_COUNT;

  WalSegments(Disk disk, FileNames names, int segmentBytes) {
    this.disk = disk;
    this.names = names;
    this.segmentBytes = (int) WalPages.roundUp(segmentBytes);
    manifestFile = new AtomicFile<>(disk, names.getManifestName(), MANIFEST_CODEC);
  }

  /** Creates the files of an empty log. */
  synchronized void create() throws IOException {
    addSegment(0);
  }

  /** Opens and checks the files of an existing log, without changing any. */
  synchronized void load() throws IOException {
    manifest = manifestFile.readOriginal();
    Set<String> existingNames = new HashSet<>(disk.listFiles());
    for (SegmentFile file : manifest.activeFiles()) {
      if (!existingNames.contains(getName(file))) {
        throw new DamagedStorageException(getName(file) + " is missing");
      }
      FileIdentities.requireOriginal(disk, getName(file), file.identity());
      long size = openFile(file).getSize();
      if (size != file.size()) {
        throw new DamagedStorageException(
            getName(file) + " has " + size + " bytes, expected " + file.size());
      }
      nextFileNumber = Math.max(nextFileNumber, file.number() + 1);
    }
    // A free file holds no data, so one that is not intact is simply not reused.
    List<SegmentFile> freeFiles = new ArrayList<>();
    for (SegmentFile file : manifest.freeFiles()) {
      nextFileNumber = Math.max(nextFileNumber, file.number() + 1);
      if (existingNames.contains(getName(file)) && isReusable(file)) {
        freeFiles.add(file);
      }
    }
    publish(new Manifest(manifest.startPosition(), manifest.activeFiles(), freeFiles));
  }

  /** Opens a damaged log for reading, up to its first missing byte. */
  synchronized void loadIntactPrefix() throws IOException {
    Manifest recorded = manifestFile.read().value();
    List<String> existingNames = disk.listFiles();
    List<SegmentFile> files = new ArrayList<>();
    for (SegmentFile file : recorded.activeFiles()) {
      long size = existingNames.contains(getName(file)) ? openFile(file).getSize() : 0;
      int intactSize = (int) Math.min(size, file.size()) & -WalPages.PAGE_BYTES;
      if (intactSize > 0) {
        files.add(new SegmentFile(file.number(), intactSize, file.identity()));
      }
      if (intactSize < file.size()) {
        break;
      }
    }
    if (files.isEmpty()) {
      throw new DamagedStorageException("the first segment of the WAL is missing");
    }
    publish(new Manifest(recorded.startPosition(), files, List.of()));
  }

  /** Records the present identities of the log's files, which may be copies. */
  synchronized void adoptFiles() throws IOException {
    Manifest recorded = manifestFile.read().value();
    List<SegmentFile> files = new ArrayList<>();
    for (SegmentFile file : recorded.activeFiles()) {
      // A copy is not durable until it is synced.
      openFile(file).sync();
      files.add(new SegmentFile(file.number(), file.size(), disk.getFileIdentity(getName(file))));
    }
    commit(new Manifest(recorded.startPosition(), files, List.of()));
  }

  private boolean isReusable(SegmentFile file) throws IOException {
    try (Disk.File handle = disk.openFile(getName(file))) {
      return file.size() == segmentBytes
          && handle.getSize() == segmentBytes
          && FileIdentities.isSameFile(file.identity(), disk.getFileIdentity(getName(file)));
    }
  }

  /** Deletes the segment files that an interrupted change of the manifest left behind. */
  synchronized void deleteUnlistedFiles() throws IOException {
    Set<String> listedNames = new HashSet<>();
    manifest.activeFiles().forEach(file -> listedNames.add(getName(file)));
    manifest.freeFiles().forEach(file -> listedNames.add(getName(file)));
    for (String name : disk.listFiles()) {
      if (name.startsWith(names.getSegmentPrefix()) && !listedNames.contains(name)) {
        disk.deleteFile(name);
      }
    }
  }

  long getStartPosition() {
    return segments.get(0).startPosition();
  }

  /** Returns the position up to which files exist. */
  long getCapacityPosition() {
    List<Segment> current = segments;
    return current.get(current.size() - 1).endPosition();
  }

  /** Returns whether a whole segment follows the one that holds {@code position}. */
  boolean hasSpareSegment(long position) {
    List<Segment> current = segments;
    return current.get(current.size() - 1).startPosition() > position;
  }

  /** Returns the size of the next file that a spare segment after {@code position} needs, or 0. */
  long getNewFileBytes(long position) {
    long capacityPosition = getCapacityPosition();
    return hasSpareSegment(position) || (freeFileCount > 0 && position < capacityPosition)
        ? 0
        : getFileBytes(capacityPosition);
  }

  /** Returns whether {@link #releaseBefore} would release a segment. */
  boolean canReleaseBefore(long position) {
    List<Segment> current = segments;
    return current.size() > 1 && current.get(0).endPosition() <= position;
  }

  void setSpaceLow(boolean isLow) {
    maxFreeFileCount = isLow ? 1 : MAX_FREE_FILE_COUNT;
  }

  /** Returns whether {@link #releaseBefore} would delete a file that was kept for reuse. */
  boolean hasSurplusFiles() {
    return freeFileCount > maxFreeFileCount;
  }

  synchronized void prepareSpareSegment(long position) throws IOException {
    while (!hasSpareSegment(position)) {
      addSegment(getCapacityPosition());
    }
  }

  private synchronized void ensureCapacity(long endPosition) throws IOException {
    while (getCapacityPosition() < endPosition) {
      addSegment(getCapacityPosition());
    }
  }

  private void addSegment(long startPosition) throws IOException {
    List<SegmentFile> activeFiles = new ArrayList<>(manifest.activeFiles());
    List<SegmentFile> freeFiles = new ArrayList<>(manifest.freeFiles());
    activeFiles.add(
        freeFiles.isEmpty() ? createFile(getFileBytes(startPosition)) : freeFiles.remove(0));
    commit(new Manifest(manifest.startPosition(), activeFiles, freeFiles));
  }

  private int getFileBytes(long startPosition) {
    long size =
        Math.max(FIRST_SEGMENT_BYTES, GROWTH_FACTOR * Math.min(startPosition, segmentBytes));
    return (int) Math.min(size, segmentBytes);
  }

  private SegmentFile createFile(int size) throws IOException {
    requireUsable();
    long number = nextFileNumber++;
    String name = names.getSegmentPrefix() + number;
    byte[] zeros = new byte[Math.min(size, ZERO_WRITE_BYTES)];
    try (Disk.File file = disk.createFile(name)) {
      for (int offset = 0; offset < size; offset += zeros.length) {
        file.write(offset, ByteBuffer.wrap(zeros, 0, Math.min(zeros.length, size - offset)));
        int endOffset = offset + zeros.length;
        if (endOffset >= size || endOffset % MAX_TRANSFER_BYTES == 0) {
          file.sync();
        }
      }
    }
    disk.syncDirectory();
    return new SegmentFile(number, size, disk.getFileIdentity(name));
  }

  /** Recycles or deletes the segments that end at or below {@code position}, except the last. */
  void releaseBefore(long position) throws IOException {
    // Deleting large files is slow, so it happens outside the lock that the writer may need.
    for (SegmentFile file : unmapBefore(position)) {
      disk.deleteFile(getName(file));
    }
  }

  private synchronized List<SegmentFile> unmapBefore(long position) throws IOException {
    List<SegmentFile> activeFiles = new ArrayList<>(manifest.activeFiles());
    List<SegmentFile> freeFiles = new ArrayList<>(manifest.freeFiles());
    List<SegmentFile> releasedFiles = new ArrayList<>();
    long startPosition = manifest.startPosition();
    while (activeFiles.size() > 1 && startPosition + activeFiles.get(0).size() <= position) {
      SegmentFile file = activeFiles.remove(0);
      startPosition += file.size();
      releasedFiles.add(file);
      if (file.size() == segmentBytes && freeFiles.size() < maxFreeFileCount) {
        freeFiles.add(file);
      }
    }
    while (freeFiles.size() > maxFreeFileCount) {
      releasedFiles.add(freeFiles.remove(0));
    }
    commit(new Manifest(startPosition, activeFiles, freeFiles));
    for (SegmentFile file : releasedFiles) {
      openFile(file).close();
      openFiles.remove(file.number());
    }
    releasedFiles.removeAll(freeFiles);
    return releasedFiles;
  }

  private void commit(Manifest next) throws IOException {
    requireUsable();
    // If the write fails, either manifest may be the durable one, so nothing may build on either.
    isUsable = false;
    try {
      manifestFile.write(next);
    } catch (IOException failure) {
      manifestFailure = failure;
      throw failure;
    }
    isUsable = true;
    publish(next);
  }

  private void requireUsable() throws IOException {
    if (!isUsable) {
      throw manifestFailure != null ? manifestFailure : new IOException("the WAL is closed");
    }
  }

  private void publish(Manifest next) throws IOException {
    List<Segment> nextSegments = new ArrayList<>();
    long position = next.startPosition();
    for (SegmentFile file : next.activeFiles()) {
      nextSegments.add(new Segment(position, position + file.size(), openFile(file)));
      position += file.size();
    }
    manifest = next;
    freeFileCount = next.freeFiles().size();
    segments = nextSegments;
  }

  private Disk.File openFile(SegmentFile file) throws IOException {
    Disk.File handle = openFiles.get(file.number());
    if (handle == null) {
      handle = disk.openFile(getName(file));
      openFiles.put(file.number(), handle);
    }
    return handle;
  }

  private String getName(SegmentFile file) {
    return names.getSegmentPrefix() + file.number();
  }

  /** Reads {@code length} bytes from {@code position} into the start of {@code target}. */
  void read(long position, byte[] target, int length) throws IOException {
    for (int offset = 0; offset < length; ) {
      Segment segment = findSegment(position + offset);
      int count = getTransferBytes(segment, position + offset, length - offset);
      long fileOffset = position + offset - segment.startPosition();
      segment.file().read(fileOffset, ByteBuffer.wrap(target, offset, count));
      offset += count;
    }
  }

  /** Writes {@code buffers} consecutively from {@code startPosition}, and syncs. */
  void writeDurably(long startPosition, List<ByteBuffer> buffers) throws IOException {
    long endPosition = startPosition;
    for (ByteBuffer buffer : buffers) {
      endPosition += buffer.remaining();
    }
    if (endPosition > getCapacityPosition()) {
      ensureCapacity(endPosition);
    }
    long position = startPosition;
    for (ByteBuffer buffer : buffers) {
      for (int offset = 0; offset < buffer.limit(); ) {
        Segment segment = findSegment(position);
        int count = getTransferBytes(segment, position, buffer.limit() - offset);
        segment.file().write(position - segment.startPosition(), buffer.slice(offset, count));
        offset += count;
        position += count;
        if (position == endPosition || position == segment.endPosition()) {
          segment.file().sync();
        }
      }
    }
  }

  private static int getTransferBytes(Segment segment, long position, int remainingBytes) {
    return (int)
        Math.min(segment.endPosition() - position, Math.min(remainingBytes, MAX_TRANSFER_BYTES));
  }

  private Segment findSegment(long position) throws NoSuchFileException {
    List<Segment> current = segments;
    for (int index = current.size() - 1; index >= 0; index--) {
      Segment segment = current.get(index);
      if (segment.startPosition() <= position && position < segment.endPosition()) {
        return segment;
      }
    }
    throw new NoSuchFileException("no WAL segment holds position " + position);
  }

  @Override
  public synchronized void close() throws IOException {
    isUsable = false;
    for (Disk.File file : openFiles.values()) {
      file.close();
    }
    openFiles.clear();
  }
}
