package lockstep.node;

import java.io.IOException;

/** One server. */
public final class Node {
  private Node() {}

  /** Opens the data directory, blocking while it reads the WAL, and starts listening. */
  @SuppressWarnings("DoNotCallSuggester")
  public static Node start(NodeOptions options, NodeEnvironment environment) throws IOException {
    throw new IOException("replication is not implemented");
  }

  /** Stops listening and closes the files. Call it after the environment's threads have stopped. */
  public void close() throws IOException {}
}
