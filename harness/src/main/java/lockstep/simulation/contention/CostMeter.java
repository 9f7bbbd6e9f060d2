package lockstep.simulation.contention;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LeaderContext;
import lockstep.shard.LinkMessage;
import lockstep.shard.ShardLeader;
import lockstep.shard.StateMachine;
import lockstep.shard.StateMachineFactory;
import lockstep.shard.state.Command;
import lockstep.simulation.cluster.ForwardingLeader;
import lockstep.simulation.cluster.ForwardingStateMachine;
import lockstep.wire.WireReader;

/** Creates production state machines whose leaders count their inputs and their log. */
final class CostMeter implements StateMachineFactory {
  /** The keys that have moved, according to the leaders' logs. */
  final Map<ObjectName, Integer> poolsByKey = new HashMap<>();

  private final StateMachineFactory factory;
  private final Runnable onInput;

  /** The counts of each cost, by the type of the message or command. */
  private final Map<Cost, SortedMap<String, Long>> counts = new TreeMap<>();

  /** {@code onInput} runs on a leader's loop before each message that it handles. */
  CostMeter(StateMachineFactory factory, Runnable onInput) {
    this.factory = factory;
    this.onInput = onInput;
  }

  /** Returns the counts since the last call. */
  Map<Cost, SortedMap<String, Long>> takeCounts() {
    Map<Cost, SortedMap<String, Long>> takenCounts = new TreeMap<>(counts);
    counts.clear();
    return takenCounts;
  }

  private void addCount(Cost cost, String type, long count) {
    counts.computeIfAbsent(cost, unused -> new TreeMap<>()).merge(type, count, Long::sum);
  }

  @Override
  public StateMachine createEmpty(int shard, int shardCount) {
    return addMeter(factory.createEmpty(shard, shardCount));
  }

  @Override
  public StateMachine restore(int shard, int shardCount, InputStream snapshot) throws IOException {
    return addMeter(factory.restore(shard, shardCount, snapshot));
  }

  private StateMachine addMeter(StateMachine machine) {
    return new ForwardingStateMachine(machine) {
      @Override
      public ShardLeader startLeading(LeaderContext context) {
        return new MeteredLeader(delegate.startLeading(context));
      }
    };
  }

  private final class MeteredLeader extends ForwardingLeader {
    MeteredLeader(ShardLeader leader) {
      super(leader);
    }

    @Override
    public void handleClientMessage(ClientEndpoint client, ClientMessage.ShardMessage message) {
      countInput(Cost.CLIENT_MESSAGES, message);
      leader.handleClientMessage(client, message);
    }

    @Override
    public void handleLinkMessage(int sourceShard, LinkMessage message) {
      countInput(Cost.LINK_MESSAGES, message);
      leader.handleLinkMessage(sourceShard, message);
    }

    private void countInput(Cost cost, Object message) {
      addCount(cost, message.getClass().getSimpleName(), 1);
      onInput.run();
    }

    @Override
    public byte[] takeEntry() {
      byte[] entry = leader.takeEntry();
      addCount(Cost.ENTRIES, "Entry", 1);
      WireReader reader = new WireReader(entry);
      while (reader.hasRemaining()) {
        int startOffset = reader.getOffset();
        Command command = Command.CODEC.read(reader);
        if (command instanceof Command.MoveOut move) {
          poolsByKey.put(move.key(), move.pool());
        } else if (command instanceof Command.MoveBack move) {
          poolsByKey.remove(move.key());
        }
        String type = command.getClass().getSimpleName();
        addCount(Cost.COMMANDS, type, 1);
        addCount(Cost.LOG_BYTES, type, reader.getOffset() - startOffset);
      }
      return entry;
    }
  }
}
