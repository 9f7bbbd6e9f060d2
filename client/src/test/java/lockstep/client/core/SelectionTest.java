package lockstep.client.core;

import static lockstep.client.core.ScriptedCluster.SESSION_ID;
import static lockstep.client.session.RequestFailure.Kind.OUTCOME_UNKNOWN;
import static lockstep.client.session.RequestFailure.Kind.SHARD_UNREACHABLE;
import static lockstep.client.session.RequestFailure.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import lockstep.client.core.Selection.Clause;
import lockstep.client.core.Selection.Mode;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The clauses of {@code alts!}, against a shard whose every answer the test supplies. */
class SelectionTest {
  private static final ObjectName EVENTS = ObjectName.of("events");
  private static final ObjectName JOBS = ObjectName.of("jobs");
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS);
  private static final DeliveredValue VALUE =
      new DeliveredValue(new DeliveryId(EVENTS, 1, 1), 1, 1, new byte[0]);
  private static final Operation POLL = new Operation.Poll(EVENTS);
  private static final Operation AWAIT_NOTICE = new Operation.AwaitNotice(EVENTS);
  private static final Operation RELEASE_NOTICE = new Operation.ReduceNotices(EVENTS, 1);
  private static final Result EMPTY = new Result.WouldBlock();
  private static final Result NOTICE = new Result.Notified(false);

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ClientCore client = cluster.client;
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final RecordingHandler handler = new RecordingHandler();

  @BeforeEach
  void attachSession() {
    client.poll(EVENTS, ClientCore.NO_TIMEOUT, new RecordingHandler());
    leader.acceptAttach();
    leader.reply(expectRequest(POLL), EMPTY);
  }

  /** Returns the sequence number of the only new request. */
  private long expectRequest(Operation operation) {
    List<ClientMessage.Request> requests = leader.drainRequests();
    assertThat(requests).map(ClientMessage.Request::operation).containsExactly(operation);
    return requests.get(0).sequence();
  }

  private Clause createTake(ObjectName channel, RecordingHandler takeHandler) {
    return call -> client.startTakeClause(call, channel, TIMEOUT_NANOS, takeHandler);
  }

  private Clause createPut() {
    return call -> client.startPutClause(call, EVENTS, TIMEOUT_NANOS, handler);
  }

  private Selection startCall(Mode mode, Clause... clauses) {
    Selection call =
        new Selection(
            List.of(clauses),
            mode,
            cluster,
            () -> handler.events.add("default"),
            handler.events::add);
    call.startClauses();
    return call;
  }

  private void fireTimeout(Selection call) {
    call.select(() -> handler.events.add("timeout"));
  }

  private void stopServers() {
    cluster.servers.forEach(server -> server.isDown = true);
    cluster.servers.stream()
        .filter(ScriptedCluster.Server::isConnected)
        .forEach(ScriptedCluster.Server::disconnect);
  }

  @ParameterizedTest
  @EnumSource
  void nothingElseWinsWhileAPollIsUnanswered(Mode mode) {
    Selection call = startCall(mode, createTake(EVENTS, handler));
    long poll = expectRequest(POLL);
    fireTimeout(call);
    cluster.advanceMillis(TIMEOUT_MILLIS - 1000);
    assertThat(handler.events).isEmpty();
    leader.reply(poll, new Result.Taken(VALUE));
    assertThat(handler.events).containsExactly("value 1");
  }

  @Test
  void onlyAPollBeforeTheCallParksWaitsForPutClauses() {
    leader.send(new ServerMessage.ClusterVersion(FormatVersion.VERSION_5));
    Operation orderedPoll = new Operation.OrderedPoll(EVENTS, true);
    client.poll(EVENTS, TIMEOUT_NANOS, new RecordingHandler());
    leader.reply(expectRequest(orderedPoll), EMPTY);
    startCall(Mode.PRIORITY, createTake(EVENTS, handler));
    leader.reply(expectRequest(orderedPoll), EMPTY);
    leader.reply(expectRequest(AWAIT_NOTICE), NOTICE);
    expectRequest(POLL);
  }

  @Test
  void defaultDoesNotWinIfALostShardMayHaveMadeAClauseReady() {
    startCall(Mode.DEFAULT, createTake(EVENTS, handler));
    leader.reply(expectRequest(POLL), new Result.ShardUnreachable(1));
    assertThat(handler.events).containsExactly(RequestFailure.Kind.SHARD_UNREACHABLE);
  }

  @ParameterizedTest
  @EnumSource
  void pollThatIsUnansweredAtTheTimeoutFailsTheCall(Mode mode) {
    Selection call = startCall(mode, createTake(EVENTS, handler));
    long poll = expectRequest(POLL);
    fireTimeout(call);
    cluster.advanceMillis(TIMEOUT_MILLIS + 1000);
    assertThat(handler.events).containsExactly(OUTCOME_UNKNOWN);
    leader.reply(poll, new Result.Taken(VALUE));
    expectRequest(new Operation.Nack(VALUE.id(), false));
  }

  @Test
  void defaultWinsAfterAnEmptyPollWithoutParking() {
    startCall(Mode.DEFAULT, createTake(EVENTS, handler));
    leader.reply(expectRequest(POLL), EMPTY);
    assertThat(handler.events).containsExactly("default");
    assertThat(leader.drainOperations()).isEmpty();
  }

  @Test
  void defaultDoesNotWinOverAnUnreachableShard() {
    stopServers();
    startCall(Mode.DEFAULT, createTake(EVENTS, handler));
    startCall(Mode.DEFAULT, createPut());
    cluster.advanceMillis(2000);
    assertThat(handler.events).containsExactly(SHARD_UNREACHABLE, SHARD_UNREACHABLE);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNORDERED", "PRIORITY"})
  void clausesOnAnUnreachableShardParkAndHoldNothing(Mode mode) {
    stopServers();
    Selection call = startCall(mode, createTake(EVENTS, handler), createPut());
    cluster.advanceMillis(2000);
    assertThat(call.isParked()).isTrue();
    fireTimeout(call);
    assertThat(handler.events).containsExactly("timeout");
  }

  @Test
  void priorityWaitsForAFailover() {
    ScriptedCluster.Server follower = cluster.servers.get(1);
    follower.announceLeadership(2);
    Selection call = startCall(Mode.PRIORITY, createTake(EVENTS, handler));
    cluster.advanceMillis(200);
    assertThat(call.isParked()).isFalse();
    follower.acceptAttach();
    follower.reply(2, new Result.Done());
    follower.reply(3, new Result.Taken(VALUE));
    assertThat(handler.events).containsExactly("value 1");
  }

  /** Returns the request for the notice of a call that waits on {@link #EVENTS}. */
  private long parkTake(RecordingHandler takeHandler) {
    startCall(Mode.PRIORITY, createTake(EVENTS, takeHandler));
    leader.reply(expectRequest(POLL), EMPTY);
    return expectRequest(AWAIT_NOTICE);
  }

  /** Returns the request for the notice on {@link #EVENTS} of a call whose other poll stalls. */
  private long startStalledCall(RecordingHandler takeHandler) {
    startCall(Mode.PRIORITY, createTake(EVENTS, takeHandler), createTake(JOBS, takeHandler));
    leader.reply(expectRequest(POLL), EMPTY);
    leader.reply(expectRequest(new Operation.Poll(JOBS)), EMPTY);
    long notice = leader.drainRequests().get(0).sequence();
    leader.reply(notice + 1, NOTICE);
    expectRequest(new Operation.Poll(JOBS));
    return notice;
  }

  @Test
  void pollThatTheShardRefusesPassesItsNoticeOn() {
    leader.reply(parkTake(handler), NOTICE);
    leader.reply(expectRequest(POLL), new Result.ShardUnreachable(1));
    assertThat(leader.drainOperations()).containsExactly(RELEASE_NOTICE, AWAIT_NOTICE);
    assertThat(handler.events).isEmpty();
  }

  @Test
  void laterCallGetsTheValueOfAStalledCall() {
    long notice = startStalledCall(new RecordingHandler());
    parkTake(handler);
    leader.reply(notice, NOTICE);
    leader.reply(expectRequest(POLL), new Result.Taken(VALUE));
    assertThat(handler.events).containsExactly("value 1");
  }

  @Test
  void stalledCallPassesItsNoticeOnAndWaitsAgainAfterItsPoll() {
    long notice = startStalledCall(handler);
    leader.reply(notice, NOTICE);
    expectRequest(RELEASE_NOTICE);
    leader.reply(notice + 2, EMPTY);
    assertThat(leader.drainOperations())
        .containsExactlyInAnyOrder(AWAIT_NOTICE, new Operation.AwaitNotice(JOBS));
  }

  @Test
  void endOfAChannelWaitsOnlyForTheStalledCall() {
    RecordingHandler stalledHandler = new RecordingHandler();
    long notice = startStalledCall(stalledHandler);
    leader.reply(parkTake(handler), new Result.Closed());
    assertThat(handler.events).containsExactly("drained");
    assertThat(stalledHandler.events).isEmpty();
    leader.reply(notice + 2, EMPTY);
    assertThat(stalledHandler.events).containsExactly("drained");
  }

  @Test
  void nextCallReusesTheRequestOfALostClauseUntilItExpires() {
    Selection call = startCall(Mode.UNORDERED, createTake(EVENTS, handler));
    leader.reply(expectRequest(POLL), EMPTY);
    long notice = expectRequest(AWAIT_NOTICE);
    fireTimeout(call);
    Selection nextCall = startCall(Mode.UNORDERED, createTake(EVENTS, handler));
    cluster.advanceMillis(50);
    assertThat(leader.drain()).isEmpty();
    fireTimeout(nextCall);
    cluster.advanceMillis(50);
    assertThat(leader.drain()).containsExactly(new ClientMessage.Abandon(0, notice));
    leader.reply(notice, NOTICE);
    expectRequest(RELEASE_NOTICE);
  }

  @Test
  void unorderedCallParksOnManyChannelsAfterTwoPolls() {
    startCall(
        Mode.UNORDERED,
        IntStream.range(0, 10)
            .mapToObj(index -> createTake(ObjectName.of("jobs/" + index), handler))
            .toArray(Clause[]::new));
    leader.reply(expectRequest(new Operation.Poll(ObjectName.of("jobs/0"))), EMPTY);
    leader.reply(expectRequest(new Operation.Poll(ObjectName.of("jobs/1"))), EMPTY);
    assertThat(leader.drainOperations())
        .hasSize(10)
        .hasOnlyElementsOfType(Operation.AwaitNotice.class);
  }

  @Test
  void parkedTakeWaitsOnTheNextSessionAndFailsWhenTheClientCloses() {
    parkTake(handler);
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    leader.acceptAttach(SESSION_ID + 1, 1);
    expectRequest(AWAIT_NOTICE);
    var unused = client.close();
    cluster.advanceMillis(0);
    assertThat(handler.events).containsExactly(UNAVAILABLE);
  }

  @Test
  void shardLearnsTheCountOfClausesThatHaveNoRequest() {
    parkTake(handler);
    leader.send(new ServerMessage.ClusterVersion(FormatVersion.VERSION_5));
    for (int count = 1; count < 1000; count++) {
      startCall(Mode.UNORDERED, createTake(EVENTS, handler));
    }
    List<ClientMessage.Request> requests = leader.drainRequests();
    assertThat(requests.get(requests.size() - 1).operation())
        .isEqualTo(new Operation.SetQueuedClauses(EVENTS, 744));
    leader.reply(requests.get(0).sequence(), NOTICE);
    assertThat(leader.drainOperations())
        .containsSubsequence(AWAIT_NOTICE, new Operation.SetQueuedClauses(EVENTS, 743));
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));
    leader.acceptAttach(SESSION_ID + 1, 1);
    assertThat(leader.drainOperations()).contains(new Operation.SetQueuedClauses(EVENTS, 743));
  }

  @Test
  void putThatLosesReturnsItsRoom() {
    Selection call = startCall(Mode.PRIORITY, createPut());
    leader.reply(expectRequest(new Operation.Reserve(EVENTS, false)), EMPTY);
    long reservation = expectRequest(new Operation.Reserve(EVENTS, true));
    assertThat(call.tryLock(this, () -> {})).isTrue();
    leader.reply(reservation, new Result.Done());
    call.commit();
    call.unlock();
    expectRequest(new Operation.CancelReservation(EVENTS, reservation));
    assertThat(handler.events).isEmpty();
  }
}
