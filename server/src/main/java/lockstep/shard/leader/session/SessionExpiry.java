package lockstep.shard.leader.session;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.Taker;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;

/**
 * Expires silent takers and sessions. Each leader measures silence from the start of its term. That
 * alone would expire nothing on a shard whose leader keeps changing, so the silence is also summed
 * in the log, until the client is heard again.
 *
 * <p>A closed connection usually means a dead process, so its taker gets only the reconnect
 * timeout. Connections of several hosts that close together, or whose clients return, indicate a
 * network failure instead, and such clients delay each other's handshakes. So that timeout is
 * granted once per host, or per {@link #CLIENTS_PER_RECONNECT_TIMEOUT} clients, and restarts with
 * each reconnection, up to the taker timeout.
 *
 * <p>An idle client is heard once a second, so the taker timeout lasts at least 1,150 ms plus a
 * fifth of the failure timeout. After the loss of a client's gateway or a change of leader, it and
 * the session timeout last at least 4 failure timeouts.
 */
public final class SessionExpiry {
  /**
   * Silence that a live client does not reach: two heartbeat intervals, and the time to find a new
   * leader. Less is logged only for a session that has not attached in this term.
   */
  private static final long MIN_SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** The heartbeat interval of an idle client, with a margin. No timeout acts as a shorter one. */
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(1150).toNanos();

  /** A tick that is later than this means that this process, not its clients, was paused. */
  private static final long MAX_TICK_DELAY_NANOS = Duration.ofMillis(950).toNanos();

  /** Session timeouts of summed silence after which a session expires. */
  private static final int MAX_TOTAL_TIMEOUT_COUNT = 2;

  /** Silence is logged in steps of these fractions of the timeouts. */
  private static final int SESSION_STEP_DIVISOR = 32;

  private static final int TAKER_STEP_DIVISOR = 10;

  /**
   * Failure timeouts in which a client without a path to this leader finds one. Its gateway needs
   * one to give up the direct link, and another for a relay.
   */
  private static final int REROUTING_TIMEOUT_COUNT = 4;

  /** Many clients can share a process or, behind a proxy, an address. */
  private static final int CLIENTS_PER_RECONNECT_TIMEOUT = 25;

  private final Term term;
  private final ChannelTable channelTable;
  private final SessionGateway gateway;

  private final long sessionTimeoutNanos;
  private final long takerTimeoutNanos;
  private final long reconnectTimeoutNanos;
  private final long reroutingTimeoutNanos;
  private final long sessionStepNanos;
  private final long maxTickGapNanos;
  private final long failureTimeoutNanos;
  private long graceStartNanos;
  private long nowNanos;
  private long lastCommitIndex;
  private long lastProgressNanos;

  public SessionExpiry(Term term, ChannelTable channelTable, SessionGateway gateway) {
    this.term = term;
    this.channelTable = channelTable;
    this.gateway = gateway;

    long tickNanos = term.timeouts.getShardTickNanos();
    maxTickGapNanos = tickNanos + MAX_TICK_DELAY_NANOS;
    // A pause between two ticks goes unnoticed, and delays the heartbeats.
    takerTimeoutNanos =
        Math.max(term.timeouts.takerTimeout().toNanos(), MIN_TIMEOUT_NANOS + tickNanos);
    sessionTimeoutNanos = Math.max(term.timeouts.sessionTimeout().toNanos(), takerTimeoutNanos);
    reconnectTimeoutNanos = term.timeouts.reconnectTimeout().toNanos();
    failureTimeoutNanos = term.timeouts.failureTimeout().toNanos();
    reroutingTimeoutNanos = REROUTING_TIMEOUT_COUNT * failureTimeoutNanos;
    sessionStepNanos = Math.max(takerTimeoutNanos, sessionTimeoutNanos / SESSION_STEP_DIVISOR);
    nowNanos = term.context.nanoTime();
    graceStartNanos = nowNanos;
    lastProgressNanos = nowNanos;
  }

  /**
   * Clients leave a leader that cannot commit, since it answers nothing. An expiry that it appended
   * for their silence could still commit in a later term.
   */
  private boolean detectCommitStall() {
    long commitIndex = term.context.getCommitIndex();
    if (commitIndex != lastCommitIndex || commitIndex == term.context.getLastIndex()) {
      lastCommitIndex = commitIndex;
      lastProgressNanos = nowNanos;
    }
    return nowNanos - lastProgressNanos > MIN_SILENCE_NANOS;
  }

  public void handleTick() {
    long lastTickNanos = nowNanos;
    nowNanos = term.context.nanoTime();
    if (detectCommitStall() || nowNanos - lastTickNanos > maxTickGapNanos) {
      graceStartNanos = nowNanos;
    }
    LongList expiredIds = new LongArrayList();
    List<LeaderSession> disconnectedSessions = new ArrayList<>();
    for (Taker taker : channelTable.getTakers()) {
      LeaderSession session = requireNonNull(gateway.findSession(taker.getSessionId()));
      if (checkTaker(taker, session)) {
        expiredIds.add(session.getId());
      } else if (session.hasDisconnected() && taker.hasExpirableState()) {
        disconnectedSessions.add(session);
      }
    }
    if (!disconnectedSessions.isEmpty()) {
      expiredIds.addAll(findOverdueReconnections(disconnectedSessions));
    }
    expiredIds.forEach((long sessionId) -> term.appendCommand(new Command.ExpireTaker(sessionId)));

    gateway.sweepSessions(this::checkSession);
  }

