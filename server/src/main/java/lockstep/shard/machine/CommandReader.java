package lockstep.shard.machine;

import java.util.ArrayDeque;
import java.util.List;
import lockstep.shard.link.Effects;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.object.RecordPrefetch;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.wire.WireReader;

/** Decodes the commands of an entry in batches, and prefetches the objects that a batch writes. */
final class CommandReader {
  private static final int MAX_BATCH_COMMANDS = 4 * RecordPrefetch.BATCH_SIZE;

  private final ShardState state;
  private final WireReader reader;
  private final ArrayDeque<Command> commands = new ArrayDeque<>();
  private final RecordPrefetch prefetch = new RecordPrefetch();

  CommandReader(ShardState state, WireReader reader) {
    this.state = state;
    this.reader = reader;
  }

  boolean hasRemaining() {
    return !commands.isEmpty() || reader.hasRemaining();
  }

  Command readCommand() {
    if (commands.isEmpty()) {
      while (reader.hasRemaining() && commands.size() < MAX_BATCH_COMMANDS && !prefetch.isFull()) {
        Command command = Command.CODEC.read(reader);
        addWrittenNames(command);
        commands.addLast(command);
      }
      prefetch.loadObjects(state.objects);
    }
    return commands.removeFirst();
  }

  private void addWrittenNames(Command command) {
    if (command instanceof Command.Swap swap) {
      prefetch.addName(swap.name());
    } else if (command instanceof Command.Commit commit) {
      addWrittenNames(commit.outcome().effects());
    } else if (command instanceof Command.Execute execute) {
      addWrittenNames(execute.execution().localEffects());
    } else if (command instanceof Command.Receive receive) {
      LinkCommand.Decision decision = receive.command().asDecision();
      if (decision != null) {
        addWrittenNames(decision.apply().effects());
      }
    }
  }

  private void addWrittenNames(Effects effects) {
    List<ObjectWrite> writes = effects.writes();
    for (int index = 0; index < writes.size(); index++) {
      prefetch.addName(writes.get(index).name());
    }
  }
}
