package lockstep.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * Keeps stored data from other users. A directory that its group may write is a shared volume, on
 * which a server can restart under another user id, so that group keeps its access.
 */
public final class PrivateFiles {
  private static final String MODE_ATTRIBUTE = "unix:mode";
  private static final int SET_GROUP_ID = 02000;
  private static final int GROUP_WRITE = 020;

  private PrivateFiles() {}

  /** Creates {@code directory} with mode 0700, or 2770 inside a shared volume, unless it exists. */
  public static void createDirectory(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    Files.createDirectories(parent);
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (hasModeBits(parent, SET_GROUP_ID | GROUP_WRITE)) {
      setMode(directory, SET_GROUP_ID | 0770);
    }
  }

  /** Opens {@code file}, and gives it mode 0600, or 0660 in a shared volume, if this user may. */
  public static FileChannel openFile(Path file, OpenOption... options) throws IOException {
    int mode = hasModeBits(file.toAbsolutePath().resolveSibling("."), GROUP_WRITE) ? 0660 : 0600;
    FileChannel channel;
    try {
      channel =
          FileChannel.open(
              file,
              Set.of(options),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (AccessDeniedException denied) {
      // Its message is only the path.
      throw new AccessDeniedException(
          file.toString(),
          null,
          "permission denied; check the owner and mode of the file and its directory");
    }
    try {
      setMode(file, mode);
      return channel;
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  private static boolean hasModeBits(Path path, int bits) throws IOException {
    return ((int) Files.getAttribute(path, MODE_ATTRIBUTE) & bits) == bits;
  }

  private static void setMode(Path path, int mode) throws IOException {
    try {
      Files.setAttribute(path, MODE_ATTRIBUTE, mode);
    } catch (FileSystemException refused) {
      // Another user owns the file, or the mount fixes all modes. The server only needs to write.
    }
  }
}
