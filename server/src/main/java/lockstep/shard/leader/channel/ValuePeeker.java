package lockstep.shard.leader.channel;

import java.util.List;
import java.util.function.Consumer;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.ValueListing;
import lockstep.protocol.ValueState;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.OldestValues;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Term;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.FeedCursor;
import lockstep.shard.topic.TopicTable;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/** Lists the oldest values of a channel or a feed, for clients and administrators. */
public final class ValuePeeker {
  private final Term term;
  private final ChannelTable channelTable;
  private final TopicTable topicTable;
  private final SessionGateway gateway;
  private final DelayTimer delayTimer;

  public ValuePeeker(
      Term term,
      ChannelTable channelTable,
      TopicTable topicTable,
      SessionGateway gateway,
      DelayTimer delayTimer) {
    this.term = term;
    this.channelTable = channelTable;
    this.topicTable = topicTable;
    this.gateway = gateway;
    this.delayTimer = delayTimer;
  }

  /**
   * Returns null if {@code onResult} has been called. Otherwise it is called in a later input, once
   * files have been read, unless the result is stopped. It appends nothing.
   */
  public @Nullable RunningRequest peekValues(Operation.PeekValues peek, Consumer<Result> onResult) {
    Channel channel = channelTable.findChannel(peek.channel());
    Feed feed = topicTable.findFeed(peek.channel());
    if (channel == null) {
      onResult.accept(
          feed != null
              ? new Result.Lagged(feed.countMissedValues())
              : new Result.Failed(
                  FailureKind.NOT_FOUND,
                  TopicName.describe(peek.channel()) + " does not exist; create it first"));
      return null;
    }
    boolean includesFiles = feed != null && peek.state() == ValueState.BUFFERED;
    long nowMillis = term.context.getTopicContext().currentTimeMillis();
    ValueListing.Builder listing = new ValueListing.Builder(peek.limit());
    for (OldestValues.Value value :
        OldestValues.listValues(channelTable, channel, peek.state(), peek.limit())) {
      long minAgeMillis = feed == null ? 0 : nowMillis - feed.findPutMillis(value.id());
      listing.addEntry(
          new ValueListing.Entry(
              value.bytes(),
              Math.max(delayTimer.estimateAgeMillis(value.id()), minAgeMillis),
              value.deliveryCount(),
              value.holderId() == OldestValues.NO_HOLDER
                  ? null
                  : gateway.describeClient(value.holderId())));
    }
    if (feed == null || !includesFiles) {
      onResult.accept(new Result.Peeked(listing.build()));
      return null;
    }
    FileListing files = new FileListing(feed, nowMillis, listing, onResult);
    return files.tryFinish() ? null : files;
  }

  /** Continues a listing with the values that have not entered the window of a feed. */
  private final class FileListing extends RunningRequest {
    private final FeedCursor cursor;
    private final ValueListing.Builder listing;
    private final Consumer<Result> onResult;
    private boolean isStopped;

    FileListing(
        Feed feed, long nowMillis, ValueListing.Builder listing, Consumer<Result> onResult) {
      // The request has no payload. Its reply is counted separately, as heap.
      super(0);
      this.listing = listing;
      this.onResult = onResult;
      cursor =
          new FeedCursor(
              topicTable,
              feed,
              (value, putMillis) ->
                  listing.addEntry(
                      new ValueListing.Entry(value, Math.max(0, nowMillis - putMillis), 0, null)));
    }

    /** Returns false if it has started to read a file instead. */
    boolean tryFinish() {
      Feed.Range range = listing.isFull() ? null : cursor.findNextRange();
      if (range == null) {
        cursor.visitTail();
        onResult.accept(new Result.Peeked(listing.build()));
      } else {
        term.context
            .getTopicContext()
            .readBlocks(range, blocks -> term.executeInput(() -> handleBlocks(blocks)));
      }
      return range == null;
    }

    private void handleBlocks(List<TopicBlock> blocks) {
      if (isStopped) {
        return;
      } else if (blocks.isEmpty()) {
        // The listing ends at a block that awaits its repair.
        onResult.accept(new Result.Peeked(listing.build()));
        return;
      }
      cursor.visitBlocks(blocks);
      var unused = tryFinish();
    }

    @Override
    protected void stop() {
      isStopped = true;
    }
  }
}
