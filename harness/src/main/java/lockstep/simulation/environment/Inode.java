package lockstep.simulation.environment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The content of one file, as readers see it and as it is on the device. Both are arrays of
 * immutable sectors, so copies are cheap.
 */
final class Inode {
  private static final int SECTOR_BYTES = 512;
  private static final byte[] ZERO_SECTOR = new byte[SECTOR_BYTES];

  /** A sector that was written since the last sync, and the file's size after that write. */
  private record DirtySector(int index, byte[] content, long fileSize) {}

  private static final class Content {
    byte[][] sectors = new byte[0][];
    long size;

    byte[] getSector(int index) {
      return index < sectors.length && sectors[index] != null ? sectors[index] : ZERO_SECTOR;
    }

    void setSector(int index, byte[] content) {
      if (index >= sectors.length) {
        sectors = Arrays.copyOf(sectors, Math.max(2 * sectors.length, index + 1));
      }
      sectors[index] = content;
    }

    /** Sets the size and zeroes everything beyond it. */
    void truncate(long newSize) {
      int index = (int) (newSize / SECTOR_BYTES);
      byte[] last = getSector(index).clone();
      Arrays.fill(last, (int) (newSize % SECTOR_BYTES), SECTOR_BYTES, (byte) 0);
      sectors = Arrays.copyOf(sectors, index + 1);
      sectors[index] = last;
      size = newSize;
    }

    Content copy() {
      Content copy = new Content();
      copy.sectors = sectors.clone();
      copy.size = size;
      return copy;
    }
  }

  final long identity;
  private final List<DirtySector> dirtySectors = new ArrayList<>();
  private Content cached = new Content();
  private Content durable = new Content();

  private int syncCount;
  private long lastSyncedWriteOffset;

  Inode(long identity) {
    this.identity = identity;
  }

  /** Returns a synced file with this content and {@code newIdentity}. */
  Inode copy(long newIdentity) {
    Inode copy = new Inode(newIdentity);
    copy.cached = cached.copy();
    copy.durable = cached.copy();
    copy.syncCount = syncCount;
    copy.lastSyncedWriteOffset = lastSyncedWriteOffset;
    return copy;
  }

  long getSize() {
    return cached.size;
  }

  /** Returns the offset of the end of the last sector that is not all zeroes. */
  long getUsedSize() {
    int count = cached.sectors.length;
    while (count > 0 && Arrays.equals(cached.getSector(count - 1), ZERO_SECTOR)) {
      count--;
    }
    return Math.min(cached.size, (long) count * SECTOR_BYTES);
  }

  void read(long offset, ByteBuffer target) {
    for (long position = offset; target.hasRemaining(); ) {
      int start = (int) (position % SECTOR_BYTES);
      int length = Math.min(SECTOR_BYTES - start, target.remaining());
      target.put(cached.getSector((int) (position / SECTOR_BYTES)), start, length);
      position += length;
    }
  }

  void write(long offset, ByteBuffer source) {
    byte[] sector = new byte[SECTOR_BYTES];
    for (long position = offset; source.hasRemaining(); ) {
      int index = (int) (position / SECTOR_BYTES);
      int start = (int) (position % SECTOR_BYTES);
      int length = Math.min(SECTOR_BYTES - start, source.remaining());
      if (length < SECTOR_BYTES) {
        System.arraycopy(cached.getSector(index), 0, sector, 0, SECTOR_BYTES);
      }
      source.get(sector, start, length);
      position += length;
      byte[] content = Arrays.equals(sector, ZERO_SECTOR) ? ZERO_SECTOR : sector.clone();
      cached.setSector(index, content);
      cached.size = Math.max(cached.size, position);
      dirtySectors.add(new DirtySector(index, content, cached.size));
    }
  }

  /** Returns where the last synced write starts if the file is a log, and else its used size. */
  long getSizeBeforeLastAppend() {
    return syncCount > 1 ? Math.min(lastSyncedWriteOffset, getUsedSize()) : getUsedSize();
  }

  void sync() {
    int firstIndex = Integer.MAX_VALUE;
    for (DirtySector sector : dirtySectors) {
      durable.setSector(sector.index, sector.content);
      if (sector.content != ZERO_SECTOR) {
        firstIndex = Math.min(firstIndex, sector.index);
      }
    }
    if (firstIndex != Integer.MAX_VALUE) {
      lastSyncedWriteOffset = (long) firstIndex * SECTOR_BYTES;
    }
    syncCount++;
    dirtySectors.clear();
    durable.size = cached.size;
  }

  /**
   * Persists an arbitrary part of the dirty sectors, some of them torn, and marks all as clean.
   * Readers still see the others until the next power loss, as on Linux after a failed sync.
   */
  void syncPartially(SplittableRandom random) {
    int prefixLength = random.nextBoolean() ? random.nextInt(dirtySectors.size() + 1) : 0;
    double probability = random.nextInt(3) * 0.45;
    for (int position = 0; position < dirtySectors.size(); position++) {
      DirtySector sector = dirtySectors.get(position);
      if (position < prefixLength || random.nextDouble() < probability) {
        byte[] content = sector.content;
        if (random.nextInt(16) == 0) {
          content = durable.getSector(sector.index).clone();
          System.arraycopy(sector.content, 0, content, 0, random.nextInt(SECTOR_BYTES));
        }
        durable.setSector(sector.index, content);
      }
    }
    if (!dirtySectors.isEmpty() && random.nextInt(4) > 0) {
      durable.size = dirtySectors.get(random.nextInt(dirtySectors.size())).fileSize;
    }
    dirtySectors.clear();
  }

  void losePower(SplittableRandom random) {
    syncPartially(random);
    durable.truncate(durable.size);
    cached = durable.copy();
  }

  void flipBit(long offset, int bit) {
    int index = (int) (offset / SECTOR_BYTES);
    for (Content content : List.of(cached, durable)) {
      byte[] sector = content.getSector(index).clone();
      sector[(int) (offset % SECTOR_BYTES)] ^= (byte) (1 << bit);
      content.setSector(index, sector);
    }
  }

  void truncate(long size) {
    sync();
    cached.truncate(size);
    durable.truncate(size);
  }
}
