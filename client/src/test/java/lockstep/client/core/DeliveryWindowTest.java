package lockstep.client.core;

import static lockstep.client.core.ScriptedCluster.SESSION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import lockstep.client.session.RequestFailure;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeliveryWindowTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");
  private static final Result DONE = new Result.Done();
  private static final long FULL_BUDGET_BYTES = Long.MAX_VALUE / 2;

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final RecordingWindowHandler handler = new RecordingWindowHandler();
  private final ConsumerWindow window = cluster.client.openWindow(CHANNEL, handler);

  @BeforeEach
  void openWindow() {
    window.setSize(3);
    leader.acceptAttach();
    assertThat(leader.drainOperations()).containsExactly(createSetWindow(1, 3));
    leader.reply(1, DONE);
  }

  private static Operation createSetWindow(long takerEpoch, int size) {
    return new Operation.SetWindow(CHANNEL, takerEpoch, 1, size);
  }

  private static Operation createGiveBack(long valueId) {
    return new Operation.Nack(new DeliveryId(CHANNEL, valueId, 1), false);
  }

  private void deliver(long number) {
    DeliveredValue value =
        new DeliveredValue(new DeliveryId(CHANNEL, number, 1), 1, 1, new byte[0]);
    leader.send(new ServerMessage.Delivered(0, SESSION_ID, number, 1, value));
  }

  @Test
  void sendsNothingForDeliveriesOrAnUnchangedSize() {
    deliver(1);
    deliver(2);
    window.setSize(3);
    assertThat(leader.drainOperations()).isEmpty();
    assertThat(handler.events).containsExactly("value 1", "value 2");
  }

  @Test
  void closesAfterTheValuesUnderWay() {
    window.close();
    assertThat(leader.drainOperations()).containsExactly(createSetWindow(1, 0));
    deliver(1);
    leader.reply(2, DONE);
    assertThat(handler.events).containsExactly("value 1", "closed");
  }

  @Test
  void isSetAgainInTheNextTakerEpoch() {
    leader.send(new ServerMessage.TakerExpired(0, SESSION_ID, 2));
    assertThat(leader.drainOperations()).containsExactly(createSetWindow(2, 3));
  }

  @Test
  void ignoresANoticeOfTheEndThatPrecedesItsLastSize() {
    window.setSize(3);
    cluster.advanceMillis(0);
    leader.send(new ServerMessage.ChannelDrained(0, SESSION_ID, CHANNEL, 2));
    assertThat(leader.drainOperations()).contains(createSetWindow(1, 3));
    assertThat(handler.events).isEmpty();
    leader.send(new ServerMessage.ChannelDrained(0, SESSION_ID, CHANNEL, 4));
    assertThat(handler.events).containsExactly("drained");
  }

  /** The shard forgets a deletion when the takes' demand is cancelled, so it resends no notice. */
  @Test
  void findsADeletionWhoseNoticeWasLostWithTheLeader() {
    ScriptedCluster.Server follower = cluster.servers.get(1);
    follower.announceLeadership(2);
    follower.acceptAttach();
    assertThat(follower.drainOperations()).containsExactly(createSetWindow(1, 3));
    follower.reply(2, new Result.Failed(FailureKind.NOT_FOUND, "absent"));
    assertThat(handler.events).containsExactly("drained");
  }

  @Test
  void absentChannelIsDrained() {
    window.setSize(4);
    leader.drain();
    leader.reply(2, new Result.Failed(FailureKind.NOT_FOUND, "absent"));
    assertThat(handler.events).containsExactly("drained");
  }

  @Test
  void givesValuesBackInOrderWhileTheBudgetIsFull() {
    cluster.client.getBudget().deliveries.addUsage(FULL_BUDGET_BYTES);
    deliver(1);
    cluster.client.getBudget().deliveries.addUsage(-FULL_BUDGET_BYTES);
    deliver(2);
    leader.reply(2, DONE);
    assertThat(leader.drainOperations())
        .containsExactly(
            createSetWindow(1, 0), createGiveBack(1), createGiveBack(2), createSetWindow(1, 3));
    assertThat(handler.events).isEmpty();
  }

  @Test
  void failsIfTheBudgetStaysFull() {
    cluster.client.getBudget().deliveries.addUsage(FULL_BUDGET_BYTES);
    deliver(1);
    leader.reply(2, DONE);
    leader.reply(3, DONE);
    cluster.advanceMillis(9000);
    assertThat(handler.events).isEmpty();
    cluster.advanceMillis(2000);
    assertThat(handler.events).containsExactly(RequestFailure.Kind.LIMIT_EXCEEDED);
  }
}
