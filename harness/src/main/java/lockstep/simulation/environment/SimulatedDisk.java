package lockstep.simulation.environment;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import lockstep.storage.Disk;
import org.jspecify.annotations.Nullable;

/** A data directory in memory that makes no promise beyond those of {@link Disk}. */
public final class SimulatedDisk {

  /** The files of a disk at one moment. */
  public static final class Image {
    private final Map<String, Inode> files = new TreeMap<>();

    private final long logSyncCount;

    private Image(long logSyncCount) {
      this.logSyncCount = logSyncCount;
    }

    /** Returns {@link SimulatedDisk#getLogSyncCount} at the capture. */
    public long getLogSyncCount() {
      return logSyncCount;
    }
  }

  /** An error that a fault injected. */
  private static final class InjectedException extends IOException {
    private static final long serialVersionUID = 1;

    InjectedException(String message) {
      super(message);
    }
  }

  private final Scheduler scheduler;
  private final long maxSyncLatency;
  private final Map<String, Inode> files = new TreeMap<>();
  private final Map<String, Inode> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, Inode>>> unsyncedDirectoryChanges = new ArrayList<>();
  private long nextIdentity = 1;
  private long logSyncCount;
  private long extraDelay;
  private long fixedDelay;
  private long stallEndTime;
  private boolean isFull;
  private int syncsUntilFailure;

  private boolean canSyncBlock;
  private int callsUntilInterruption;
  private @Nullable Runnable interruption;

  public SimulatedDisk(Scheduler scheduler, long maxSyncLatency) {
    this.scheduler = scheduler;
    this.maxSyncLatency = maxSyncLatency;
  }

  /** Returns the disk as {@code process} sees it. Once that is dead, every call throws. */
  public Disk mount(SimulatedProcess process) {

    return new Mount(process);
  }

  /**
   * Creates a thread whose syncs of files from {@link Disk#openFile} can take virtual time, during
   * which every other thread runs. All threads share one real thread, so its tasks must hold no
   * lock during those.
   */
  public Executor createSyncingThread(SimulatedProcess process) {
    Executor thread = process.createThread(this::drawLatency);
    return task ->
        thread.execute(
            () -> {
              canSyncBlock = true;
              try {
                task.run();
              } finally {
                canSyncBlock = false;
              }
            });
  }

  /** Returns how long the next storage task waits for the device. */
  public long drawLatency() {
    long latency = fixedDelay + scheduler.getRandom().nextLong(maxSyncLatency + extraDelay);
    if (latency > maxSyncLatency) {
      stallEndTime = Math.max(stallEndTime, scheduler.getTime() + latency);
    }
    return latency;
  }

  /** Returns whether a task still waits because of {@link #setExtraDelay}, which may have ended. */
  public boolean isStalled() {
    return scheduler.getTime() < stallEndTime;
  }

  /** Adds a random delay of up to {@code nanos} to each storage task. */
  public void setExtraDelay(long nanos) {
    extraDelay = nanos;
  }

  /** Adds exactly {@code nanos} to each storage task. */
  public void setFixedDelay(long nanos) {
    fixedDelay = nanos;
  }

  /** While {@code isFull}, a write that extends a file stops at a random offset and fails. */
  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Makes sync number {@code syncCount} from now fail, of a file or the directory; 0 for none. */
  public void failSync(int syncCount) {
    syncsUntilFailure = syncCount;
  }

  private boolean isSyncFailing() {
    return syncsUntilFailure > 0 && --syncsUntilFailure == 0;
  }

  /** Returns whether {@code error} or one of its causes is an injected disk error. */
  public static boolean isInjected(@Nullable Throwable error) {
    return error != null && (error instanceof InjectedException || isInjected(error.getCause()));
  }

  /** Runs {@code action} just before or after one of the next {@code callCount} changes. */
  public void interruptCall(int callCount, @Nullable Runnable action) {
    callsUntilInterruption = scheduler.getRandom().nextInt(2 * callCount);
    interruption = action;
  }

