package lockstep.shard.leader.topic;

import java.util.function.IntSupplier;
import lockstep.memory.TopicPressure;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;
import lockstep.shard.topic.BlockDrop;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.SegmentDrop;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicLayout;
import lockstep.shard.topic.TopicTable;
import lockstep.storage.LostRange;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/** Runs the operations of clients on topics, and stamps new values. */
public final class TopicLeader {
  private static final int TICKS_PER_CHECK = 4;
  private static final Result DONE = new Result.Done();

  /** The result of a request, and the change that it makes. */
  private record Answer(Result result, @Nullable TopicCommand change) {
    Answer(Result result) {
      this(result, null);
    }
  }

  public final TopicRequests requests;

  private final Term term;
  private final IntSupplier version;
  private final TopicTable table;
  private final ChannelTable channelTable;
  private final Feeder feeder;
  private final IdleWindows idleWindows;
  private final TopicTrimmer trimmer;
  private long tickCount;

  public TopicLeader(
      Term term,
      IntSupplier version,
      TopicTable table,
      ChannelTable channelTable,
      TopicLayout layout,
      ClaimBarrier barrier) {
    this.term = term;
    this.version = version;
    this.table = table;
    this.channelTable = channelTable;
    WindowBudget budget = new WindowBudget(term, table);
    feeder = new Feeder(term, table, budget);
    requests = new TopicRequests(term, version, table, layout, barrier, feeder);
    idleWindows = new IdleWindows(term, table, channelTable, feeder, budget);
    trimmer = new TopicTrimmer(term, table);
  }

  /** Returns whether {@code operation} needs {@link #tryRunOperation}. */
  public static boolean isTopicOperation(Operation.ChannelOperation operation) {
    return operation.channel().isTopicName() || operation instanceof Operation.UseTopic;
  }

  /** Returns null unless a poll of {@code name} must wait; {@code retry} then runs. */
  public @Nullable RunningRequest deferPoll(ObjectName name, Runnable retry) {
    Feed feed = table.findFeed(name);
    return feed == null ? null : feeder.deferPoll(feed, retry);
  }

  /** Like {@link #deferPoll}, for statistics, which count from the value that a seek finds. */
  public @Nullable RunningRequest deferStatistics(ObjectName name, Runnable retry) {
    Feed feed = table.findFeed(name);
    return feed == null || !feed.isSeeking() ? null : feeder.deferPoll(feed, retry);
  }

  /** Completes a request, or returns false if it is a take or a settlement for a feed's channel. */
  public boolean tryRunOperation(
      long sessionId, long sequence, Operation.ChannelOperation operation) {
    if (operation instanceof Operation.UseTopic use
        && requests.tryRunRequest(sessionId, sequence, use)) {
      return true;
    }
    Answer answer = createAnswer(operation);
    if (answer != null) {
      term.appendCommand(
          new Command.CompleteTopicRequest(sessionId, sequence, answer.result(), answer.change()));
    }
    return answer != null;
  }

  private @Nullable Answer createAnswer(Operation.ChannelOperation operation) {
    ObjectName name = operation.channel();
    TopicName.Kind kind = TopicName.findKind(name);
    if (kind == TopicName.Kind.KEY && operation instanceof Operation.Put put) {
      return putValue(put);
    } else if (operation instanceof Operation.UseTopic) {
      return refuse(name);
    } else if (kind == TopicName.Kind.FEED && operation instanceof Operation.GetStatistics) {
      return new Answer(describeFeed(name));
    }
    // A client cancels a reservation that it does not have in order to wait for its earlier puts.
    boolean isChannelOperation =
        operation instanceof Operation.CancelReservation
            || (kind == TopicName.Kind.FEED && !changesChannel(operation));
    return isChannelOperation ? null : refuse(name);
  }

  private static boolean changesChannel(Operation operation) {
    return operation.isPut()
        || operation instanceof Operation.PutAll
        || operation instanceof Operation.Offer
        || operation instanceof Operation.Reserve
        || operation instanceof Operation.CreateChannel
        || operation instanceof Operation.DeleteChannel
        || operation instanceof Operation.SetChannelTtl
        || operation instanceof Operation.SetBuffer
        || operation instanceof Operation.CloseChannel
        || operation instanceof Operation.StartClose;
  }

  private Answer putValue(Operation.Put put) {
    TopicPressure pressure = term.context.getTopicContext().findPressure(term.shard);
    if (table.findPartitionOf(put.channel()) == null) {
      return new Answer(TopicRequests.createNotFound(put.channel()));
    } else if (pressure != null && pressure.isFull()) {
      return new Answer(
          Result.Failed.createShortage(pressure.describeRefusal(describe(put.channel()))));
    }
    return new Answer(DONE, new TopicCommand.Append(put.channel(), put.value()));
  }

  private Result describeFeed(ObjectName name) {
    Feed feed = table.findFeed(name);
    if (feed == null) {
      return TopicRequests.createNotFound(name);
    } else if (feed.getWindow() == null) {
      return new Result.Lagged(feed.countMissedValues());
    }
    long nowMillis = term.context.getTopicContext().currentTimeMillis();
    return new Result.Statistics(feed.createStatistics(channelTable, nowMillis));
  }

  private static Answer refuse(ObjectName name) {
    return fail(
        FailureKind.FUNCTION_REJECTED,
        describe(name)
            + " does not support this operation: a topic accepts puts, and a subscription takes");
  }

  private static Answer fail(FailureKind kind, String message) {
    return new Answer(new Result.Failed(kind, message));
  }

  private static String describe(ObjectName name) {
    return TopicName.describe(name);
  }

  /** Reacts to a change of {@code channel}, which may have made room in a window. */
  public void handleSettled(Channel channel) {
    if (channel.getName().isTopicName()) {
      feeder.checkFeed(channel.getName());
    }
  }

  /** Implements {@link lockstep.shard.ShardLeader#dropBlocks}. */
  public @Nullable SegmentDrop dropBlocks(LostRange range, boolean isDryRun) {
    boolean hasFillers = version.getAsInt() >= FormatVersion.VERSION_5;
    SegmentDrop drop =
        hasFillers ? BlockDrop.describeDrop(table, range) : table.planDrop(range.segmentId());
    if (drop != null && !isDryRun) {
      term.appendCommand(
          new Command.ChangeTopic(
              hasFillers ? new TopicCommand.DropBlocks(range) : drop.createCommand()));
    }
    return drop;
  }

  /** Ends the open entry. It sends nothing. */
  public void stampValues() {
    if (table.hasUnstampedValues()) {
      long nowMillis = term.context.getTopicContext().currentTimeMillis();
      term.appendCommand(new Command.ChangeTopic(new TopicCommand.Stamp(nowMillis)));
    }
  }

  public void handleTick() {
    requests.handleTick();
    if (tickCount++ % TICKS_PER_CHECK != 0) {
      return;
    }
    stampValues();
    trimmer.trimPartitions();
    idleWindows.checkAllWindows();
    feeder.checkAllFeeds();
  }
}
