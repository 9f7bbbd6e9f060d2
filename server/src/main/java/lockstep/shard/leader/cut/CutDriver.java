package lockstep.shard.leader.cut;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.CutMessage;
import lockstep.shard.LinkMessage;
import lockstep.shard.cut.CutCommand;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.LinkPosition;
import org.jspecify.annotations.Nullable;

/**
 * Opens and closes the snapshots of clients. On shard 0 it takes one cut at a time for all that
 * wait: it probes the other leaders, pauses them, and captures its own shard when the last has
 * paused. All states are current at that instant, which follows the call of each waiting client.
 */
public final class CutDriver {
  static final int SHARD = ClientMessage.OpenSnapshot.SHARD;

  /** Beyond this, only a principal that has no waiting caller may add one. */
  private static final int MAX_CALLER_COUNT = 4096;

  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** The next cut waits this many times the duration of a pause, which bounds their share. */
  private static final int INTERVAL_PER_PAUSE = 10;

  /** A pause times out after this, plus a multiple of the duration of the probe. */
  private static final long MIN_PAUSE_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();

  private static final int PAUSE_TIMEOUT_PER_PROBE = 4;

  private enum Phase {
    PROBING,
    PAUSING,
    CAPTURING
  }

  private record Caller(ClientEndpoint client, ClientMessage.OpenSnapshot request) {
    String getPrincipal() {
      return client.getPrincipal();
    }

    CutCommand.Holder createHolder() {
      return new CutCommand.Holder(request.holderId(), request.ttlMillis(), getPrincipal());
    }
  }

  private static final class RunningCut {
    final long id;
    final List<String> probedPrincipals;
    final BitSet awaitedShards = new BitSet();
    final Map<Integer, CutMessage.Paused> pausesByShard = new TreeMap<>();
    List<CutCommand.Holder> holders = List.of();
    Phase phase = Phase.PROBING;
    long phaseStartNanos;
    long phaseTimeoutNanos;

    RunningCut(long id, List<String> probedPrincipals) {
      this.id = id;
      this.probedPrincipals = probedPrincipals;
    }
  }

  private final Term term;
  private final CutParticipant participant;
  private final int shardCount;

  /** A holder can appear on several connections, of which any may be its current one. */
  private final Set<Caller> callers = new LinkedHashSet<>();

  private @Nullable RunningCut cut;
  private long nextStartNanos;

  /** Doubles with each pause that fails, for networks with a varying delay. */
  private long minPauseTimeoutNanos = MIN_PAUSE_TIMEOUT_NANOS;

  public CutDriver(Term term, CutParticipant participant) {
    this.term = term;
    this.participant = participant;
    shardCount = term.shardMap.shardCount();
    nextStartNanos = term.context.nanoTime();
    participant.setLocalDriver(answer -> handleAnswer(SHARD, answer));
  }

  public void openSnapshot(ClientEndpoint client, ClientMessage.OpenSnapshot request) {
    if (callers.size() >= MAX_CALLER_COUNT
        && callers.stream().map(Caller::getPrincipal).anyMatch(client.getPrincipal()::equals)) {
      String reason = MAX_CALLER_COUNT + " callers already wait for a snapshot";
      term.context.sendToClient(
          client, new ServerMessage.ReadRefused(term.shard, request.readId(), reason));
    } else {
      callers.add(new Caller(client, request));
      startCutIfDue();
    }
  }

  public void closeSnapshot(ClientEndpoint client, ClientMessage.CloseSnapshot request) {
    callers.removeIf(caller -> caller.request().holderId() == request.holderId());
    participant.releaseHolder(request.holderId());
    term.context.sendToClient(
        client,
        new ServerMessage.ReadReply(
            term.shard, request.readId(), term.context.createReceipt(term.getStateIndex()), null));
  }

  public void handleMessage(int source, CutMessage message) {
    if (message instanceof CutMessage.Answer answer) {
      handleAnswer(source, answer);
    } else {
      participant.handleMessage(message);
    }
  }

  public void handleTick() {
    participant.handleTick();
    if (cut != null && term.context.nanoTime() - cut.phaseStartNanos > cut.phaseTimeoutNanos) {
      abortCut(cut);
    }
    callers.removeIf(CutDriver::hasStoppedWaiting);
    startCutIfDue();
  }

