package lockstep.client.channel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * Saves the round trips of an {@code alts!} over many empty channels. core.async reveals one clause
 * at a time, so once two have found nothing, this peeks at all the channels that recent calls used
 * with them. The peeks start during the call, so their answers are as valid as those of polls.
 *
 * <p>An instance serves one call of {@code alts!}, on the thread that starts its clauses.
 */
final class ClauseLookahead {
  private static final int POLLS_BEFORE_LOOKAHEAD = 2;

  private static final ThreadLocal<@Nullable ClauseLookahead> CURRENT = new ThreadLocal<>();

  private final long callId;
  private final List<ObjectName> polledChannels = new ArrayList<>(POLLS_BEFORE_LOOKAHEAD);
  private final Map<ObjectName, CompletableFuture<Boolean>> emptinessByChannel = new HashMap<>();

  /** The group of one of {@link #polledChannels}, until {@link #group} is set. */
  private @Nullable Group earlierGroup;

  private @Nullable Group group;

  /** Identifies the client, without keeping it reachable from a thread. */
  private final Object clientToken;

  private ClauseLookahead(long callId, Object clientToken) {
    this.callId = callId;
    this.clientToken = clientToken;
  }

  /**
   * Returns whether {@code channel} has been empty at some time since call {@code callId} began.
   */
  static boolean wasEmpty(RemoteChannel<?> channel, long callId, long timeoutNanos) {
    ClauseLookahead lookahead = CURRENT.get();
    if (lookahead == null || lookahead.callId != callId) {
      lookahead = new ClauseLookahead(callId, channel.channels.token);
      CURRENT.set(lookahead);
    }
    CompletableFuture<Boolean> emptiness =
        lookahead.clientToken == channel.channels.token ? lookahead.visitClause(channel) : null;
    return emptiness != null && Boolean.TRUE.equals(ShardProbes.await(emptiness, timeoutNanos));
  }

  private @Nullable CompletableFuture<Boolean> visitClause(RemoteChannel<?> channel) {
    if (group == null) {
      if (polledChannels.size() < POLLS_BEFORE_LOOKAHEAD) {
        polledChannels.add(channel.getName());
        earlierGroup = earlierGroup == null ? channel.clauseGroup : earlierGroup;
        return null;
      }
      group = earlierGroup != null ? earlierGroup : channel.clauseGroup;
      group = group != null ? group : new Group();
      for (ObjectName name : group.startCall()) {
        if (!polledChannels.contains(name) && !channel.channels.probes.isUnresponsive(name)) {
          emptinessByChannel.put(name, startPeek(channel.channels, name));
        }
      }
      polledChannels.forEach(group::recordUse);
    }
    channel.clauseGroup = group;
    group.recordUse(channel.getName());
    return emptinessByChannel.remove(channel.getName());
  }

  private static CompletableFuture<Boolean> startPeek(Channels channels, ObjectName name) {
    CompletableFuture<Boolean> emptiness = new CompletableFuture<>();
    channels.parkedClauses.removeInactive(name);
    channels.core.submit(
        new Operation.Peek(name),
        null,
        ShardProbes.TIMEOUT_NANOS,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            emptiness.complete(result instanceof Result.WouldBlock);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            emptiness.complete(false);
          }
        });
    return emptiness;
  }

  /** The channels that recent calls of {@code alts!} have used together. Thread-safe. */
  static final class Group {
    /** A channel is forgotten after this many calls that did not reach it. */
    private static final int MAX_IDLE_CALL_COUNT = 16;

    /** If calls end sooner, because many channels are ready, peeks cost more than they save. */
    private static final double MIN_REACHED_FRACTION = 0.4;

    /** A channel that only one call has used, such as one for a reply, gets no peek. */
    private record Use(long callNumber, boolean isRepeated) {}

    private final Map<ObjectName, Use> lastUses = new HashMap<>();
    private long callNumber;
    private int useCountSinceCall;

    /** A moving average of the clauses that a call reaches before one wins. */
    private double meanClauseCount;

    /** Returns the channels that the call will probably reach. */
    private synchronized List<ObjectName> startCall() {
      callNumber++;
      lastUses.values().removeIf(use -> callNumber - use.callNumber > MAX_IDLE_CALL_COUNT);
      meanClauseCount += (useCountSinceCall - meanClauseCount) / MAX_IDLE_CALL_COUNT;
      useCountSinceCall = 0;
      if (meanClauseCount < MIN_REACHED_FRACTION * lastUses.size()) {
        return List.of();
      }
      return lastUses.entrySet().stream()
          .filter(entry -> entry.getValue().isRepeated)
          .map(Map.Entry::getKey)
          .toList();
    }

    private synchronized void recordUse(ObjectName name) {
      useCountSinceCall++;
      lastUses.put(name, new Use(callNumber, lastUses.containsKey(name)));
    }
  }
}
