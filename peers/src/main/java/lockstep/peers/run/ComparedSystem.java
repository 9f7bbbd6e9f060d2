package lockstep.peers.run;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A system under test, for one run. Its clients end with the process. */
public interface ComparedSystem {
  /** Starts the servers, connects to them and loads the data. */
  void start() throws Exception;

  /** Starts one operation. Each {@code caller} has at most one in flight. */
  CompletableFuture<?> startOperation(int caller, long index);

  /** Returns the server that leads the hot counter. */
  default int findLeader() {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " has no failover run");
  }

  /** Checks the state after {@code successCount} operations; returns "ok" or the violations. */
  String audit(long successCount) throws Exception;

  /** Makes the client stop waiting for {@code node}, as a perfect failure detector would. */
  default void disconnectNode(int node) throws IOException {
    throw new UnsupportedOperationException("this peer runs no row with a frozen node");
  }
}
