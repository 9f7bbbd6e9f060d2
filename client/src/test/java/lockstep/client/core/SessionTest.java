package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static lockstep.client.core.ScriptedCluster.SESSION_ID;
import static lockstep.client.session.RequestFailure.Kind.LIMIT_EXCEEDED;
import static lockstep.client.session.RequestFailure.Kind.OUTCOME_UNKNOWN;
import static lockstep.client.session.RequestFailure.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import lockstep.client.channel.queue.ParkingCredit;
import lockstep.client.session.ResultHandler;
import lockstep.client.session.WindowLimits;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.Test;

class SessionTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");
  private static final Operation CLOSE = new Operation.CloseChannel(CHANNEL);
  private static final Operation PUT = new Operation.Put(CHANNEL, new byte[] {1});
  private static final Operation ACK = new Operation.Ack(new DeliveryId(CHANNEL, 1, 1));
  private static final long ONE_SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final Result DONE = new Result.Done();

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ClientCore client = cluster.client;
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final ScriptedCluster.Server follower = cluster.servers.get(1);
  private final RecordingHandler handler = new RecordingHandler();

  private void submit(Operation operation, int count) {
    for (int index = 0; index < count; index++) {
      client.submit(operation, null, NO_TIMEOUT, handler);
    }
  }

  private static List<Long> listSequences(List<ClientMessage.Request> requests) {
    return requests.stream().map(ClientMessage.Request::sequence).toList();
  }

  private static ClientMessage.Release createRelease(long start, long end) {
    return new ClientMessage.Release(0, List.of(new ClientMessage.SequenceRange(start, end)));
  }

  @Test
  void sendsNoRequestBeforeTheSessionIdIsKnown() {
    submit(CLOSE, 1);
    ClientMessage.Attach first = (ClientMessage.Attach) leader.drain().get(0);
    follower.announceLeadership(2);
    ClientMessage.Attach second = follower.acceptAttach();

    assertThat(leader.drain()).isEmpty();
    assertThat(second.nonce()).isEqualTo(first.nonce());
    assertThat(second.attachId()).isGreaterThan(first.attachId());
    assertThat(follower.drain())
        .containsExactly(new ClientMessage.Request(0, SESSION_ID, 1, 1, 0, CLOSE));
  }

  @Test
  void resendsUnansweredRequestsAsSoonAsANewLeaderIsAnnounced() {
    submit(CLOSE, 3);
    leader.acceptAttach();
    leader.reply(2, DONE);
    follower.announceLeadership(2);
    ClientMessage.Attach attach = follower.acceptAttach();

    assertThat(attach.sessionId()).isEqualTo(SESSION_ID);
    assertThat(attach.receipt().index()).isEqualTo(102);
    assertThat(follower.drain())
        .containsExactly(
            createRelease(2, 3),
            new ClientMessage.Request(0, SESSION_ID, 1, 1, 0, CLOSE),
            new ClientMessage.Request(0, SESSION_ID, 3, 1, 0, CLOSE));
    follower.reply(1, DONE);
    follower.reply(1, DONE);
    follower.reply(3, DONE);
    assertThat(handler.events).containsExactly(DONE, DONE, DONE);
  }

  @Test
  void resendsToANewLeaderOnlyOnceAndBeforeItAnswersTheAttach() {
    submit(CLOSE, 2);
    leader.acceptAttach();
    follower.announceLeadership(2);
    List<ClientMessage> messages = follower.drain();
    assertThat(messages.subList(1, messages.size()))
        .containsExactly(
            new ClientMessage.Request(0, SESSION_ID, 1, 1, 0, CLOSE),
            new ClientMessage.Request(0, SESSION_ID, 2, 1, 0, CLOSE));

    long attachId = ((ClientMessage.Attach) messages.get(0)).attachId();
    submit(CLOSE, 1);
    follower.send(new ServerMessage.Attached(0, attachId, SESSION_ID, 1));
    assertThat(listSequences(follower.drainRequests())).containsExactly(3L);
  }

  @Test
  void attachesAgainForANewTermOnTheSameNode() {
    submit(CLOSE, 1);
    leader.acceptAttach();
    leader.drain();
    leader.announceLeadership(3);
    leader.acceptAttach();
    assertThat(listSequences(leader.drainRequests())).containsExactly(1L);

    follower.announceLeadership(2);
    assertThat(follower.drain()).isEmpty();
  }

  @Test
  void retriesALeaderThatRefusedBeforeItWasReady() {
    submit(CLOSE, 1);
    leader.drain();
    leader.send(new ServerMessage.NotLeader(0));
    assertThat(leader.drain()).isEmpty();
    cluster.advanceMillis(10);
    leader.acceptAttach();
    assertThat(leader.drainOperations()).containsExactly(CLOSE);
  }

  @Test
  void reportsAnUnsentRequestAsUnavailableAndNeverSendsIt() {
    client.submit(CLOSE, null, ONE_SECOND, handler);
    cluster.advanceMillis(999);
    assertThat(handler.events).isEmpty();
    cluster.advanceMillis(1);
    assertThat(handler.events).containsExactly(UNAVAILABLE);
    leader.acceptAttach();
    assertThat(leader.drain()).isEmpty();
  }

  @Test
  void reportsAnAbandonedRequestAsUnavailable() {
    client.submit(CLOSE, null, ONE_SECOND, handler);
    leader.acceptAttach();
    leader.drain();
    cluster.advanceMillis(1000);
    assertThat(leader.drain()).containsExactly(new ClientMessage.Abandon(0, 1));
    leader.reply(1, new Result.NotApplied());
    assertThat(handler.events).containsExactly(UNAVAILABLE);
    assertThat(handler.failure.message()).contains("1000 ms");
  }

  @Test
  void resolvesAnUnknownOutcomeOnALaterLeader() {
    client.submit(CLOSE, null, ONE_SECOND, handler);
    leader.acceptAttach();
    cluster.advanceMillis(1300);
    assertThat(handler.events).containsExactly(OUTCOME_UNKNOWN);
    assertThat(handler.failure.resolution()).isNotDone();

    follower.announceLeadership(2);
    follower.acceptAttach();
    assertThat(follower.drain()).containsExactly(new ClientMessage.Abandon(0, 1));
    follower.reply(1, DONE);
    assertThat(handler.failure.resolution()).isCompletedWithValue(DONE);
    assertThat(handler.events).hasSize(1);
  }

  @Test
  void neverResendsARequestOnANewSession() {
    submit(CLOSE, 1);
    ClientMessage.Attach first = leader.acceptAttach();
    follower.announceLeadership(2);
    submit(ACK, 1);
    follower.drain();
    follower.send(new ServerMessage.SessionExpired(0, SESSION_ID));

    assertThat(handler.events).containsExactly(OUTCOME_UNKNOWN);
    assertThat(handler.failure.resolution()).isCompletedExceptionally();
    ClientMessage.Attach second = follower.acceptAttach(SESSION_ID + 1, 1);
    assertThat(second.sessionId()).isZero();
    assertThat(second.nonce()).isNotEqualTo(first.nonce());
    assertThat(follower.drain())
        .containsExactly(new ClientMessage.Request(0, SESSION_ID + 1, 1, 1, 0, ACK));
  }

  @Test
  void releasesResultsBehindAParkedRequestWithoutALaterRequest() {
    submit(PUT, 1);
    submit(ACK, WindowLimits.DEFAULTS.getReleaseThresholdCount() + 1);
    leader.acceptAttach();
    long last = leader.drain().size();
    LongStream.range(2, last).forEach(sequence -> leader.reply(sequence, DONE));
    assertThat(leader.drain()).containsExactly(createRelease(2, last));

    leader.reply(last, DONE);
    cluster.advanceMillis(10_000);
    assertThat(leader.drain()).containsExactly(createRelease(2, last + 1));
  }

  @Test
  void releasesALargeResultAtOnce() {
    submit(CLOSE, 1);
    leader.acceptAttach();
    leader.drain();
    leader.reply(1, new Result.Returned(new byte[Limits.MAX_VALUE_BYTES]));
    assertThat(leader.drain()).containsExactly(createRelease(1, 2));
  }

  @Test
  void holdsRequestsBeyondTheWindow() {
    submit(ACK, Limits.MAX_UNRELEASED_REQUESTS + 1);
    leader.acceptAttach();
    assertThat(leader.drain()).hasSize(WindowLimits.DEFAULTS.getMaxUnansweredCount());
    leader.reply(1, DONE);
    assertThat(leader.drain())
        .containsExactly(
            new ClientMessage.Request(
                0, SESSION_ID, WindowLimits.DEFAULTS.getMaxUnansweredCount() + 1, 2, 0, ACK));
  }

  @Test
  void letsAnAcknowledgementButNotACloseOvertakeHeldPuts() {
    submit(PUT, ParkingCredit.SHARED_REQUEST_COUNT + 1);
    leader.acceptAttach();
    assertThat(leader.drain()).hasSize(ParkingCredit.SHARED_REQUEST_COUNT);
    submit(CLOSE, 1);
    submit(ACK, 1);
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(Operation.CancelReservation.class, Operation.Ack.class);
    leader.reply(1, DONE);
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(Operation.Put.class, Operation.CloseChannel.class);
  }

  @Test
  void sendsPutsOnAnotherChannelWhileAFullOneUsesTheSharedCapacity() {
    submit(PUT, Limits.MAX_PARKED_REQUESTS + 1);
    leader.acceptAttach();
    int sentCount = leader.drain().size();
    submit(new Operation.Put(ObjectName.of("other"), new byte[1]), 2);
    assertThat(leader.drain()).hasSize(1);
    leader.reply(sentCount + 1, DONE);
    assertThat(leader.drainOperations())
        .extracting(operation -> ((Operation.Put) operation).channel())
        .containsExactly(ObjectName.of("other"));
  }

  @Test
  void leavesRoomForAcknowledgementsBesideLargeParkedPuts() {
    submit(new Operation.Put(CHANNEL, new byte[Limits.MAX_VALUE_BYTES]), 6);
    submit(ACK, 1);
    leader.acceptAttach();
    assertThat(leader.drainOperations()).hasSize(3).endsWith(ACK);
  }

  @Test
  void installsABundleOnceAndAgainWhenItIsMissing() {
    byte[] bundle = {1, 2, 3};
    BundleId bundleId = BundleId.compute(bundle);
    Operation transact =
        new Operation.Transact(
            new Call(bundleId, new byte[0]), List.of(CHANNEL), List.of(), List.of());
    client.submit(transact, bundle, NO_TIMEOUT, handler);
    client.submit(transact, bundle, NO_TIMEOUT, handler);
    long attachId = leader.acceptAttach().attachId();
    assertThat(leader.drain())
        .hasExactlyElementsOfTypes(
            ClientMessage.InstallBundle.class,
            ClientMessage.Request.class,
            ClientMessage.Request.class);

    leader.reply(1, DONE);
    leader.send(new ServerMessage.Detached(0, attachId, bundleId));
    leader.acceptAttach();
    assertThat(leader.drain())
        .hasExactlyElementsOfTypes(
            ClientMessage.Release.class,
            ClientMessage.InstallBundle.class,
            ClientMessage.Request.class);
  }

  @Test
  void refusesAnOversizedValueAndExcessPendingMemory() {
    submit(new Operation.Put(CHANNEL, new byte[Limits.MAX_VALUE_BYTES + 1]), 1);
    assertThat(leader.drain()).isEmpty();
    assertThat(handler.events).containsExactly(LIMIT_EXCEEDED);

    Operation largeOffer = new Operation.Offer(CHANNEL, new byte[Limits.MAX_VALUE_BYTES]);
    submit(largeOffer, (512 << 20) / Limits.MAX_VALUE_BYTES + 1);
    leader.acceptAttach();
    leader.reply(1, DONE);
    submit(largeOffer, 1);
    cluster.advanceMillis(0);
    assertThat(handler.events).containsExactly(LIMIT_EXCEEDED, LIMIT_EXCEEDED, DONE);
  }

  @Test
  void finishesSubmittedRequestsBeforeClosingTheSession() {
    submit(ACK, 1);
    submit(PUT, 1);
    CompletableFuture<Void> closed = client.close();
    leader.acceptAttach();
    assertThat(leader.drain()).hasSize(2).hasOnlyElementsOfType(ClientMessage.Request.class);
    leader.reply(1, DONE);
    leader.reply(2, DONE);
    assertThat(leader.drain()).containsExactly(new ClientMessage.CloseSession(0));
    leader.send(new ServerMessage.SessionExpired(0, SESSION_ID));

    assertThat(closed).isCompleted();
    assertThat(cluster.servers).noneMatch(ScriptedCluster.Server::isConnected);
    submit(ACK, 1);
    assertThat(handler.events).containsExactly(DONE, DONE, UNAVAILABLE);
  }

  @Test
  void closesWithoutAnAnswerAfterTheCloseTimeout() {
    submit(ACK, 1);
    leader.acceptAttach();
    CompletableFuture<Void> closed = client.close();
    cluster.advanceMillis(2000);
    assertThat(closed).isCompleted();
    assertThat(handler.events).containsExactly(OUTCOME_UNKNOWN);
  }

  @Test
  void isolatesAThrowingHandler() {
    client.submit(
        ACK,
        null,
        NO_TIMEOUT,
        ResultHandler.onCompletion(
            () -> {
              throw new IllegalStateException("handler failed");
            }));
    submit(ACK, 1);
    leader.acceptAttach();
    assertThatThrownBy(() -> leader.reply(1, DONE)).hasMessage("handler failed");
    leader.reply(2, DONE);
    assertThat(handler.events).containsExactly(DONE);
  }
}
