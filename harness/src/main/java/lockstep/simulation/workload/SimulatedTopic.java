package lockstep.simulation.workload;

import java.util.List;
import java.util.SplittableRandom;
import lockstep.checker.TopicHistory;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicSettings;

/** A topic of a {@link TopicWorkload}, with its history. */
final class SimulatedTopic {
  /** One of its subscriptions. */
  record Subscription(ObjectName name, TopicHistory.Subscription history) {}

  final TopicName name;
  final TopicSettings settings;
  final TopicHistory history = new TopicHistory();

  SimulatedTopic(String topicName, TopicSettings settings) {
    name = TopicName.ofTopic(topicName, settings.partitionCount());
    this.settings = settings;
  }

  Subscription addSubscription(String subscriptionName) {
    TopicName subscription = name.toSubscription(subscriptionName);
    return new Subscription(
        subscription.toObjectName(), history.addSubscription(subscription.toString()));
  }

  /** Returns the target of a put with the hash of {@code seed}. */
  ObjectName createKeyName(long seed) {
    return TopicName.createKeyName(name.toObjectName(), new SplittableRandom(seed).nextLong());
  }

  /** Returns the target of a put on each partition. */
  List<ObjectName> listKeyNames() {
    return name.listPartitions().stream()
        .map(part -> TopicName.createKeyName(name.toObjectName(), TopicName.computeKeyHash(part)))
        .toList();
  }

  /** Returns the atom that each transaction writes which puts with {@code key}. */
  Key getCounter(int key) {
    return new Key(key, ObjectName.of("counter of " + name + "/" + key), null);
  }
}
