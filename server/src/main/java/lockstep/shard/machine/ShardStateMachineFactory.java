package lockstep.shard.machine;

import java.io.IOException;
import java.io.InputStream;
import lockstep.evaluation.Evaluator;
import lockstep.shard.ShardOptions;
import lockstep.shard.StateMachine;
import lockstep.shard.StateMachineFactory;
import lockstep.shard.state.ShardState;

/** Creates the production state machines. */
public record ShardStateMachineFactory(ShardOptions options, Evaluator evaluator)
    implements StateMachineFactory {
  @Override
  public StateMachine createEmpty(int shard, int shardCount) {
    return new ShardStateMachine(new ShardState(shard, shardCount), options, evaluator);
  }

  @Override
  public StateMachine restore(int shard, int shardCount, InputStream snapshot) throws IOException {
    ShardState state = new ShardState(shard, shardCount);
    state.restoreSnapshot(snapshot);
    return new ShardStateMachine(state, options, evaluator);
  }

  /** Returns the heap that a replica with {@code state} counts toward {@code max-state-size}. */
  public static long estimateHeapBytes(ShardState state) {
    return ShardStateMachine.computeStatistics(state).estimateHeapBytes();
  }
}
