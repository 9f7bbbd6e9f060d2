package lockstep.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.TopicName;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The requests that wait on some channels or partitions take nothing that another one needs. */
class IndependentChannelsTest {
  private static final ObjectName FULL_CHANNEL = ObjectName.of("full");

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);

  private void submit(Operation operation) {
    cluster.client.submit(operation, null, ClientCore.NO_TIMEOUT, new RecordingHandler());
  }

  /** Returns whether the client sends {@code operation} while the earlier requests wait. */
  private boolean isSent(Operation operation) {
    leader.acceptAttach();
    leader.drainOperations();
    submit(operation);
    cluster.advanceMillis(1000);
    return leader.drainOperations().stream().anyMatch(operation.getClass()::isInstance);
  }

  private boolean isPutSentBesideFullChannels(int channelCount) {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    for (int index = 0; index < channelCount; index++) {
      submit(new Operation.Put(ObjectName.of("full/" + index), value));
    }
    return isSent(new Operation.Put(ObjectName.of("empty"), value));
  }

  @Test
  void putIsSentBesideOneFullChannel() {
    assertThat(isPutSentBesideFullChannels(1)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "puts that wait on other channels use up the client's credit",
      withExceptions = AssertionError.class)
  void putIsSentBesideSeveralFullChannels() {
    assertThat(isPutSentBesideFullChannels(4)).isTrue();
  }

  private boolean isAckSentBesideWaitingHandlers(int handlerCount) {
    for (int index = 0; index < handlerCount; index++) {
      submit(
          new Operation.Transact(
              new Call(null, new byte[100_000]),
              List.of(),
              List.of(new DeliveryId(ObjectName.of("tasks"), index, 1)),
              List.of(FULL_CHANNEL)));
    }
    return isSent(new Operation.Ack(new DeliveryId(FULL_CHANNEL, 1000, 1)));
  }

  @Test
  void ackIsSentBesideAFewTransactionsThatWaitForItsRoom() {
    assertThat(isAckSentBesideWaitingHandlers(10)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "transactions that wait for room fill the client's window",
      withExceptions = AssertionError.class)
  void ackIsSentBesideManyTransactionsThatWaitForItsRoom() {
    assertThat(isAckSentBesideWaitingHandlers(256)).isTrue();
  }

  /** Returns the partitions that got demand, of four that each always have a value. */
  private List<ObjectName> listServedPartitions(long pauseMillis) {
    TopicName subscription = TopicName.ofTopic("events", 4).toSubscription("billing");
    List<ObjectName> feeds = new ArrayList<>();
    for (int number = 1; number <= 40; number++) {
      cluster.client.take(subscription.toObjectName(), new RecordingHandler());
      if (number == 1) {
        leader.acceptAttach();
      }
      answerRequests(feeds);
      cluster.advanceMillis(pauseMillis);
      answerRequests(feeds);
    }
    return feeds;
  }

  private void answerRequests(List<ObjectName> servedFeeds) {
    for (List<ClientMessage.Request> requests = leader.drainRequests();
        !requests.isEmpty();
        requests = leader.drainRequests()) {
      for (ClientMessage.Request request : requests) {
        Operation operation = request.operation();
        leader.reply(
            request.sequence(),
            operation instanceof Operation.AwaitNotice
                ? new Result.Notified(false)
                : new Result.Done());
        if (operation instanceof Operation.AddDemand demand) {
          servedFeeds.add(demand.channel());
          int number = servedFeeds.size();
          DeliveredValue value =
              new DeliveredValue(new DeliveryId(demand.channel(), number, 1), 1, 1, new byte[0]);
          leader.send(new ServerMessage.Delivered(0, ScriptedCluster.SESSION_ID, number, 0, value));
        }
      }
    }
  }

  @Test
  void fastTakerServesEveryPartition() {
    assertThat(listServedPartitions(10).stream().distinct()).hasSize(4);
  }

  @Test
  @ExpectedToFail(
      value = "each take after a pause starts at the first partition",
      withExceptions = AssertionError.class)
  void slowTakerServesEveryPartition() {
    assertThat(listServedPartitions(2500).stream().distinct()).hasSize(4);
  }
}
