package lockstep.shard.machine;

import java.io.IOException;
import java.io.InputStream;
import lockstep.evaluation.Evaluator;
import lockstep.shard.ShardOptions;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachine;
import lockstep.shard.StateMachineFactory;
import lockstep.shard.legacy.LegacyState;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Creates the production state machines. */
public record ShardStateMachineFactory(ShardOptions options, Evaluator evaluator)
    implements StateMachineFactory {
  @Override
  public StateMachine createEmpty(int shard, int shardCount) {
    ShardState state = new ShardState(shard, shardCount);
    return new ShardStateMachine(state, new LegacyState(state), options, evaluator);
  }

  @Override
  public StateMachine restore(int shard, int shardCount, InputStream snapshot) throws IOException {
    ShardState state = new ShardState(shard, shardCount);
    return new ShardStateMachine(state, restoreState(state, snapshot), options, evaluator);
  }

  /** Returns the state in {@code snapshot}, converted to the current format. */
  public static ShardState readState(int shard, int shardCount, InputStream snapshot)
      throws IOException {
    ShardState state = new ShardState(shard, shardCount);
    LegacyState legacy = restoreState(state, snapshot);
    if (legacy != null) {
      legacy.convertState();
    }
    return state;
  }

  /** Returns null if the log continues in the current format. */
  private static @Nullable LegacyState restoreState(ShardState state, InputStream input)
      throws IOException {
    SnapshotReader snapshot = new SnapshotReader(input);
    int formatVersion = snapshot.readHeader(state.shard, state.shardCount);
    if (formatVersion <= LegacyState.LAST_FORMAT_VERSION) {
      LegacyState legacy = new LegacyState(state);
      legacy.restoreTables(snapshot, formatVersion);
      return legacy;
    }
    state.version = Math.max(state.version, formatVersion);
    state.restoreTables(snapshot);
    return null;
  }

  /** Returns what a replica with {@code state} would report. */
  public static ShardStatistics computeStatistics(ShardState state) {
    return ShardStateMachine.computeStatistics(state);
  }

  /** Returns the live state of {@code machine}, which such a factory has created, for reading. */
  public static ShardState getState(StateMachine machine) {
    return ((ShardStateMachine) machine).getState();
  }
}
