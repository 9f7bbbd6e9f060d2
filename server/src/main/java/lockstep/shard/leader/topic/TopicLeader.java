package lockstep.shard.leader.topic;

import lockstep.memory.ResourcePressure;
import lockstep.memory.TopicPressure;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.term.Failures;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.Partition;
import lockstep.shard.topic.SegmentDrop;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicLayout;
import lockstep.shard.topic.TopicTable;
import org.jspecify.annotations.Nullable;

/** Runs the operations of clients on topics, and stamps new values. */
public final class TopicLeader {
  private static final int MAX_SUBSCRIPTIONS = 64;

  private static final int TICKS_PER_CHECK = 4;
  private static final Result DONE = new Result.Done();

  /** The result of a request, and the change that it makes. */
  private record Answer(Result result, @Nullable TopicCommand change) {
    Answer(Result result) {
      this(result, null);
    }
  }

  private final Term term;
  private final TopicTable table;
  private final ChannelTable channelTable;
  private final TopicLayout layout;
  private final Feeder feeder;
  private final IdleWindows idleWindows;
  private final TopicTrimmer trimmer;
  private long tickCount;

  public TopicLeader(Term term, TopicTable table, ChannelTable channelTable, TopicLayout layout) {
    this.term = term;
    this.table = table;
    this.channelTable = channelTable;
    this.layout = layout;
    feeder = new Feeder(term, table);
    idleWindows = new IdleWindows(term, table, channelTable, feeder);
    trimmer = new TopicTrimmer(term, table);
  }

  /** Returns whether {@code operation} needs {@link #tryRunOperation}. */
  public static boolean isTopicOperation(Operation.ChannelOperation operation) {
    return operation.channel().isTopicName() || operation instanceof Operation.UseTopic;
  }

  /** Returns whether {@code operation} deletes the channel that it names, if that exists. */
  public static boolean deletesWindow(Operation.ChannelOperation operation) {
    return operation instanceof Operation.UseTopic use
        && (use.request() instanceof TopicRequest.Seek
            || use.request() instanceof TopicRequest.Delete);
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
    Answer answer = createAnswer(operation);
    if (answer != null) {
      term.appendCommand(
          new Command.CompleteTopicRequest(sessionId, sequence, answer.result(), answer.change()));
      if (answer.change() instanceof TopicCommand.Seek seek) {
        feeder.checkFeed(seek.feed());
      }
    }
    return answer != null;
  }

  private @Nullable Answer createAnswer(Operation.ChannelOperation operation) {
    ObjectName name = operation.channel();
    TopicName.Kind kind = TopicName.findKind(name);
    if (kind == TopicName.Kind.KEY && operation instanceof Operation.Put put) {
      return putValue(put);
    } else if (operation instanceof Operation.UseTopic use) {
      TopicName parsed = TopicName.parse(name);
      return parsed == null ? refuse(name) : runRequest(parsed, name, use.request());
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
      return new Answer(createNotFound(put.channel()));
    } else if (pressure != null && pressure.isFull()) {
      return new Answer(
          Result.Failed.createShortage(pressure.describeRefusal(describe(put.channel()))));
    }
    return new Answer(DONE, new TopicCommand.Append(put.channel(), put.value()));
  }

  private Answer runRequest(TopicName parsed, ObjectName name, TopicRequest request) {
    TopicName.Kind kind = parsed.kind();
    if (request instanceof TopicRequest.Delete && kind != TopicName.Kind.DESCRIPTOR) {
      return new Answer(DONE, new TopicCommand.Delete(name));
    } else if (request instanceof TopicRequest.DeleteDescriptor deletion) {
      TopicSettings settings = table.findDescriptor(name);
      boolean isMatch = settings != null && settings.partitionCount() == deletion.partitionCount();
      return new Answer(DONE, isMatch ? new TopicCommand.Delete(name) : null);
    } else if (request instanceof TopicRequest.Open open && kind == TopicName.Kind.DESCRIPTOR) {
      return openDescriptor(name, open);
    } else if (request instanceof TopicRequest.CreatePartition creation
        && kind == TopicName.Kind.PARTITION) {
      return createPartition(name, creation.settings());
    } else if (request instanceof TopicRequest.Subscribe subscription
        && kind == TopicName.Kind.FEED) {
      return subscribe(parsed, name, subscription.startMillis());
    } else if (request instanceof TopicRequest.Seek seek && kind == TopicName.Kind.FEED) {
      return table.findFeed(name) == null
          ? new Answer(createNotFound(name))
          : new Answer(DONE, new TopicCommand.Seek(name, seek.startMillis()));
    }
    return refuse(name);
  }

