package lockstep.storage;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * The copies of shards that a forced recovery did not choose. A server writes these files, but
 * never reads them, or deletes a complete one. Thread-safe; all methods but {@link #getFileCount}
 * block.
 */
public final class UnchosenFiles {
  private static final String PREFIX = "unchosen-";
  private static final String REPLICA_PREFIX = PREFIX + "shard-";

  /** A sync of the WAL can wait for any dirty data on the device, so little may accumulate. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  /** The content of a backup. */
  public interface Content {
    void writeTo(BackupArchive archive) throws IOException;
  }

  private final Disk disk;
  private volatile int fileCount;

  UnchosenFiles(Disk disk) {
    this.disk = disk;
  }

  /** Returns the number of files at the last {@link #countFiles}. */
  public int getFileCount() {
    return fileCount;
  }

  /** Updates {@link #getFileCount}, which falls when an operator removes files. */
  public synchronized void countFiles() throws IOException {
    fileCount =
        (int)
            disk.listFiles().stream()
                .filter(
                    name -> name.startsWith(PREFIX) && !name.endsWith(FileNames.TEMPORARY_SUFFIX))
                .count();
  }

  /** Deletes the partial files of earlier processes. Call it before {@link #writeReplica}. */
  void deleteTemporaryFiles() throws IOException {
    for (String name : disk.listFiles()) {
      if (name.startsWith(REPLICA_PREFIX) && name.endsWith(FileNames.TEMPORARY_SUFFIX)) {
        disk.deleteFile(name);
      }
    }
  }

  /** Returns once the backup of a replica is durable. Repeating the call replaces the file. */
  public void writeReplica(int shard, long incarnation, long replicaId, Content content)
      throws IOException {
    String name = REPLICA_PREFIX + shard + "-%x-%x.backup".formatted(incarnation, replicaId);
    String temporaryName = name + FileNames.TEMPORARY_SUFFIX;
    try (Disk.File file = disk.createFile(temporaryName);
        BackupArchive archive =
            new BackupArchive(
                new BufferedOutputStream(new SyncedOutput(file), MAX_UNSYNCED_BYTES))) {
      content.writeTo(archive);
    }
    disk.renameFile(temporaryName, name);
    disk.syncDirectory();
    countFiles();
  }

  /** Renames the file {@code name} of a quarantine. The caller syncs the directory. */
  void addQuarantinedFile(String name) throws IOException {
    disk.renameFile(name, PREFIX + name.substring(FileNames.QUARANTINE_PREFIX.length()));
    countFiles();
  }

  private static final class SyncedOutput extends OutputStream {
    private final Disk.File file;

    SyncedOutput(Disk.File file) {
      this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      file.write(file.getSize(), ByteBuffer.wrap(source, offset, length));
      file.sync();
    }
  }
}
