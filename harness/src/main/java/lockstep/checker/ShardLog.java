package lockstep.checker;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.state.StateRecovery;
import lockstep.storage.LostRange;
import org.jspecify.annotations.Nullable;

/**
 * All that has led to the state of a shard.
 *
 * @param seed the snapshot that a restore started the shard from, or null if it started empty
 */
public record ShardLog(int shard, int shardCount, byte @Nullable [] seed, List<Step> steps) {

  /** One change of the state. */
  public sealed interface Step {
    void applyTo(ShardState state);
  }

  /** A command of a log entry. */
  public record LoggedCommand(Command command) implements Step {
    @Override
    public void applyTo(ShardState state) {
      command.applyTo(state);
    }
  }

  /** A forced recovery, which changes the state outside the log. */
  public record EpochStart(int epoch) implements Step {
    @Override
    public void applyTo(ShardState state) {
      StateRecovery.startEpoch(state, epoch);
    }
  }

  /** The deletion of damaged blocks of a topic by a forced recovery. */
  public record DroppedBlocks(LostRange range, int clusterVersion) implements Step {
    @Override
    public void applyTo(ShardState state) {
      StateRecovery.dropBlocks(state, range, clusterVersion);
    }
  }

  /** A forced recovery without a surviving copy, before its {@link EpochStart}. */
  public record StateLoss() implements Step {
    @Override
    public void applyTo(ShardState state) {
      state.movedKeys.markStateLost();
    }
  }

  /** Returns the state before the first step. */
  ShardState createFirstState() {
    return seed == null ? new ShardState(shard, shardCount) : readState(seed);
  }

  ShardState readState(byte[] snapshot) {
    try {
      return ShardStateMachineFactory.readState(
          shard, shardCount, new ByteArrayInputStream(snapshot));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