  /** The answer of {@code shard} may be lost. */
  public void handleLinkReset(int shard) {
    if (cut != null && cut.awaitedShards.get(shard)) {
      abortCut(cut);
    }
  }

  private static boolean hasStoppedWaiting(Caller caller) {
    return !caller.client().isOpen()
        || (caller.request().hasDeadline()
            && caller.client().measureAgeMillis(caller.request())
                > caller.request().remainingMillis());
  }

  private void startCutIfDue() {
    if (cut != null || callers.isEmpty() || term.context.nanoTime() - nextStartNanos < 0) {
      return;
    }
    int unreachableShard =
        IntStream.range(0, shardCount)
            .filter(shard -> !term.context.isShardReachable(shard))
            .findFirst()
            .orElse(-1);
    if (unreachableShard >= 0) {
      answerCallers(
          caller -> caller.request().failsFast(),
          readId -> new ServerMessage.ReadBlocked(SHARD, readId, unreachableShard));
      return;
    }
    List<String> principals = callers.stream().map(Caller::getPrincipal).distinct().toList();
    cut = new RunningCut(term.takeAttemptId(), principals);
    startPhase(cut, Phase.PROBING, term.timeouts.getFailureNanos());
    sendToAll(new CutMessage.Probe(cut.id, principals));
  }

  private void startPhase(RunningCut current, Phase phase, long timeoutNanos) {
    current.phase = phase;
    current.phaseStartNanos = term.context.nanoTime();
    current.phaseTimeoutNanos = timeoutNanos;
    current.awaitedShards.set(0, shardCount);
  }

  private void handleAnswer(int source, CutMessage.Answer answer) {
    RunningCut current = cut;
    if (answer instanceof CutMessage.Paused paused
        && !isAwaited(source, paused.cutId(), Phase.PAUSING)) {
      // A duplicate of an awaited answer must not end the pause that the cut relies on.
      if (current == null || !paused.equals(current.pausesByShard.get(source))) {
        sendMessage(source, new CutMessage.Resume(paused.pauseId(), null));
      }
    } else if (current == null || current.id != answer.cutId()) {
      return;
    } else if (answer instanceof CutMessage.Refused refused) {
      handleRefusal(current, refused.excess());
    } else if (answer instanceof CutMessage.Paused paused) {
      addPause(current, source, paused);
    } else if (answer instanceof CutMessage.Ready) {
      if (countAnswer(current, source, Phase.PROBING)) {
        pauseLeaders(current);
      }
    } else if (countAnswer(current, source, Phase.CAPTURING)) {
      finishCut(current);
    }
  }

  private boolean isAwaited(int source, long cutId, Phase phase) {
    return cut != null && cut.id == cutId && cut.phase == phase && cut.awaitedShards.get(source);
  }

  /** Returns whether the answer of {@code source} completes {@code phase}. */
  private boolean countAnswer(RunningCut current, int source, Phase phase) {
    if (!isAwaited(source, current.id, phase)) {
      return false;
    }
    current.awaitedShards.clear(source);
    return current.awaitedShards.isEmpty();
  }

  private void pauseLeaders(RunningCut current) {
    long probeNanos = term.context.nanoTime() - current.phaseStartNanos;
    long timeoutNanos =
        Math.min(
            minPauseTimeoutNanos + PAUSE_TIMEOUT_PER_PROBE * probeNanos,
            term.timeouts.getFailureNanos());
    startPhase(current, Phase.PAUSING, timeoutNanos);
    current.awaitedShards.clear(SHARD);
    current.awaitedShards.stream()
        .forEach(shard -> sendMessage(shard, new CutMessage.Pause(current.id, timeoutNanos)));
    captureIfPaused(current);
  }

  private void addPause(RunningCut current, int source, CutMessage.Paused paused) {
    current.pausesByShard.put(source, paused);
    current.awaitedShards.clear(source);
    captureIfPaused(current);
  }

  private void captureIfPaused(RunningCut current) {
    if (!current.awaitedShards.isEmpty()) {
      return;
    } else if (callers.isEmpty()
        || !(participant.describeOutboxes(current.id) instanceof CutMessage.Paused ownPause)) {
      abortCut(current);
    } else {
      current.pausesByShard.put(SHARD, ownPause);
      captureShards(current);
    }
  }

