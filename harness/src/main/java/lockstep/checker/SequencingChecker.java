package lockstep.checker;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardMap;
import lockstep.shard.channel.ChannelListener;
import lockstep.shard.channel.Reservation;
import lockstep.shard.link.Effects;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.Proposal;
import lockstep.shard.link.RequestId;
import lockstep.shard.link.RoutedFootprint;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Execution;
import org.jspecify.annotations.Nullable;

/** Checks the order of transactions from the committed logs of all shards. */
public final class SequencingChecker {
  private record AttemptKey(int coordinator, long attemptId) {}

  private record Move(ObjectName key, long moveId) {}

  private record Claim(AttemptKey attempt, int participant) {}

  /** What a participant had granted when the decision of an attempt arrived. */
  private record Decision(long position, Proposal proposal) {}

  private final ShardMap shardMap;
  private final Map<AttemptKey, Command.Execute> executions = new LinkedHashMap<>();
  private final Map<AttemptKey, Map<Integer, Decision>> decisions = new HashMap<>();
  private final Set<RequestId> executedRequests = new HashSet<>();
  private final Map<ObjectName, Long> lastPositions = new HashMap<>();

  /** The grants that the restart of a link has ended. */
  private final Set<Claim> droppedClaims = new HashSet<>();

  /** The restart of a link sends these again. */
  private final Set<Move> sentReturns = new HashSet<>();

  private final Set<AttemptKey> abortedAttempts = new HashSet<>();

  /** The position of each undelayed put of a transaction. A workload's values are distinct. */
  private final Map<ByteBuffer, Long> putPositions = new HashMap<>();

  private final Map<ObjectName, TreeMap<Long, ByteBuffer>> valuesByChannel = new HashMap<>();

  private SequencingChecker(int shardCount) {
    shardMap = new ShardMap(shardCount);
  }

  /**
   * Checks that each transaction has one position, which its shards and no others have logged, and
   * that keys and channels follow the positions. All transactions in {@code logs} must have ended.
   *
   * @param logs one for each shard
   * @return the checker, for the rules that only some runs can be held to
   */
  public static SequencingChecker checkLogs(List<ShardLog> logs) {
    SequencingChecker checker = new SequencingChecker(logs.size());
    logs.forEach(checker::replayLog);
    checker.executions.forEach(checker::checkAgreement);
    require(checker.decisions.isEmpty(), "one position", "never executed", checker.decisions);
    checker.valuesByChannel.forEach(checker::checkChannelOrder);
    return checker;
  }

  private void replayLog(ShardLog log) {
    ShardState state = log.createFirstState();
    state.channels.setListener(
        new ChannelListener() {
          @Override
          public void onDelivered(
              long sessionId, long deliveryNumber, int windowId, DeliveredValue delivery) {
            valuesByChannel
                .computeIfAbsent(delivery.id().channel(), unused -> new TreeMap<>())
                .put(delivery.id().valueId(), ByteBuffer.wrap(delivery.value()));
          }
        });
    // A key brings the position of its move from its previous owner.
    lastPositions.clear();
    state.links.setListener((link, command) -> readDeparture(command.decode()));
    Map<AttemptKey, Proposal> grants = new HashMap<>();
    for (ShardLog.Step step : log.steps()) {
      if (step instanceof ShardLog.LoggedCommand logged) {
        readCommand(log.shard(), logged.command(), grants);
        checkPartitions(state, logged.command());
      }
      step.applyTo(state);
    }
  }

  /** A decision must find the partitions that its claim has read, or it drops a committed put. */
  private static void checkPartitions(ShardState state, Command command) {
    if (command instanceof Command.Receive receive
        && receive.command() instanceof LinkCommand.Decision decision
        && decision.position() > 0) {
      var claim = state.claims.findClaim(receive.source(), decision.attemptId());
      for (Reservation reservation :
          claim == null ? List.<Reservation>of() : claim.getReservations()) {
        require(
            !reservation.channel().isTopicName()
                || reservation.channelId() == state.topics.findTargetId(reservation.channel()),
            "topic",
            "has claimed a partition that was deleted or created since",
            decision);
      }
    }
  }

