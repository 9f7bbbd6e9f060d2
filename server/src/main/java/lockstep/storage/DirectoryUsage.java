package lockstep.storage;

import java.io.IOException;
import java.nio.file.NoSuchFileException;

/**
 * The sizes of the files in a data directory.
 *
 * @param activeBytes the segments of topics, the WAL, and temporary files
 * @param inactiveBytes the quarantine, and the {@link UnchosenFiles}
 */
public record DirectoryUsage(
    long activeBytes, long inactiveBytes, long snapshotBytes, int fileCount) {
  /** Reads the sizes of the files of {@code disk}. Blocks. */
  public static DirectoryUsage measureFiles(Disk disk) throws IOException {
    long activeBytes = 0;
    long inactiveBytes = 0;
    long snapshotBytes = 0;
    int fileCount = 0;
    for (String name : disk.listFiles()) {
      fileCount++;
      if (name.startsWith(FileNames.QUARANTINE_PREFIX) || name.startsWith("unchosen-")) {
        inactiveBytes += readSize(disk, name);
      } else if (name.startsWith("topic-")
          || name.startsWith("wal-")
          || name.endsWith(FileNames.TEMPORARY_SUFFIX)) {
        activeBytes += readSize(disk, name);
      } else if (name.startsWith("snapshot-")) {
        snapshotBytes += readSize(disk, name);
      }
    }
    return new DirectoryUsage(activeBytes, inactiveBytes, snapshotBytes, fileCount);
  }

  private static long readSize(Disk disk, String name) throws IOException {
    try (Disk.File file = disk.openFile(name)) {
      return file.getSize();
    } catch (NoSuchFileException deletedMeanwhile) {
      return 0;
    }
  }
}
