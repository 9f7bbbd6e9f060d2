package lockstep.client.core;

import static lockstep.client.core.ScriptedCluster.SESSION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.client.session.Cancellable;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.TopicName;
import org.junit.jupiter.api.Test;

/** The cancellation of a take whose partition does not answer. */
class SubscriptionTakeTest {
  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final RecordingHandler handler = new RecordingHandler();
  private final List<ClientMessage.Request> requests = new ArrayList<>();
  private TopicName subscription;

  private Cancellable startTake() {
    return cluster.client.take(subscription.toObjectName(), handler);
  }

  private Cancellable startFirstTake(int partitionCount) {
    subscription = TopicName.ofTopic("events", partitionCount).toSubscription("billing");
    Cancellable take = startTake();
    leader.acceptAttach();
    return take;
  }

  private ObjectName getFeed(int partition) {
    return subscription.listFeeds().get(partition);
  }

  private void replyToLast(Class<?> type, int partition, Result result) {
    requests.addAll(leader.drainRequests());
    long sequence =
        requests.stream()
            .filter(request -> type.isInstance(request.operation()))
            .filter(
                request ->
                    request.operation().asChannelOperation().channel().equals(getFeed(partition)))
            .mapToLong(ClientMessage.Request::sequence)
            .max()
            .orElseThrow();
    leader.reply(sequence, result);
  }

  private void deliverValue(int partition) {
    DeliveredValue value =
        new DeliveredValue(new DeliveryId(getFeed(partition), 1, 1), 1, 1, new byte[0]);
    leader.send(new ServerMessage.Delivered(0, SESSION_ID, 1, 0, value));
  }

  private void cancelWithoutAnswer(Cancellable take) {
    requests.addAll(leader.drainRequests());
    take.cancel();
    cluster.advanceMillis(1000);
  }

  @Test
  void cancelledTakeEndsOnlyWhenItsPartitionHasRemovedIt() {
    cancelWithoutAnswer(startFirstTake(1));
    assertThat(handler.events).isEmpty();
    replyToLast(Operation.ReduceDemand.class, 0, new Result.DemandReduced(1));
    assertThat(handler.events).containsExactly("empty");
  }

  @Test
  void cancelledTakeGetsAValueThatArrivesLate() {
    cancelWithoutAnswer(startFirstTake(1));
    deliverValue(0);
    assertThat(handler.events).containsExactly("value 1");
  }

  @Test
  void takeDoesNotWaitForTheStalledDemandOfAnEarlierTake() {
    startFirstTake(2);
    replyToLast(Operation.AwaitNotice.class, 0, new Result.Notified(false));
    replyToLast(Operation.AwaitNotice.class, 1, new Result.Notified(false));
    // Partition 0 does not answer, so the take moves to partition 1.
    cluster.advanceMillis(1000);
    deliverValue(1);
    startTake().cancel();
    cluster.advanceMillis(0);
    assertThat(handler.events).containsExactly("value 1", "empty");
  }
}
