package lockstep.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.client.core.ScriptedCluster.Server;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.PoolHint;
import lockstep.protocol.Result;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All names have shard 0 as their home. Request 1 is an unfinished ordered call on KEY. */
class UnfinishedCallsTest {
  private static final int POOL = 1;
  private static final long THREAD_ID = 7;
  private static final List<ObjectName> NAMES =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> ObjectName.of("key" + index))
          .filter(name -> name.getShard(2) == 0)
          .limit(2)
          .toList();
  private static final ObjectName KEY = NAMES.get(0);
  private static final ObjectName OTHER_KEY = NAMES.get(1);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final Result RETURNED = new Result.Returned(new byte[1]);

  private final ScriptedCluster cluster = ScriptedCluster.connect(2);
  private final Server leader = cluster.servers.get(0);
  private final RecordingHandler handler = new RecordingHandler();

  @BeforeEach
  void startOrderedCall() {
    submitOrderedCall();
    leader.acceptAttach();
    assertThat(leader.drainRequests()).hasSize(1);
  }

  private void submitOrderedCall() {
    RecordingHandler callHandler = new RecordingHandler();
    callHandler.threadId = THREAD_ID;
    cluster.client.submit(createCall(KEY, true), null, TIMEOUT_NANOS, callHandler);
  }

  private Cancellable submitTransaction(ObjectName key) {
    handler.areKeysPredicted = true;
    return cluster.client.submit(createCall(key, false), null, TIMEOUT_NANOS, handler);
  }

  private static Operation createCall(ObjectName key, boolean isOrdered) {
    return new Operation.Transact(
        new Call(null, new byte[1]), List.of(key), List.of(), List.of(), isOrdered);
  }

  private void announceMove() {
    leader.send(new ServerMessage.PoolHints(List.of(new PoolHint(KEY, false, POOL))));
  }

  private List<ClientMessage> drainQueries() {
    return leader.drain().stream().filter(ClientMessage.Query.class::isInstance).toList();
  }

  @Test
  void readOfAMovedKeyFollowsAllEarlierCallsAndNoLaterOne() {
    announceMove();
    submitOrderedCall();
    cluster.client.read(KEY, TIMEOUT_NANOS, handler);
    submitOrderedCall();
    leader.reply(2, RETURNED);
    assertThat(drainQueries()).isEmpty();
    leader.reply(1, RETURNED);
    assertThat(drainQueries())
        .singleElement()
        .matches(read -> ((ClientMessage.Read) read).shard() == POOL);
  }

  @Test
  void commandsOnOtherKeysDoNotWait() {
    cluster.client.read(OTHER_KEY, TIMEOUT_NANOS, new RecordingHandler());
    assertThat(drainQueries()).hasSize(1);
    submitTransaction(OTHER_KEY);
    assertThat(leader.drainRequests()).hasSize(1);
  }

  @Test
  void transactionFollowsAllCallsOfItsThreadSinceItCanDiscoverTheirKeys() {
    handler.threadId = THREAD_ID;
    submitTransaction(OTHER_KEY);
    cluster.advanceMillis(3000);
    assertThat(leader.drainRequests()).isEmpty();
    leader.reply(1, RETURNED);
    assertThat(leader.drainRequests()).hasSize(1);
  }

  @Test
  void transactionPassesAStuckCallOfItsThreadUnlessItNeedsTheLostShardToo() {
    handler.threadId = THREAD_ID;
    submitTransaction(OTHER_KEY);
    assertThat(leader.drainRequests()).isEmpty();
    leader.send(
        new ServerMessage.GatewayStatus(true, ScriptedCluster.NODE_IDS, true, List.of(POOL)));
    cluster.advanceMillis(500);
    assertThat(leader.drainRequests()).hasSize(1);
    leader.reply(2, new Result.ShardUnreachable(POOL));
    cluster.advanceMillis(3000);
    assertThat(leader.drainRequests()).isEmpty();
    leader.reply(1, RETURNED);
    assertThat(leader.drainRequests()).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "a transaction that passes a stuck call can discover its key once the shard is back",
      withExceptions = AssertionError.class)
  void transactionDoesNotPassAStuckCallWithoutTellingItsShard() {
    handler.threadId = THREAD_ID;
    submitTransaction(OTHER_KEY);
    leader.send(
        new ServerMessage.GatewayStatus(true, ScriptedCluster.NODE_IDS, true, List.of(POOL)));
    cluster.advanceMillis(500);
    assertThat(leader.drainOperations())
        .noneMatch(sent -> sent instanceof Operation.Transact call && !call.keys().contains(KEY));
  }

  @Test
  void transactionWatchAndScanFollowTheCall() {
    submitTransaction(KEY);
    cluster.client.watch(KEY, TIMEOUT_NANOS, handler);
    cluster.client.readPage(
        new PageRequest(0, new byte[0], true, ScanCursor.START),
        TIMEOUT_NANOS,
        new PageHandler() {
          @Override
          public void handlePage(ScanPage page) {}

          @Override
          public void handleFailure(RequestFailure failure) {}
        });
    assertThat(leader.drain()).isEmpty();
    leader.reply(1, RETURNED);
    assertThat(leader.drain()).hasSize(3);
  }

  @Test
  void barrierBeforeTheRemovalOfAWatchFollowsTheCall() {
    cluster.client.awaitWatchEvents(KEY, TIMEOUT_NANOS, handler);
    assertThat(leader.drain()).isEmpty();
    assertThat(handler.events).isEmpty();
    leader.reply(1, RETURNED);
    assertThat(leader.drain().size() + handler.events.size()).isPositive();
  }

  @Test
  void cancelledCommandsAreNotSent() {
    submitTransaction(KEY).cancel();
    cluster.client.watch(KEY, TIMEOUT_NANOS, new RecordingHandler()).cancel();
    leader.reply(1, RETURNED);
    assertThat(leader.drainRequests()).isEmpty();
    assertThat(handler.events).containsExactly(RequestFailure.Kind.UNAVAILABLE);
  }

  @Test
  void transactionThatMayDiscoverAMovedKeyFollowsItsCalls() {
    announceMove();
    submitOrderedCall();
    assertThat(leader.drainRequests()).hasSize(1);
    submitTransaction(OTHER_KEY);
    assertThat(leader.drainRequests()).isEmpty();
    leader.reply(2, RETURNED);
    assertThat(leader.drainRequests()).hasSize(1);
  }

  @Test
  void stuckCallOnAMovedKeyDelaysOtherTransactionsForAtMostTwoTicks() {
    announceMove();
    submitOrderedCall();
    leader.drain();
    submitTransaction(OTHER_KEY);
    cluster.advanceMillis(500);
    assertThat(leader.drainRequests()).hasSize(1);
    submitTransaction(OTHER_KEY);
    assertThat(leader.drainRequests()).hasSize(1);
  }

  @Test
  void waitingReadKeepsItsTimeout() {
    cluster.client.read(KEY, SECONDS.toNanos(1), handler);
    cluster.advanceMillis(1100);
    assertThat(handler.failure.message()).contains("an earlier asynchronous call");
    leader.reply(1, RETURNED);
    assertThat(drainQueries()).isEmpty();
  }

  @Test
  void failFastReadDoesNotWaitThroughAnOutage() {
    handler.failsFast = true;
    cluster.client.read(KEY, TIMEOUT_NANOS, handler);
    cluster.advanceMillis(1000);
    assertThat(handler.events).isEmpty();
    leader.send(
        new ServerMessage.GatewayStatus(true, ScriptedCluster.NODE_IDS, true, List.of(POOL)));
    cluster.advanceMillis(250);
    assertThat(handler.failure).isEqualTo(RequestFailure.createUnreachable(POOL));
    cluster.client.read(KEY, TIMEOUT_NANOS, handler);
    cluster.advanceMillis(0);
    assertThat(handler.events).hasSize(2);
  }

  @Test
  void closeSendsAWaitingTransactionFirst() {
    submitTransaction(KEY);
    CompletableFuture<Void> closed = cluster.client.close();
    assertThat(leader.drain()).isEmpty();
    leader.reply(1, RETURNED);
    assertThat(leader.drain()).singleElement().isInstanceOf(ClientMessage.Request.class);
    leader.reply(2, RETURNED);
    assertThat(handler.events).singleElement().isInstanceOf(Result.Returned.class);
    assertThat(leader.drain()).singleElement().isInstanceOf(ClientMessage.CloseSession.class);
    cluster.advanceMillis(2000);
    assertThat(closed).isDone();
  }

  @Test
  void closeFailsAReadBehindAStuckCall() {
    cluster.client.read(KEY, TIMEOUT_NANOS, handler);
    CompletableFuture<Void> closed = cluster.client.close();
    cluster.advanceMillis(2100);
    assertThat(closed).isDone();
    assertThat(handler.failure).isEqualTo(RequestFailure.CLIENT_CLOSED);
  }
}