  private void captureShards(RunningCut current) {
    delayNextCut(current, MIN_INTERVAL_NANOS);
    minPauseTimeoutNanos = MIN_PAUSE_TIMEOUT_NANOS;
    startPhase(current, Phase.CAPTURING, term.timeouts.getElectionNanos());
    current.holders = callers.stream().map(Caller::createHolder).distinct().toList();
    Map<Integer, List<LinkPosition>> sentCountsByTarget = new HashMap<>();
    current.pausesByShard.forEach(
        (source, paused) -> {
          for (LinkPosition sent : paused.sentCounts()) {
            sentCountsByTarget
                .computeIfAbsent(sent.shard(), unused -> new ArrayList<>())
                .add(new LinkPosition(source, sent.commandCount()));
          }
        });
    current.pausesByShard.forEach(
        (shard, paused) -> {
          CutCommand.Capture capture =
              new CutCommand.Capture(
                  current.id, current.holders, sentCountsByTarget.getOrDefault(shard, List.of()));
          if (shard == SHARD) {
            participant.captureCut(capture);
          } else {
            sendMessage(shard, new CutMessage.Resume(paused.pauseId(), capture));
          }
        });
  }

  private void finishCut(RunningCut current) {
    cut = null;
    Set<Long> holderIds =
        current.holders.stream().map(CutCommand.Holder::id).collect(Collectors.toSet());
    CommitReceipt receipt = term.context.createReceipt(term.getStateIndex());
    if (!answerCallers(
        caller -> holderIds.contains(caller.request().holderId()),
        readId -> new ServerMessage.SnapshotOpened(SHARD, readId, receipt, current.id))) {
      sendToAll(new CutMessage.Drop(current.id));
    }
  }

  private void handleRefusal(RunningCut current, @Nullable String excess) {
    abortCut(current);
    if (excess != null) {
      nextStartNanos = term.context.nanoTime() + MIN_INTERVAL_NANOS;
      answerCallers(
          caller -> current.probedPrincipals.contains(caller.getPrincipal()),
          readId -> new ServerMessage.ReadRefused(SHARD, readId, excess));
    }
  }

  /** The delay keeps the next pause apart from the failover that may have caused the failure. */
  private void abortCut(RunningCut current) {
    cut = null;
    delayNextCut(current, 2 * term.timeouts.getFailureNanos());
    if (current.phase != Phase.PROBING) {
      minPauseTimeoutNanos = Math.min(2 * minPauseTimeoutNanos, term.timeouts.getFailureNanos());
    }
    current.pausesByShard.forEach(
        (shard, paused) -> sendMessage(shard, new CutMessage.Resume(paused.pauseId(), null)));
    sendToAll(new CutMessage.Drop(current.id));
  }

  private void delayNextCut(RunningCut current, long minDelayNanos) {
    long nowNanos = term.context.nanoTime();
    long pauseNanos =
        current.phase == Phase.PAUSING
            ? Math.min(nowNanos - current.phaseStartNanos, current.phaseTimeoutNanos)
            : 0;
    long delayNanos = Math.max(minDelayNanos, INTERVAL_PER_PAUSE * pauseNanos);
    nextStartNanos = nowNanos + Math.max(delayNanos, nextStartNanos - nowNanos);
  }

  /** Returns whether any caller satisfies {@code condition}. */
  private boolean answerCallers(
      Predicate<Caller> condition, LongFunction<ServerMessage> replyByReadId) {
    List<Caller> answered = callers.stream().filter(condition).toList();
    for (Caller caller : answered) {
      callers.remove(caller);
      term.context.sendToClient(caller.client(), replyByReadId.apply(caller.request().readId()));
    }
    return !answered.isEmpty();
  }

  private void sendToAll(CutMessage message) {
    for (int shard = 0; shard < shardCount; shard++) {
      sendMessage(shard, message);
    }
  }

  private void sendMessage(int shard, CutMessage message) {
    if (shard == term.shard) {
      participant.handleMessage(message);
    } else {
      term.context.sendToShardImmediately(shard, new LinkMessage.Cut(message));
    }
  }
}
