package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.memory.ResourcePressure;
import lockstep.memory.ResourcePressure.Resource;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ShardMap;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** In a shortage, a transaction may add only what its acknowledgements free. */
class AcknowledgementCreditTest {
  private static final String VALUE = "x".repeat(10_000);
  private static final TopicName TOPIC = TopicName.ofTopic("events", 1);
  private static final int SHARD = new ShardMap(2).getOwner(TOPIC.listPartitions().get(0));

  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(SHARD);

  private DeliveryId takeValue(ObjectName channel) {
    long poll = client.send(new Operation.Poll(channel));
    fixture.settle();
    return ((Result.Taken) client.results.get(poll)).delivery().id();
  }

  private DeliveryId takeFromChannel(ChannelBuffer.Kind kind) {
    ObjectName channel = fixture.createName("tasks", SHARD);
    client.call(new Operation.CreateChannel(channel, new ChannelBuffer(kind, 1)));
    client.put(channel, VALUE);
    return takeValue(channel);
  }

  private long writeAndAcknowledge(ObjectName key, String value, DeliveryId delivery) {
    long sequence =
        client.transact(
            List.of(key),
            List.of(delivery),
            List.of(),
            run -> {
              run.write(key, value);
              run.acknowledge(0);
              return "committed";
            });
    fixture.settle();
    return sequence;
  }

  @ParameterizedTest
  @EnumSource
  void valueOfATopicGivesNoCredit(Resource resource) {
    TopicSettings settings = new TopicSettings(1, 0, TopicSettings.UNLIMITED_BYTES);
    client.call(
        new Operation.UseTopic(
            TOPIC.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
    ObjectName feed = TOPIC.toSubscription("reader").listFeeds().get(0);
    client.call(new Operation.UseTopic(feed, new TopicRequest.Subscribe(TopicRequest.EARLIEST)));
    client.put(TopicName.createKeyName(TOPIC.toObjectName(), 1), VALUE);
    DeliveryId delivery = takeValue(feed);
    fixture.pressures.put(SHARD, new ResourcePressure(0, resource, false));
    ObjectName key = fixture.createName("archive", SHARD);

    assertThat(client.getFailure(writeAndAcknowledge(key, VALUE, delivery)))
        .isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(client.getReturned(writeAndAcknowledge(key, "small", delivery)))
        .isEqualTo("committed");
  }

  @Test
  void valueOfAPromiseGivesNoCredit() {
    DeliveryId delivery = takeFromChannel(ChannelBuffer.Kind.PROMISE);
    ObjectName key = fixture.createName("archive", SHARD);
    client.append("a", key);
    fixture.pressures.put(SHARD, new ResourcePressure(0, Resource.HEAP, true));

    assertThat(client.getFailure(writeAndAcknowledge(key, "ab", delivery)))
        .isEqualTo(FailureKind.LIMIT_EXCEEDED);
  }

  @Test
  void criticalShardGetsNoCreditFromAnotherNode() {
    DeliveryId delivery = takeFromChannel(ChannelBuffer.Kind.FIXED);
    fixture.pressures.put(SHARD, new ResourcePressure(0, Resource.HEAP, false));
    fixture.pressures.put(1 - SHARD, new ResourcePressure(1, Resource.HEAP, true));
    String value = VALUE.substring(1000);

    assertThat(
            client.getFailure(
                writeAndAcknowledge(fixture.createName("archive", 1 - SHARD), value, delivery)))
        .isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(
            client.getReturned(
                writeAndAcknowledge(fixture.createName("archive", SHARD), value, delivery)))
        .isEqualTo("committed");
  }
}
