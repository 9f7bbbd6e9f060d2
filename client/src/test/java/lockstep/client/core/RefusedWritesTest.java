package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import lockstep.client.channel.queue.ParkingCredit;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.Test;

/** Writes that a shard refuses, because it is short of disk or heap. */
class RefusedWritesTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");
  private static final Result DONE = new Result.Done();
  private static final Result NOT_APPLIED = new Result.NotApplied();
  private static final Result SHORTAGE = new Result.Failed(FailureKind.LIMIT_EXCEEDED, "no heap");

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final RecordingHandler handler = new RecordingHandler();

  private void submit(Operation operation) {
    cluster.client.submit(operation, null, NO_TIMEOUT, handler);
  }

  private void submitPuts(int start, int end) {
    for (int value = start; value < end; value++) {
      submit(new Operation.Put(CHANNEL, new byte[] {(byte) value}));
    }
  }

  /** Checks that no retry is early. Deadlines are scanned at most every 10 ms. */
  private void advancePastRetryDelay(int delayMillis) {
    // Draining advances the clock by 1 ms.
    cluster.advanceMillis(delayMillis - 2);
    assertThat(drainRequests(leader)).isEmpty();
    cluster.advanceMillis(11);
  }

  /** Returns each request as "sequence: operation after precedingPut". */
  private static List<String> drainRequests(ScriptedCluster.Server server) {
    return server.drainRequests().stream().map(RefusedWritesTest::describeRequest).toList();
  }

  private static String describeRequest(ClientMessage.Request request) {
    String operation =
        request.operation() instanceof Operation.Put put
            ? "put " + put.value()[0]
            : request.operation().getClass().getSimpleName();
    return request.sequence() + ": " + operation + " after " + request.precedingPut();
  }

  @Test
  void resendsRefusedPutsInOrder() {
    submitPuts(1, 3);
    leader.acceptAttach();
    assertThat(drainRequests(leader)).containsExactly("1: put 1 after 0", "2: put 2 after 1");
    leader.reply(1, SHORTAGE);
    submitPuts(3, 4);
    submit(new Operation.Ack(new DeliveryId(CHANNEL, 1, 1)));
    cluster.advanceMillis(100);
    assertThat(drainRequests(leader)).containsExactly("3: Ack after 0");

    leader.reply(2, NOT_APPLIED);
    advancePastRetryDelay(20);
    assertThat(drainRequests(leader)).containsExactly("4: put 1 after 0");
    leader.reply(4, SHORTAGE);
    advancePastRetryDelay(40);
    assertThat(drainRequests(leader)).containsExactly("5: put 1 after 0");
    assertThat(handler.events).isEmpty();

    leader.reply(5, DONE);
    assertThat(drainRequests(leader)).containsExactly("6: put 2 after 0", "7: put 3 after 6");
    assertThat(handler.events).containsExactly(DONE);
  }

  @Test
  void closeAndOfferPassRefusedPuts() {
    submitPuts(1, 2);
    submit(new Operation.Offer(CHANNEL, new byte[1]));
    submit(new Operation.CloseChannel(CHANNEL));
    leader.acceptAttach();
    leader.drain();
    leader.reply(1, SHORTAGE);
    leader.reply(2, NOT_APPLIED);
    leader.reply(3, NOT_APPLIED);
    leader.reply(4, DONE);
    assertThat(handler.events).containsExactly(SHORTAGE);
    assertThat(drainRequests(leader)).endsWith("5: StartClose after 0");
    leader.reply(5, DONE);
    cluster.advanceMillis(30);
    leader.reply(6, DONE);
    assertThat(drainRequests(leader)).containsExactly("6: put 1 after 0", "7: FinishClose after 0");
    assertThat(handler.events).containsExactly(SHORTAGE, DONE, DONE);
  }

  @Test
  void resendsAPutAtOnceIfItsPredecessorWasCancelled() {
    Cancellable put =
        cluster.client.submit(new Operation.Put(CHANNEL, new byte[1]), null, NO_TIMEOUT, handler);
    submitPuts(1, 2);
    leader.acceptAttach();
    put.cancel();
    leader.drain();
    leader.reply(1, NOT_APPLIED);
    leader.reply(2, NOT_APPLIED);
    assertThat(drainRequests(leader)).containsExactly("3: put 1 after 0");
  }

  @Test
  void sendsTheLaterPutsIfTheRetriedOneParks() {
    submitPuts(1, 2);
    leader.acceptAttach();
    leader.reply(1, SHORTAGE);
    submitPuts(2, 3);
    leader.drain();
    cluster.advanceMillis(100);
    assertThat(drainRequests(leader)).containsExactly("2: put 1 after 0", "3: put 2 after 2");
  }

  @Test
  void resendsAPutWhoseRefusalFollowsTheResultOfAnAbandonedPut() {
    submitPuts(1, 2);
    leader.acceptAttach();
    Operation secondPut = new Operation.Put(CHANNEL, new byte[] {2});
    cluster.client.submit(secondPut, null, TimeUnit.MILLISECONDS.toNanos(5), handler);
    cluster.advanceMillis(2000);
    assertThat(drainRequests(leader)).containsExactly("1: put 1 after 0", "2: put 2 after 1");
    assertThat(handler.events).containsExactly(RequestFailure.Kind.OUTCOME_UNKNOWN);

    leader.reply(2, NOT_APPLIED);
    leader.reply(1, SHORTAGE);
    cluster.advanceMillis(100);
    assertThat(drainRequests(leader)).containsExactly("3: put 1 after 0");
  }

  @Test
  void namesOnlyAnUnacceptedPutToANewLeader() {
    submitPuts(1, 4);
    leader.acceptAttach();
    leader.reply(1, DONE);
    ScriptedCluster.Server second = cluster.servers.get(1);
    second.announceLeadership(2);
    second.acceptAttach();
    assertThat(drainRequests(second)).containsExactly("2: put 2 after 0", "3: put 3 after 2");

    second.reply(2, SHORTAGE);
    leader.drain();
    leader.announceLeadership(3);
    leader.acceptAttach();
    assertThat(drainRequests(leader)).containsExactly("3: put 3 after 2");
  }

  @Test
  void keepsPutsBeyondTheParkedLimitBehindARefusedOne() {
    submitPuts(0, ParkingCredit.SHARED_REQUEST_COUNT + 1);
    leader.acceptAttach();
    leader.drain();
    leader.reply(1, SHORTAGE);
    assertThat(drainRequests(leader)).isEmpty();
  }

  @Test
  void movesDeferredPutsToTheNextSession() {
    submitPuts(1, 2);
    leader.acceptAttach();
    leader.reply(1, SHORTAGE);
    submitPuts(2, 3);
    leader.drain();
    leader.send(new ServerMessage.SessionExpired(0, ScriptedCluster.SESSION_ID));
    leader.acceptAttach();
    assertThat(drainRequests(leader)).containsExactly("1: put 1 after 0", "2: put 2 after 1");
    assertThat(handler.events).isEmpty();
  }

  @Test
  void failsAnUnansweredPutWhoseSessionExpires() {
    submitPuts(1, 2);
    leader.acceptAttach();
    leader.drain();
    leader.send(new ServerMessage.SessionExpired(0, ScriptedCluster.SESSION_ID));
    assertThat(handler.events).containsExactly(RequestFailure.Kind.OUTCOME_UNKNOWN);

    submitPuts(2, 3);
    leader.acceptAttach();
    assertThat(drainRequests(leader)).containsExactly("1: put 2 after 0");
  }

  @Test
  void failsARefusedOfferAndADeferredWriteThatTimesOut() {
    submit(new Operation.Offer(CHANNEL, new byte[1]));
    leader.acceptAttach();
    leader.reply(1, SHORTAGE);
    submitPuts(1, 2);
    cluster.advanceMillis(0);
    leader.reply(2, SHORTAGE);
    cluster.client.submit(
        new Operation.CloseChannel(CHANNEL), null, TimeUnit.MILLISECONDS.toNanos(5), handler);
    cluster.advanceMillis(15);
    assertThat(handler.events).containsExactly(SHORTAGE, RequestFailure.Kind.UNAVAILABLE);
  }
}
