package lockstep.simulation.cluster;

import java.util.Set;
import lockstep.checker.ViolationException;
import lockstep.protocol.ClientMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LeaderContext;
import lockstep.shard.LinkMessage;
import lockstep.shard.ShardLeader;
import lockstep.shard.link.Link;
import lockstep.shard.session.Session;
import lockstep.shard.state.ShardState;

/** Checks one leader against the {@link ScaledLimits}, and records those that it reaches. */
final class LimitCheckingLeader extends ForwardingLeader {
  /** Tick intervals with progress between two ticks. Intervals in a pause do not count. */
  private static final int MAX_INTERVAL_COUNT = 2;

  private final String name;
  private final LeaderContext context;
  private final ShardState state;
  private final ScaledLimits limits;
  private final long tickNanos;
  private final Set<ReachedLimit> reachedLimits;
  private long lastCommitIndex;
  private long intervalStartNanos;
  private int intervalCount;
  private boolean isInInput;

  LimitCheckingLeader(
      String name,
      ShardLeader leader,
      LeaderContext context,
      ShardState state,
      ScaledLimits limits,
      long tickNanos,
      Set<ReachedLimit> reachedLimits) {
    super(leader);
    this.name = name;
    this.context = context;
    this.state = state;
    this.limits = limits;
    this.tickNanos = tickNanos;
    this.reachedLimits = reachedLimits;
    intervalStartNanos = context.nanoTime();
  }

  @Override
  public void handleClientMessage(ClientEndpoint client, ClientMessage.ShardMessage message) {
    runInput(() -> leader.handleClientMessage(client, message));
  }

  @Override
  public void handleLinkMessage(int sourceShard, LinkMessage message) {
    int byteCount = LinkMessage.CODEC.encode(message).length;
    checkSize("a " + message.getClass().getSimpleName(), byteCount, limits.maxMessageBytes());
    if (message instanceof LinkMessage.Granted
        && byteCount >= limits.queues().maxRemoteBytes() / 2) {
      reachedLimits.add(ReachedLimit.GRANT);
    }
    runInput(() -> leader.handleLinkMessage(sourceShard, message));
  }

  @Override
  public void handleTick() {
    intervalCount = 0;
    intervalStartNanos = context.nanoTime();
    if (context.getInputWaitNanos() >= tickNanos) {
      reachedLimits.add(ReachedLimit.BLOCKED_INPUTS);
    }
    runInput(leader::handleTick);
  }

  private void runInput(Runnable input) {
    if (context.getCommitIndex() > lastCommitIndex
        && context.nanoTime() - intervalStartNanos >= tickNanos) {
      lastCommitIndex = context.getCommitIndex();
      intervalStartNanos = context.nanoTime();
      if (++intervalCount > MAX_INTERVAL_COUNT) {
        throw new ViolationException(
            "limits", name + " committed for " + intervalCount + " tick intervals without a tick");
      }
    }
    isInInput = true;
    input.run();
    isInInput = false;
  }

  @Override
  public byte[] takeEntry() {
    if (isInInput) {
      reachedLimits.add(ReachedLimit.ENTRY);
    }
    int maxOutboxBytes = limits.queues().maxOutboxBytes();
    for (Link link : state.links.findUsedLinks()) {
      // The command that fills an outbox, and the decisions of running attempts, exceed its limit.
      checkSize("an outbox", link.getOutboxBytes(), 2L * maxOutboxBytes);
      if (link.getOutboxBytes() >= maxOutboxBytes) {
        reachedLimits.add(ReachedLimit.OUTBOX);
      }
    }
    for (Session session : state.sessions.getSessions()) {
      if (session.getUnreleasedCount() >= limits.windows().getMaxUnansweredCount()) {
        reachedLimits.add(ReachedLimit.WINDOW);
      }
    }
    return leader.takeEntry();
  }

  private void checkSize(String subject, long byteCount, long maxBytes) {
    if (byteCount > maxBytes) {
      throw new ViolationException(
          "limits",
          "%s has %s of %d bytes, above %d".formatted(name, subject, byteCount, maxBytes));
    }
  }
}
