package lockstep.storage;

import static lockstep.storage.WalPages.HEADER_BYTES;
import static lockstep.storage.WalPages.LENGTH_BYTES;
import static lockstep.storage.WalPages.PAGE_BYTES;
import static lockstep.storage.WalPages.PAYLOAD_BYTES;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The WAL with group commit. Threads append to one batch while the WAL executor writes and syncs
 * the other, so a batch is whatever arrived during the previous sync. The background executor keeps
 * a spare segment ready and releases old ones.
 */
final class SegmentedWal implements WriteAheadLog, Closeable {
  private final WalSegments segments;
  private final LongSupplier freeBytes;
  private final long incarnation;
  private final long bootCounter;
  private final Executor walExecutor;
  private final Executor backgroundExecutor;
  private final Listener listener;
  private final Runnable writeTask = this::writeBatch;
  private final AtomicBoolean isMaintenanceScheduled = new AtomicBoolean();
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final AtomicLong releasablePosition = new AtomicLong();
  private volatile long syncedPosition;
  private volatile long endPosition;

  // Guarded by this.
  private WalBatch openBatch = new WalBatch();
  private long openBatchPosition;
  private boolean isWriteRequested;
  private boolean isWriterScheduled;

  /** Whether the last write holds records, and no later page records that it was synced. */
  private boolean isLastWriteUncovered;

  /** Used only on the WAL executor. */
  private WalBatch spareBatch = new WalBatch();

  /** Continues the log in {@code segments}, which is durable up to {@code recoveredPosition}. */
  SegmentedWal(
      WalSegments segments,
      LongSupplier freeBytes,
      long incarnation,
      long bootCounter,
      long recoveredPosition,
      Executor walExecutor,
      Executor backgroundExecutor,
      Listener listener) {
    this.segments = segments;
    this.freeBytes = freeBytes;
    this.incarnation = incarnation;
    this.bootCounter = bootCounter;
    this.walExecutor = walExecutor;
    this.backgroundExecutor = backgroundExecutor;
    this.listener = listener;
    syncedPosition = recoveredPosition;
    endPosition = recoveredPosition;
    openBatchPosition = recoveredPosition;
  }

  @Override
  public synchronized long append(byte[] record, int length) {
    long position = openBatchPosition + openBatch.append(record, length);
    endPosition = openBatchPosition + openBatch.getSize();
    return position;
  }

  @Override
  public void requestSync() {
    requestWrite(/* coversLastWrite= */ false);
  }

  @Override
  public void handleTick() {
    requestWrite(/* coversLastWrite= */ true);
  }

  private void requestWrite(boolean coversLastWrite) {
    synchronized (this) {
      boolean needsEmptyWrite = coversLastWrite && isLastWriteUncovered && !isWriterScheduled;
      if (openBatch.getSize() == 0 && !needsEmptyWrite) {
        return;
      }
      isWriteRequested = true;
      if (isWriterScheduled) {
        return;
      }
      isWriterScheduled = true;
    }
    walExecutor.execute(writeTask);
  }