  private void readDeparture(LinkCommand command) {
    if (command instanceof LinkCommand.Adopt adopt) {
      useKey(adopt.key(), adopt.position());
    } else if (command instanceof LinkCommand.Return returned
        && sentReturns.add(new Move(returned.key(), returned.moveId()))) {
      useKey(returned.key(), returned.position());
    }
  }

  private void readCommand(int shard, Command command, Map<AttemptKey, Proposal> grants) {
    if (command instanceof Command.Grant grant) {
      Proposal proposal = grant.proposal();
      require(
          isOwner(shard, proposal.footprint())
              && (!proposal.footprint().isEmpty() || proposal.request() != null),
          "own shards",
          "is not for shard " + shard,
          grant);
      grants.put(new AttemptKey(grant.coordinator(), proposal.attemptId()), proposal);
    } else if (command instanceof Command.Withdraw withdraw) {
      grants.remove(new AttemptKey(withdraw.coordinator(), withdraw.attemptId()));
    } else if (command instanceof Command.Abort abort) {
      abortedAttempts.add(new AttemptKey(shard, abort.attemptId()));
    } else if (command instanceof Command.Execute execute) {
      readExecution(shard, execute);
    } else if (command instanceof Command.Receive receive) {
      readLinkCommand(shard, receive, grants);
    }
  }

  private void readLinkCommand(
      int shard, Command.Receive receive, Map<AttemptKey, Proposal> grants) {
    AttemptKey key = new AttemptKey(receive.source(), receive.command().attemptId());
    if (receive.command() instanceof LinkCommand.Decision decision) {
      readDecision(shard, key, decision, grants.remove(key));
    } else if (receive.command() instanceof LinkCommand.Replay replay) {
      if (!decisions.getOrDefault(key, Map.of()).containsKey(shard)) {
        readDecision(shard, key, replay.decision(), grants.remove(key));
      }
    } else if (receive.command() instanceof LinkCommand.Adopt adopt) {
      useKey(adopt.key(), adopt.position());
    } else if (receive.command() instanceof LinkCommand.Return returned) {
      lastPositions.merge(returned.key(), returned.position(), Math::max);
    } else if (receive.command() instanceof LinkCommand.DropAttempts) {
      for (AttemptKey granted : List.copyOf(grants.keySet())) {
        if (granted.coordinator() == receive.source()) {
          grants.remove(granted);
          droppedClaims.add(new Claim(granted, shard));
        }
      }
    }
  }

  private void readDecision(
      int shard, AttemptKey key, LinkCommand.Decision decision, @Nullable Proposal proposal) {
    if (decision.position() > 0) {
      require(proposal != null, "one position", "has no grant on shard " + shard, decision);
      require(
          requireNonNull(proposal)
              .footprint()
              .keys()
              .containsAll(decision.apply().effects().listWrittenKeys()),
          "own shards",
          "writes a key that shard " + shard + " has not granted",
          decision);
      proposal.footprint().keys().forEach(name -> useKey(name, decision.position()));
      decisions
          .computeIfAbsent(key, unused -> new TreeMap<>())
          .put(shard, new Decision(decision.position(), proposal));
    }
  }

  /** {@link OwnershipChecker} checks the objects, which can move. */
  private boolean isOwner(int shard, Footprint footprint) {
    return new RoutedFootprint(footprint, shardMap, key -> shard).findPart(shard).countNames()
        == footprint.countNames();
  }