  /** Returns whether {@code taker} has been silent for the taker timeout. */
  private boolean checkTaker(Taker taker, LeaderSession session) {
    clearSilenceIfActive(session);
    if (session.client == null
        && taker.hasExpirableState()
        && hasMissedShortTerms(session, takerTimeoutNanos)) {
      return true;
    }
    long silenceNanos = measureSilence(session);
    if (silenceNanos <= Math.min(takerTimeoutNanos, MIN_SILENCE_NANOS)
        || !taker.hasExpirableState()
        || isRerouting(session, silenceNanos)) {
      return false;
    }
    return silenceNanos > takerTimeoutNanos
        || sumSilence(session, takerTimeoutNanos / TAKER_STEP_DIVISOR)
            > takerTimeoutNanos + MIN_SILENCE_NANOS;
  }

  /** Returns the ids of the {@code disconnectedSessions} whose reconnect timeout has passed. */
  private List<Long> findOverdueReconnections(List<LeaderSession> disconnectedSessions) {
    long hostCount =
        disconnectedSessions.stream()
            .map(session -> requireNonNull(session.client).getHost())
            .distinct()
            .count();
    int clientCount =
        disconnectedSessions.stream()
            .mapToInt(session -> requireNonNull(session.client).countSimultaneousDisconnections())
            .max()
            .orElseThrow();
    long timeoutNanos =
        Math.max(
            hostCount * reconnectTimeoutNanos,
            clientCount * reconnectTimeoutNanos / CLIENTS_PER_RECONNECT_TIMEOUT);
    long sinceReconnectionNanos = nowNanos - gateway.getLastReconnectionNanos();
    return disconnectedSessions.stream()
        .filter(session -> Math.min(measureSilence(session), sinceReconnectionNanos) > timeoutNanos)
        .map(LeaderSession::getId)
        .toList();
  }

  /** Returns whether a server's failure, and not its client's, may still explain the silence. */
  private boolean isRerouting(LeaderSession session, long silenceNanos) {
    boolean hasGateway = session.isConnected() || session.hasDisconnected();
    return !hasGateway && silenceNanos <= reroutingTimeoutNanos;
  }

  private void checkSession(LeaderSession session) {
    clearSilenceIfActive(session);
    long silenceNanos = measureSilence(session);
    if (session.client == null
        && hasMissedShortTerms(session, MAX_TOTAL_TIMEOUT_COUNT * sessionTimeoutNanos)) {
      gateway.closeSession(session);
      return;
    } else if (isRerouting(session, silenceNanos)) {
      return;
    }
    if (silenceNanos > sessionTimeoutNanos
        || (silenceNanos > Math.max(sessionStepNanos, MIN_SILENCE_NANOS)
            && sumSilence(session, sessionStepNanos)
                > MAX_TOTAL_TIMEOUT_COUNT * sessionTimeoutNanos)) {
      gateway.closeSession(session);
    } else {
      session.setAbsent(
          silenceNanos > Math.max(takerTimeoutNanos, MIN_SILENCE_NANOS), term.findPressure());
    }
  }

  /**
   * Sums the silence of an unattached {@code session} at the start of a term, which may be all of
   * it. Returns whether the sum exceeds {@code timeoutNanos} and the time to find a leader.
   */
  private boolean hasMissedShortTerms(LeaderSession session, long timeoutNanos) {
    long silenceNanos = measureSilence(session);
    return silenceNanos > failureTimeoutNanos / 2
        && silenceNanos <= Math.max(MIN_SILENCE_NANOS, reroutingTimeoutNanos)
        && sumSilence(session, Math.max(failureTimeoutNanos / 2, silenceNanos / 5))
            > Math.max(timeoutNanos, reroutingTimeoutNanos) + MIN_SILENCE_NANOS;
  }

  private void clearSilenceIfActive(LeaderSession session) {
    if (session.getActivityNanos() - session.silenceLoggedNanos > 0) {
      gateway.clearSilence(session);
    }
  }

  /** Returns the silence under all leaders, and logs it if it has grown by {@code stepNanos}. */
  private long sumSilence(LeaderSession session, long stepNanos) {
    long unloggedNanos = Math.min(measureSilence(session), nowNanos - session.silenceLoggedNanos);
    Duration total = Duration.ofMillis(session.session.getSilenceMillis()).plusNanos(unloggedNanos);
    if (unloggedNanos > stepNanos) {
      session.silenceLoggedNanos = nowNanos;
      term.appendCommand(new Command.SetSilence(session.getId(), total.toMillis()));
    }
    return total.toNanos();
  }

  /** The time since the oldest waiting input does not count, since an attach may be behind it. */
  private long measureSilence(LeaderSession session) {
    return Math.min(nowNanos - session.getActivityNanos(), nowNanos - graceStartNanos)
        - term.context.getInputWaitNanos();
  }
}