  /** Keeps an arbitrary subset of the unsynced sectors and of the unsynced directory changes. */
  public void losePower() {
    SplittableRandom random = scheduler.getRandom();
    double probability = random.nextInt(3) * 0.45;
    unsyncedDirectoryChanges.removeIf(change -> random.nextDouble() >= probability);
    persistDirectoryChanges();
    Set<Inode> survivors = new LinkedHashSet<>(durableFiles.values());
    survivors.forEach(inode -> inode.losePower(random));
    files.clear();
    files.putAll(durableFiles);
  }

  private void persistDirectoryChanges() {
    unsyncedDirectoryChanges.forEach(change -> change.accept(durableFiles));
    unsyncedDirectoryChanges.clear();
  }

  /** Returns how many syncs of files from {@link Disk#openFile} have ever succeeded. */
  public long getLogSyncCount() {
    return logSyncCount;
  }

  public List<String> listFileNames() {
    return new ArrayList<>(files.keySet());
  }

  public long countFileBytes() {
    return files.values().stream().mapToLong(Inode::getSize).sum();
  }

  public Image captureImage() {
    Image image = new Image(logSyncCount);
    files.forEach((name, inode) -> image.files.put(name, inode.copy(inode.identity)));
    return image;
  }

  /** Replaces all files with {@code image}: as a copy or, {@code isInPlace}, with no trace. */
  public void restoreImage(Image image, boolean isInPlace) {
    erase();
    image.files.forEach(
        (name, inode) -> files.put(name, inode.copy(isInPlace ? inode.identity : nextIdentity++)));
    durableFiles.putAll(files);
  }

  /** Deletes the files whose names start with {@code prefix}; returns whether there were any. */
  public boolean deleteFiles(String prefix) {
    durableFiles.keySet().removeIf(name -> name.startsWith(prefix));
    return files.keySet().removeIf(name -> name.startsWith(prefix));
  }

  public void erase() {
    files.clear();
    durableFiles.clear();
    unsyncedDirectoryChanges.clear();
  }

  /** Flips the lowest bit of the byte at {@code offset} in the file {@code name}. */
  public void flipBit(String name, int offset) {
    Objects.requireNonNull(files.get(name), name).flipBit(offset, 0);
  }

  /**
   * Flips one bit in the used part of a random file; returns a description.
   *
   * @param canHitLastAppend whether to include the last write of a log, which then looks torn
   */
  public String flipRandomBit(boolean canHitLastAppend) {
    return damageRandomFile(
        canHitLastAppend ? Inode::getUsedSize : Inode::getSizeBeforeLastAppend,
        (inode, offset) -> inode.flipBit(offset, scheduler.getRandom().nextInt(Byte.SIZE)));
  }

  /** Cuts a random file within its used part; returns a description. */
  public String truncateRandomFile() {
    return damageRandomFile(Inode::getUsedSize, Inode::truncate);
  }

  private String damageRandomFile(
      ToLongFunction<Inode> offsetLimit, ObjLongConsumer<Inode> damage) {
    List<Map.Entry<String, Inode>> candidates =
        files.entrySet().stream()
            .filter(file -> offsetLimit.applyAsLong(file.getValue()) > 0)
            .toList();
    if (candidates.isEmpty()) {
      return "no file";
    }
    Map.Entry<String, Inode> file = scheduler.drawElement(candidates);
    long usedSize = offsetLimit.applyAsLong(file.getValue());
    long offset = scheduler.getRandom().nextLong(usedSize);
    if (scheduler.getRandom().nextBoolean()) {
      // Headers are at the start of a block, and most of a padded block is empty.
      offset = Math.min(usedSize - 1, offset - offset % 4096 + offset % 128);
    }
    damage.accept(file.getValue(), offset);
    return file.getKey() + " at offset " + offset + " of " + usedSize;
  }

