package lockstep.storage;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * A view of a data directory in which no file counts as a copy, and a quarantined file has its
 * former name. It lets the ordinary readers open files that a server has refused.
 */
record UncheckedDisk(Disk disk) implements Disk {
  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles().stream()
        .map(
            name ->
                name.startsWith(FileNames.QUARANTINE_PREFIX)
                    ? name.substring(FileNames.QUARANTINE_PREFIX.length())
                    : name)
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public File openFile(String name) throws IOException {
    try {
      return disk.openFile(name);
    } catch (NoSuchFileException missing) {
      return disk.openFile(FileNames.QUARANTINE_PREFIX + name);
    }
  }

  @Override
  public String getFileIdentity(String name) {
    return FileIdentities.ANY_IDENTITY;
  }

  @Override
  public File createFile(String name) {
    throw createReadOnlyException();
  }

  @Override
  public void renameFile(String source, String target) {
    throw createReadOnlyException();
  }

  @Override
  public void deleteFile(String name) {
    throw createReadOnlyException();
  }

  @Override
  public void syncDirectory() {
    throw createReadOnlyException();
  }

  private static UnsupportedOperationException createReadOnlyException() {
    return new UnsupportedOperationException("this view of the data directory is read-only");
  }
}
