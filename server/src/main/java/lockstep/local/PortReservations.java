package lockstep.local;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the local clusters of other processes off the ports of this one, which look free while
 * their server is down. A reservation locks one byte of a shared file until the process ends.
 */
final class PortReservations {
  private static final Map<Integer, FileLock> LOCKS = new HashMap<>();
  private static @Nullable FileChannel channel;

  private PortReservations() {}

  /** Throws if another process has reserved {@code port}. */
  static synchronized void reservePort(int port) throws IOException {
    if (LOCKS.containsKey(port)) {
      return;
    }
    if (channel == null) {
      String name = "lockstep-ports-" + System.getProperty("user.name") + ".lock";
      Path file = Path.of(System.getProperty("java.io.tmpdir"), name);
      channel = new RandomAccessFile(file.toFile(), "rw").getChannel();
    }
    FileLock lock = channel.tryLock(port, 1, /* shared= */ false);
    if (lock == null) {
      throw new IOException("port " + port + " belongs to the local cluster of another process");
    }
    LOCKS.put(port, lock);
  }
}