  private final class Mount implements Disk {
    private final SimulatedProcess process;

    Mount(SimulatedProcess process) {
      this.process = process;
    }

    void checkAlive() {
      if (!process.isAlive()) {
        throw new ProcessKilledError();
      }
    }

    /** Called before and after each change. */
    void passInterruptionPoint() {
      checkAlive();
      Runnable action = interruption;
      if (action != null && callsUntilInterruption-- == 0) {
        interruption = null;
        action.run();
        checkAlive();
      }
    }

    private Inode getInode(String name) throws NoSuchFileException {
      checkAlive();
      Inode inode = files.get(name);
      if (inode == null) {
        throw new NoSuchFileException(name);
      }
      return inode;
    }

    private void changeDirectory(Consumer<Map<String, Inode>> change) {
      passInterruptionPoint();
      change.accept(files);
      unsyncedDirectoryChanges.add(change);
      passInterruptionPoint();
    }

    @Override
    public List<String> listFiles() {
      checkAlive();
      return listFileNames();
    }

    @Override
    public File openFile(String name) throws IOException {
      return new OpenFile(this, getInode(name), false);
    }

    @Override
    public File createFile(String name) {
      Inode inode = new Inode(nextIdentity++);
      changeDirectory(directory -> directory.put(name, inode));
      return new OpenFile(this, inode, true);
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
      Inode inode = getInode(source);
      changeDirectory(
          directory -> {
            // After a power loss has dropped an earlier rename, the inode has another name.
            if (!directory.remove(source, inode)) {
              directory.values().remove(inode);
            }
            directory.put(target, inode);
          });
    }

    @Override
    public void deleteFile(String name) throws IOException {
      Inode inode = getInode(name);
      changeDirectory(directory -> directory.remove(name, inode));
    }

    @Override
    public void syncDirectory() throws IOException {
      passInterruptionPoint();
      if (isSyncFailing()) {
        throw new InjectedException("Input/output error in a directory sync");
      }
      persistDirectoryChanges();
      passInterruptionPoint();
    }

    @Override
    public String getFileIdentity(String name) throws IOException {
      return "inode-" + getInode(name).identity;
    }
  }

  private final class OpenFile implements Disk.File {
    private final Mount mount;
    private final Inode inode;
    private final boolean isNew;
    private boolean isClosed;

    OpenFile(Mount mount, Inode inode, boolean isNew) {
      this.isNew = isNew;
      this.mount = mount;
      this.inode = inode;
    }

    private void checkOpen() throws ClosedChannelException {
      mount.checkAlive();
      if (isClosed) {
        throw new ClosedChannelException();
      }
    }

    @Override
    public long getSize() throws IOException {
      checkOpen();
      return inode.getSize();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      if (offset + target.remaining() > getSize()) {
        throw new EOFException(
            "cannot read "
                + target.remaining()
                + " bytes at offset "
                + offset
                + " of "
                + getSize());
      }
      inode.read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      checkOpen();
      mount.passInterruptionPoint();
      if (isFull && source.hasRemaining() && offset + source.remaining() > inode.getSize()) {
        inode.write(
            offset, source.slice().limit(scheduler.getRandom().nextInt(source.remaining())));
        throw new InjectedException("No space left on device");
      }
      inode.write(offset, source);
      mount.passInterruptionPoint();
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      if (canSyncBlock && !isNew && scheduler.getRandom().nextBoolean()) {
        canSyncBlock = false;
        scheduler.blockCurrentTask(scheduler.getRandom().nextLong(maxSyncLatency));
        canSyncBlock = true;
      }
      mount.passInterruptionPoint();
      if (isSyncFailing()) {
        inode.syncPartially(scheduler.getRandom());
        throw new InjectedException("Input/output error in a file sync");
      }
      inode.sync();
      logSyncCount += isNew ? 0 : 1;
      mount.passInterruptionPoint();
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