  private void readExecution(int shard, Command.Execute execute) {
    require(executedRequests.add(execute.request()), "one position", "is repeated", execute);
    executions.put(new AttemptKey(shard, execute.attemptId()), execute);
    execute
        .execution()
        .localEffects()
        .listWrittenKeys()
        .forEach(name -> useKey(name, execute.position()));

    readEffects(shard, execute.execution().localEffects(), execute);
    execute
        .execution()
        .parts()
        .forEach(part -> readEffects(part.owner(), part.decodeEffects(), execute));
  }

  private void readEffects(int owner, Effects effects, Command.Execute execute) {
    List<ObjectName> channels = effects.puts().stream().map(Effects.Put::channel).toList();
    require(
        isOwner(
            owner, new Footprint(effects.listWrittenKeys(), effects.acknowledgements(), channels)),
        "own shards",
        "has effects that are not for shard " + owner,
        execute);
    effects.puts().stream()
        .filter(put -> Envelope.parse(put.value()).delayMillis() == 0)
        .forEach(put -> putPositions.put(ByteBuffer.wrap(put.value()), execute.position()));
  }

  private void useKey(ObjectName name, long position) {
    Long previous = lastPositions.put(name, position);
    require(
        previous == null || previous < position,
        "position order",
        "has position " + position + " after " + previous,
        name);
  }

  private void checkAgreement(AttemptKey key, Command.Execute execute) {
    Map<Integer, Decision> byShard = Objects.requireNonNullElse(decisions.remove(key), Map.of());
    List<Integer> participants =
        execute.execution().parts().stream()
            // The restart of a link repeats only the decisions that have effects.
            .filter(
                part ->
                    byShard.containsKey(part.owner())
                        || !part.decodeEffects().isEmpty()
                        || !droppedClaims.contains(new Claim(key, part.owner())))
            .map(Execution.Part::owner)
            .toList();
    require(
        byShard.keySet().equals(Set.copyOf(participants)),
        "one position",
        "was logged by shards " + byShard.keySet(),
        execute);
    for (Decision decision : byShard.values()) {
      require(
          decision.position() == execute.position()
              && decision.proposal().rank() <= execute.position(),
          "one position",
          "disagrees with " + decision,
          execute);
    }
  }

  private void checkChannelOrder(ObjectName channel, Map<Long, ByteBuffer> values) {
    if (channel.isTopicName()) {
      // A partition orders only the puts of one key, which TopicChecker checks.
      return;
    }
    long lastPosition = 0;
    for (ByteBuffer value : values.values()) {
      long position = putPositions.getOrDefault(value, lastPosition);
      require(
          position >= lastPosition,
          "position order",
          "has a put of position " + position + " after " + lastPosition,
          channel);
      lastPosition = position;
    }
  }

  /**
   * Checks a run in which nothing failed and no key was discovered, whatever its conflicts. An
   * abort needs a participant's report of a moved key, or one of the {@code rerouteCount} changes
   * of coordinator.
   */
  public void checkNoAborts(LongPredicate hasMetMovedKey, int rerouteCount) {
    long abortCount =
        abortedAttempts.stream().filter(key -> !hasMetMovedKey.test(key.attemptId())).count();
    require(abortCount <= rerouteCount, "no aborts", "attempts were aborted", abortCount);
  }

  /**
   * Checks, for transactions that write all their keys, that each coordinator owned one of them.
   * One that puts may also run on the pool of a put key.
   */
  public void checkCoordinators() {
    executions.forEach(
        (key, execute) ->
            require(
                !execute.execution().localEffects().writes().isEmpty()
                    || (key.coordinator() < MovedKeys.MAX_POOL_COUNT
                        && execute.execution().parts().stream()
                            .anyMatch(Execution.Part::hasChannelPuts))
                    || !execute.execution().localEffects().puts().isEmpty(),
                "own shards",
                "ran on shard " + key.coordinator(),
                execute));
  }

  private static void require(boolean condition, String guarantee, String problem, Object subject) {
    if (!condition) {
      throw new ViolationException(guarantee, subject + " " + problem);
    }
  }
}