  private Answer openDescriptor(ObjectName name, TopicRequest.Open open) {
    TopicSettings existing = table.findDescriptor(name);
    if (existing == null) {
      TopicSettings settings =
          open.overrideSettings(
              new TopicSettings(
                  Math.min(term.shardMap.shardCount(), TopicName.MAX_PARTITIONS),
                  TopicSettings.DEFAULT_RETENTION_MILLIS,
                  TopicSettings.UNLIMITED_BYTES));
      return admitCreation(
          table.getDescriptorCount(),
          new Answer(
              new Result.TopicOpened(settings), new TopicCommand.CreateDescriptor(name, settings)));
    } else if (open.overrideSettings(existing).equals(existing)) {
      return new Answer(new Result.TopicOpened(existing));
    }
    return fail(
        FailureKind.FUNCTION_REJECTED,
        "%s already exists with %s, so it cannot be opened with %s; omit the options to use it as it is"
            .formatted(
                describe(name), existing.describe(), open.overrideSettings(existing).describe()));
  }

  private Answer createPartition(ObjectName name, TopicSettings settings) {
    if (table.findPartition(name) != null) {
      return new Answer(DONE);
    }
    TopicCommand creation =
        new TopicCommand.CreatePartition(name, settings, layout.derivePartitionLayout(settings));
    return admitCreation(table.getPartitions().size(), new Answer(DONE, creation));
  }

  /** Returns {@code creation}, unless the shard has no room for more than {@code existingCount}. */
  private Answer admitCreation(int existingCount, Answer creation) {
    ResourcePressure pressure = term.findPressure();
    if (existingCount >= TopicTable.MAX_PARTITIONS) {
      return fail(
          FailureKind.LIMIT_EXCEEDED,
          "shard %d already has %d topics or partitions; delete a topic, or use fewer :partitions"
              .formatted(term.shard, existingCount));
    }
    return pressure == null
        ? creation
        : new Answer(Failures.createPressureFailure(pressure, term.shard));
  }

  private Answer subscribe(TopicName parsed, ObjectName name, long startMillis) {
    ObjectName partitionName = TopicName.getPartitionName(name);
    Partition partition = table.findPartition(partitionName);
    if (partition == null) {
      return new Answer(createNotFound(partitionName));
    } else if (table.findFeed(name) != null) {
      return new Answer(DONE);
    } else if (partition.getFeeds().size() >= MAX_SUBSCRIPTIONS) {
      return fail(
          FailureKind.LIMIT_EXCEEDED,
          "cannot create %s: a topic has at most %d subscriptions; unsubscribe another"
              .formatted(parsed.describe(), MAX_SUBSCRIPTIONS));
    }
    return admitCreation(0, new Answer(DONE, new TopicCommand.Seek(name, startMillis)));
  }

  private Result describeFeed(ObjectName name) {
    Feed feed = table.findFeed(name);
    if (feed == null) {
      return createNotFound(name);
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

  private static Result createNotFound(ObjectName name) {
    return new Result.Failed(
        FailureKind.NOT_FOUND,
        describe(name)
            + " does not exist: it was never created or has been deleted; create it first");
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

  /** Implements {@link lockstep.shard.ShardLeader#dropSegment}. */
  public @Nullable SegmentDrop dropSegment(long segmentId, boolean isDryRun) {
    SegmentDrop drop = table.planDrop(segmentId);
    if (drop != null && !isDryRun) {
      term.appendCommand(new Command.ChangeTopic(drop.createCommand()));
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
    if (tickCount++ % TICKS_PER_CHECK != 0) {
      return;
    }
    stampValues();
    trimmer.trimPartitions();
    idleWindows.checkAllWindows();
    feeder.checkAllFeeds();
  }
}
