package lockstep.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TopicNameTest {
  private final Random random = new Random(1);

  private String createText() {
    return random
        .ints(random.nextInt(1, 50), 1, 0x800)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  @Test
  void theNamesOfAPartitionAreOnOneShardAndParseToTheirParts() {
    for (int round = 0; round < 500; round++) {
      TopicName topic = TopicName.ofTopic(createText(), random.nextInt(1, 257));
      TopicName subscription = topic.toSubscription(createText());
      ObjectName key = TopicName.createKeyName(topic.toObjectName(), random.nextLong());
      int partition = TopicName.parse(key).partition();
      ObjectName feed = subscription.listFeeds().get(partition);
      ShardMap shards = new ShardMap(random.nextInt(1, 1025));

      assertThat(TopicName.parse(subscription.toObjectName())).isEqualTo(subscription);
      assertThat(List.of(TopicName.getPartitionName(key), TopicName.getPartitionName(feed)))
          .containsOnly(topic.listPartitions().get(partition));
      assertThat(shards.getOwner(key)).isEqualTo(shards.getOwner(feed));
      assertThat(TopicName.isSource(feed, subscription.toObjectName())).isTrue();
      assertThat(TopicName.isSource(feed, topic.toSubscription("other").toObjectName())).isFalse();
    }
  }

  @Test
  void aHandleSelectsItsOwnShardIfThatCountDividesThePartitions() {
    for (int round = 0; round < 2000; round++) {
      ShardMap shards = new ShardMap(random.nextInt(1, 65));
      ObjectName topic =
          TopicName.ofTopic(createText(), shards.shardCount() * random.nextInt(1, 5))
              .toObjectName();
      ObjectName handle = ObjectName.of(createText());
      assertThat(shards.getOwner(TopicName.createKeyName(topic, TopicName.computeKeyHash(handle))))
          .isEqualTo(shards.getOwner(handle));
    }
  }

  @Test
  void aDamagedNameParsesToNothingOrToItself() {
    for (int round = 0; round < 5000; round++) {
      byte[] bytes = TopicName.ofTopic("t", 3).toSubscription("s").listFeeds().get(1).getBytes();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      ObjectName name = new ObjectName(Arrays.copyOf(bytes, random.nextInt(1, bytes.length + 1)));
      TopicName parsed = TopicName.parse(name);
      if (parsed != null && parsed.kind() != TopicName.Kind.KEY) {
        assertThat(parsed.toObjectName()).isEqualTo(name);
      }
    }
  }
}
