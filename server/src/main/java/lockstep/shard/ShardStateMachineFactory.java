package lockstep.shard;

import java.io.IOException;
import java.io.InputStream;
import lockstep.evaluation.Evaluator;

/** Creates the production state machines. */
public record ShardStateMachineFactory(ShardOptions options, Evaluator evaluator)
    implements StateMachineFactory {
  @Override
  public StateMachine createEmpty(int shard, int shardCount) {
    throw new UnsupportedOperationException("the state machine is not implemented yet");
  }

  @Override
  public StateMachine restore(int shard, int shardCount, InputStream snapshot) throws IOException {
    throw new UnsupportedOperationException("the state machine is not implemented yet");
  }
}
