package lockstep.local;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One start of a server of a {@link LocalCluster}. */
interface ServerInstance {
  long getProcessId();

  boolean isRunning();

  /** Returns why the server stopped without {@link #kill}, or null if it has not. */
  @Nullable String describeFailure();

  void freeze() throws IOException;

  void resume() throws IOException;

  /** Stops the server after it has handed its shards over, and waits for that. */
  void terminate() throws IOException;

  /** Stops the server abruptly, even if it is frozen, and waits for that. Idempotent. */
  void kill() throws IOException;
}
