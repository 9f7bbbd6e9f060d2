package lockstep.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A node's data directory, with POSIX durability: after a power loss, written bytes are certain to
 * exist only if their file was synced, and a creation, rename or deletion only if the directory
 * was. The directory is flat. Thread-safe. The simulator and the file system each implement it.
 */
public interface Disk {
  /** Returns the names of all files, sorted. */
  List<String> listFiles() throws IOException;

  /** Opens an existing file for reading and writing. */
  File openFile(String name) throws IOException;

  /** Creates an empty file, replacing any file of that name. */
  File createFile(String name) throws IOException;

  /**
   * Makes {@code target} a file with the content of {@code source}, replacing any file of that
   * name, and syncs that content. Where the file system allows, it takes no space, and a later
   * write then changes both.
   */
  default void linkFile(String source, String target) throws IOException {
    try (File input = openFile(source);
        File output = createFile(target)) {
      long size = input.getSize();
      for (long offset = 0; offset < size; ) {
        ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(size - offset, 256 << 10));
        input.read(offset, chunk);
        output.write(offset, chunk.clear());
        offset += chunk.capacity();
      }
      output.sync();
    }
  }

  /** Renames atomically, replacing any file named {@code target}. */
  void renameFile(String source, String target) throws IOException;

  /** Deletes a file. Handles that are open stay usable. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** Returns a token that survives writes, renames and reboots, and differs in a copy. */
  String getFileIdentity(String name) throws IOException;

  /** An open file. */
  interface File extends Closeable {
    long getSize() throws IOException;

    /** Fills {@code target} from {@code offset}, or throws {@link java.io.EOFException}. */
    void read(long offset, ByteBuffer target) throws IOException;

    /** Writes all of {@code source} at {@code offset}, extending the file if necessary. */
    void write(long offset, ByteBuffer source) throws IOException;

    /** Makes the file's content and size durable. */
    void sync() throws IOException;
  }
}