  private void writeBatch() {
    if (isStopped.get()) {
      return;
    }
    WalBatch batch = swapBatches();
    long position = syncedPosition;
    List<ByteBuffer> buffers = batch.getBuffers();
    long bufferPosition = position;
    for (ByteBuffer buffer : buffers) {
      sealPages(buffer, bufferPosition, position);
      bufferPosition += buffer.limit();
    }
    try {
      segments.writeDurably(position, buffers);
      listener.handleDurable(position + batch.getSize());
    } catch (IOException failure) {
      stop(failure);
      return;
    }
    syncedPosition = position + batch.getSize();
    batch.clear();
    spareBatch = batch;
    listener.handleSynced(syncedPosition);
    scheduleMaintenance();
    synchronized (this) {
      isWriterScheduled = isWriteRequested;
      if (!isWriterScheduled) {
        return;
      }
    }
    walExecutor.execute(writeTask);
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffers of a batch have no array offset.
  private void sealPages(ByteBuffer buffer, long bufferPosition, long batchPosition) {
    for (int page = 0; page < buffer.limit(); page += PAGE_BYTES) {
      WalPages.sealPage(
          buffer.array(), page, incarnation, bootCounter, bufferPosition + page, batchPosition);
    }
  }

  private synchronized WalBatch swapBatches() {
    WalBatch batch = openBatch;
    isLastWriteUncovered = batch.getSize() > 0;
    isWriteRequested = false;
    batch.finish();
    openBatch = spareBatch;
    openBatchPosition += batch.getSize();
    endPosition = openBatchPosition;
    return batch;
  }

  private void stop(IOException failure) {
    if (isStopped.compareAndSet(false, true)) {
      listener.handleFailure(failure);
    }
  }

  @Override
  public long getSyncedPosition() {
    return syncedPosition;
  }

  @Override
  public long getEndPosition() {
    return endPosition;
  }

  @Override
  public long getStartPosition() {
    return segments.getStartPosition();
  }

  @Override
  public void deleteBefore(long position) {
    releasablePosition.accumulateAndGet(position, Math::max);
    scheduleMaintenance();
  }

  @Override
  public long getNewFileBytes(long recordBytes) {
    return segments.getNewFileBytes(endPosition + recordBytes);
  }

  @Override
  public boolean hasCapacity(long recordBytes) {
    return endPosition + recordBytes <= segments.getCapacityPosition();
  }

  @Override
  public void setSpaceLow(boolean isLow) {
    segments.setSpaceLow(isLow);
    if (segments.hasSurplusFiles()) {
      scheduleMaintenance();
    }
  }

  /** Starts preparing or releasing segments in the background, if either is due. */
  void scheduleMaintenance() {
    boolean isDue = canPrepareSpare() || canRelease();
    if (isDue && !isStopped.get() && isMaintenanceScheduled.compareAndSet(false, true)) {
      backgroundExecutor.execute(this::maintainSegments);
    }
  }

  /** A spare segment that does not fit is left out, because a failed write stops the server. */
  private boolean canPrepareSpare() {
    return !segments.hasSpareSegment(syncedPosition)
        && segments.getNewFileBytes(syncedPosition) <= freeBytes.getAsLong();
  }

  private boolean canRelease() {
    return segments.canReleaseBefore(getReleaseLimit()) || segments.hasSurplusFiles();
  }

  private long getReleaseLimit() {
    return Math.min(releasablePosition.get(), syncedPosition);
  }

  private void maintainSegments() {
    if (isStopped.get()) {
      return;
    }
    try {
      if (canRelease()) {
        segments.releaseBefore(getReleaseLimit());
      }
      if (canPrepareSpare()) {
        segments.prepareSpareSegment(syncedPosition);
      }
    } catch (IOException failure) {
      if (!isStopped.get()) {
        walExecutor.execute(() -> stop(failure));
      }
      return;
    }
    isMaintenanceScheduled.set(false);
    scheduleMaintenance();
  }

  @Override
  public byte[] read(long position) throws IOException {
    if (position >= syncedPosition) {
      throw new IllegalArgumentException(
          "position " + position + " is not below the synced position " + syncedPosition);
    }
    try {
      return readRecord(segments, incarnation, position);
    } catch (IOException failure) {
      // The segment may have been closed or recycled during the read.
      if (position < getStartPosition()) {
        throw new NoSuchFileException("the WAL record at position " + position + " is deleted");
      }
      throw failure;
    }
  }

  static byte[] readRecord(WalSegments segments, long incarnation, long position)
      throws IOException {
    long pagePosition = position & -PAGE_BYTES;
    byte[] firstPage = readPages(segments, incarnation, pagePosition, 1);
    int offset = (int) (position - pagePosition) + LENGTH_BYTES;
    byte[] record = new byte[WalPages.getRecordLength(firstPage, offset - LENGTH_BYTES)];
    int copied = Math.min(record.length, PAGE_BYTES - offset);
    System.arraycopy(firstPage, offset, record, 0, copied);
    int pageCount = (record.length - copied + PAYLOAD_BYTES - 1) / PAYLOAD_BYTES;
    byte[] pages = readPages(segments, incarnation, pagePosition + PAGE_BYTES, pageCount);
    for (int page = 0; page < pages.length; page += PAGE_BYTES) {
      int count = Math.min(record.length - copied, PAYLOAD_BYTES);
      System.arraycopy(pages, page + HEADER_BYTES, record, copied, count);
      copied += count;
    }
    return record;
  }

  private static byte[] readPages(
      WalSegments segments, long incarnation, long position, int pageCount) throws IOException {
    byte[] pages = new byte[pageCount * PAGE_BYTES];
    try {
      segments.read(position, pages, pages.length);
    } catch (EOFException truncated) {
      throw new DamagedStorageException("the WAL is truncated near position " + position);
    }
    for (int page = 0; page < pages.length; page += PAGE_BYTES) {
      if (!WalPages.isValidAt(pages, page, incarnation, position + page)) {
        throw new DamagedStorageException(
            "the WAL page at position " + (position + page) + " fails its checksum");
      }
    }
    return pages;
  }

  @Override
  public void close() throws IOException {
    isStopped.set(true);
    segments.close();
  }
}
