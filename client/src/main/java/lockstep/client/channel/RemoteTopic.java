package lockstep.client.channel;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.PendingResult;
import lockstep.handle.ChannelHandle;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
import lockstep.handle.Store;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import org.jspecify.annotations.Nullable;

/**
 * A handle to a topic in the cluster. Each of its subscriptions gets every value. Handles are equal
 * by cluster, name and partition count, and can be stored or sent. A transaction captures one as a
 * {@link ChannelHandle}, and calls {@link #putInTransaction}. Thread-safe.
 */
public final class RemoteTopic<T> implements ChannelHandle {
  private final Channels channels;
  private final ObjectName name;

  RemoteTopic(Channels channels, ObjectName name) {
    this.channels = channels;
    this.name = name;
  }

  /** Creates the topic unless it exists. */
  static <T> RemoteTopic<T> openTopic(Channels channels, String topicName, TopicOptions options) {
    TopicName target = TopicName.ofTopic(topicName, 1);
    return channels
        .runtime
        .submit(
            new Operation.UseTopic(target.toObjectName(), options.toRequest()),
            () -> "creating " + target.describe(),
            result -> {
              int partitionCount = ((Result.TopicOpened) result).settings().partitionCount();
              return new RemoteTopic<T>(
                  channels, TopicName.ofTopic(topicName, partitionCount).toObjectName());
            })
        .await();
  }

  private void execute(ObjectName target, TopicRequest request, String action) {
    LocalTransaction.checkClusterAccess(this);
    channels
        .runtime
        .submit(
            new Operation.UseTopic(target, request),
            () -> action + TopicName.describe(target),
            Delivery::ignoreResult)
        .await();
  }

  private TopicName parseName() {
    return requireNonNull(TopicName.parse(name));
  }

  public int getPartitionCount() {
    return parseName().partitionCount();
  }

  /** Puts {@code value} without a key, on any partition. It waits without a timeout. */
  public void put(T value) {
    put(value, PutOptions.DEFAULTS);
  }

  /** Like {@link #put(Object)}. Values with an equal key are delivered in order, one at a time. */
  public void put(T value, PutOptions options) {
    putInTransaction(value, options);
  }

  /**
   * Like {@link #put(Object, PutOptions)}. One client's puts with an equal key keep their order.
   */
  public CompletableFuture<@Nullable Void> putAsync(T value, PutOptions options) {
    LocalTransaction.checkClusterAccess(this);
    PendingResult<@Nullable Void> pending = channels.runtime.createPendingResult();
    ChannelWriter.PutListener listener =
        outcome ->
            pending.complete(
                () -> {
                  requireAccepted(outcome.get());
                  return null;
                });
    createWriter(options)
        .put(
            value,
            options,
            /* isCallerWaiting= */ false,
            new ChannelWriter.RefusalListener(listener));
    return pending.toFuture();
  }

  @Override
  public boolean putInTransaction(Object value, PutOptions options) {
    LocalTransaction.checkClusterAccess(this);
    requireAccepted(createWriter(options).putAndWait(value, options, /* acceptsRefusal= */ true));
    return true;
  }

  private void requireAccepted(boolean isAccepted) {
    if (!isAccepted) {
      throw Handles.createNotFoundException(this, null);
    }
  }

  private ChannelWriter createWriter(PutOptions options) {
    return new ChannelWriter(channels, createKeyName(options), null);
  }

  /** Returns the name that a put with {@code options} uses. */
  public ObjectName createKeyName(PutOptions options) {
    return options.createKeyName(
        name,
        key -> channels.runtime.encodeValue(key, () -> "a put on " + this),
        () -> ThreadLocalRandom.current().nextLong());
  }

  /** Like {@link #subscribe(String, StartPosition)}, from the earliest value. */
  public RemoteChannel<T> subscribe(String subscriptionName) {
    return subscribe(subscriptionName, StartPosition.EARLIEST);
  }

  /**
   * Creates the subscription unless it exists, and returns it as a channel that accepts no puts. An
   * existing one keeps its position.
   */
  public RemoteChannel<T> subscribe(String subscriptionName, StartPosition start) {
    ObjectName subscription = parseName().toSubscription(subscriptionName).toObjectName();
    execute(subscription, new TopicRequest.Subscribe(start.epochMillis()), "creating ");
    return channels.getChannel(subscription);
  }

  /** Removes the subscription, if it exists. Its takes then end as on a deleted channel. */
  public void unsubscribe(String subscriptionName) {
    ObjectName subscription = parseName().toSubscription(subscriptionName).toObjectName();
    execute(subscription, new TopicRequest.Delete(), "deleting ");
  }

  /** Removes the topic with its values and subscriptions. */
  @Override
  public void delete() {
    execute(name, new TopicRequest.Delete(), "deleting ");
  }

  @Override
  public void acknowledge(@Nullable Object value) {
    throw createRefusal("has no deliveries; pass the subscription that the value was taken from");
  }

  @Override
  public boolean isHeld(@Nullable Object value) {
    throw createRefusal("has no deliveries; pass the subscription that the value was taken from");
  }

  @Override
  public void setTtl(@Nullable Duration ttl) {
    throw createRefusal("cannot have a TTL; :retention-ms limits the age of its values");
  }

  private LockstepException createRefusal(String reason) {
    return new LockstepException(ErrorType.FUNCTION_REJECTED, this + " " + reason);
  }

  @Override
  public ObjectName getObjectName() {
    return name;
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.CHANNEL;
  }

  @Override
  public Store getStore() {
    return channels.store;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RemoteTopic<?> topic
        && name.equals(topic.name)
        && Handles.isSameCluster(getStore(), topic.getStore());
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return Handles.describe(this);
  }
}
