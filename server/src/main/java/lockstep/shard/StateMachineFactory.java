package lockstep.shard;

import java.io.IOException;
import java.io.InputStream;

/** Creates the state machines of a node. Thread-safe. */
public interface StateMachineFactory {
  StateMachine createEmpty(int shard, int shardCount);

  /** Reads what {@link StateMachine.Snapshot#writeTo} wrote. */
  StateMachine restore(int shard, int shardCount, InputStream snapshot) throws IOException;
}
