package lockstep.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An in-memory disk that can fail at any single operation. A failed sync marks the data clean
 * without storing it, as Linux does. A power loss keeps, drops or garbles each unsynced sector.
 */
final class FaultyDisk implements Disk {
  private static final int SECTOR_BYTES = 512;

  private Map<String, Inode> files = new TreeMap<>();
  private Map<String, Inode> durableFiles = new TreeMap<>();
  private int inodeCount;
  private int operationsUntilFailure = -1;
  private boolean failsPermanently;

  /** Fails the mutation after the next {@code operationCount}; a negative count fails none. */
  void failAfter(int operationCount, boolean isPermanent) {
    operationsUntilFailure = operationCount;
    failsPermanently = isPermanent;
  }

  private void countOperation() throws IOException {
    if (operationsUntilFailure == 0) {
      operationsUntilFailure = failsPermanently ? 0 : -1;
      throw new IOException("injected failure");
    }
    operationsUntilFailure--;
  }

  void losePower(Random random) {
    TreeSet<String> names = new TreeSet<>(files.keySet());
    names.addAll(durableFiles.keySet());
    Map<String, Inode> survivors = new TreeMap<>();
    for (String name : names) {
      Inode inode = (random.nextBoolean() ? files : durableFiles).get(name);
      if (inode != null) {
        survivors.put(name, inode);
      }
    }
    // A rename is atomic: the file cannot lose both its old and its new name.
    files.forEach(
        (name, inode) -> {
          if (durableFiles.containsValue(inode) && !survivors.containsValue(inode)) {
            survivors.put(name, inode);
          }
        });
    survivors.values().forEach(inode -> inode.losePower(random));
    files = survivors;
    durableFiles = new TreeMap<>(survivors);
  }

  /** Returns the live content of a file, for inspection or corruption in place. */
  byte[] getContent(String name) {
    return files.get(name).cached;
  }

  void setContent(String name, byte[] content) {
    files.get(name).cached = content.clone();
    files.get(name).durable = content.clone();
  }

  void removeFile(String name) {
    files.remove(name);
  }

  /** Gives the file another identity. */
  void replaceWithCopy(String name) {
    byte[] content = getContent(name);
    files.put(name, new Inode(++inodeCount));
    setContent(name, content);
  }

  /** Gives the file the content and the identity that it has in {@code backup}. */
  void restoreFile(String name, FaultyDisk backup) {
    files.put(name, new Inode(backup.files.get(name).number));
    setContent(name, backup.getContent(name));
  }

  /** Returns a disk with the same content, whose files have the same identities. */
  FaultyDisk cloneDisk() {
    FaultyDisk clone = new FaultyDisk();
    clone.inodeCount = inodeCount;
    files.forEach(
        (name, inode) -> {
          clone.files.put(name, clone.new Inode(inode.number));
          clone.setContent(name, inode.cached);
        });
    clone.durableFiles = new TreeMap<>(clone.files);
    return clone;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public Inode openFile(String name) throws IOException {
    if (!files.containsKey(name)) {
      throw new NoSuchFileException(name);
    }
    return files.get(name);
  }

  @Override
  public File createFile(String name) throws IOException {
    countOperation();
    files.put(name, new Inode(++inodeCount));
    return files.get(name);
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    countOperation();
    files.put(target, openFile(source));
    files.remove(source);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    countOperation();
    openFile(name);
    files.remove(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    countOperation();
    durableFiles = new TreeMap<>(files);
  }

  @Override
  public String getFileIdentity(String name) throws IOException {
    return "inode-" + openFile(name).number;
  }

  final class Inode implements File {
    private final int number;
    private final BitSet dirtySectors = new BitSet();
    private byte[] cached = {};
    private byte[] durable = {};

    Inode(int number) {
      this.number = number;
    }

    @Override
    public long getSize() {
      return cached.length;
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      if (offset + target.remaining() > cached.length) {
        throw new EOFException();
      }
      target.put(cached, (int) offset, target.remaining());
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      countOperation();
      int end = (int) offset + source.remaining();
      if (end > cached.length) {
        cached = Arrays.copyOf(cached, end);
      }
      source.get(cached, (int) offset, source.remaining());
      dirtySectors.set((int) offset / SECTOR_BYTES, (end + SECTOR_BYTES - 1) / SECTOR_BYTES);
    }

    @Override
    public void sync() throws IOException {
      try {
        countOperation();
      } catch (IOException failure) {
        if (!failsPermanently) {
          dirtySectors.clear();
        }
        throw failure;
      }
      durable = Arrays.copyOf(durable, cached.length);
      dirtySectors.stream().forEach(this::storeSector);
      dirtySectors.clear();
    }

    private void storeSector(int sector) {
      int start = sector * SECTOR_BYTES;
      System.arraycopy(
          cached, start, durable, start, Math.min(SECTOR_BYTES, cached.length - start));
    }

    private void losePower(Random random) {
      durable = Arrays.copyOf(durable, cached.length);
      double lossRate = new double[] {0, 0.03, 0.2, 1}[random.nextInt(4)];
      for (int sector : dirtySectors.stream().toArray()) {
        if (random.nextDouble() >= lossRate) {
          storeSector(sector);
        } else if (random.nextBoolean()) {
          durable[sector * SECTOR_BYTES] ^= (byte) random.nextInt(256);
        }
      }
      dirtySectors.clear();
      cached = durable.clone();
    }

    @Override
    public void close() {}
  }
}
