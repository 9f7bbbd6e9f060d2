package lockstep.client.channel;

import java.time.Duration;
import java.util.function.Supplier;
import lockstep.client.core.ClientCore;
import lockstep.client.delivery.HeldDeliveries;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.function.CallEncoder;
import lockstep.handle.ChannelHandle;
import lockstep.handle.Store;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TimeToLive;
import lockstep.protocol.TopicName;
import org.jspecify.annotations.Nullable;

/** The channels of one client, and the state that all their handles share. Thread-safe. */
public final class Channels {
  final ClientRuntime runtime;
  final ClientCore core;
  final Store store;
  final CallEncoder encoder;
  final boolean doHandlersFailFast;
  final ChannelConsumer.Factory consumerFactory;

  private final HeldDeliveries heldDeliveries;
  private final OrderedExecutor orderedExecutor;
  private volatile boolean isClosed;

  public Channels(
      ClientRuntime runtime,
      Store store,
      CallEncoder encoder,
      ChannelConsumer.Factory consumerFactory,
      boolean doHandlersFailFast) {
    this.consumerFactory = consumerFactory;
    this.encoder = encoder;
    this.doHandlersFailFast = doHandlersFailFast;
    this.runtime = runtime;
    this.core = runtime.getCore();
    this.store = store;
    this.heldDeliveries = new HeldDeliveries(runtime);
    this.orderedExecutor = new OrderedExecutor(runtime.getPortExecutor());
  }

  /** Returns a handle, with no I/O. A channel that does not exist behaves as a closed one. */
  public <T> RemoteChannel<T> getChannel(ObjectName name) {
    return new RemoteChannel<>(
        this, name, new ChannelWriter(this, name, null), RemoteChannel.TakeMode.VALUES);
  }

  /** As {@link #getChannel(ObjectName)}. It creates nothing. */
  public <T> RemoteChannel<T> getChannel(String name) {
    return getChannel(ObjectName.of(name));
  }

  /**
   * Creates the channel unless it exists. A null {@code buffer} accepts that of an existing
   * channel, and creates an unbuffered one.
   *
   * @throws IllegalArgumentException if the channel exists with another kind of buffer, or with
   *     another size of a dropping or sliding one
   */
  public <T> RemoteChannel<T> openChannel(String name, @Nullable ChannelBuffer buffer) {
    return openChannel(name, buffer, null);
  }

  /** Also sets a {@link RemoteChannel#setTtl TTL}. A channel that exists keeps its own. */
  public <T> RemoteChannel<T> openChannel(
      String name, @Nullable ChannelBuffer buffer, @Nullable Duration ttl) {
    return openHandle(getChannel(ObjectName.of(name)), buffer, ttl);
  }

  /** Creates the channel of a handle unless it exists, and returns that handle. */
  public <T> RemoteChannel<T> openHandle(
      RemoteChannel<T> channel, @Nullable ChannelBuffer buffer, @Nullable Duration ttl) {
    channel.create(buffer, TimeToLive.of(ttl));
    return channel;
  }

  /** Returns the handle of a channel, a subscription or a topic, with no I/O. */
  public ChannelHandle getHandle(ObjectName name) {
    return TopicName.isTopic(name) ? new RemoteTopic<>(this, name) : getChannel(name);
  }

  /**
   * Creates the topic unless it exists.
   *
   * @throws LockstepException {@code FUNCTION_REJECTED} if it exists with other settings than those
   *     that {@code options} states
   */
  public <T> RemoteTopic<T> openTopic(String name, TopicOptions options) {
    return RemoteTopic.openTopic(this, name, options);
  }

  HeldDeliveries getHeldDeliveries() {
    return heldDeliveries;
  }

  /**
   * Runs {@code task} after the earlier ones of {@code channel}, charging {@code share} till then.
   */
  void executeInOrder(
      ObjectName channel, ClientMemoryBudget.Share share, int payloadBytes, Runnable task) {
    orderedExecutor.execute(channel, share.chargeUntilRun(payloadBytes, task));
  }

  /** Throws if the client is closed. */
  void requireOpen(Supplier<String> subject) {
    ClientRuntime.throwIfRefused(isClosed ? RequestFailure.CLIENT_CLOSED : null, subject);
  }

  /** Refuses further takes, and releases the memory of the held values. */
  public void close() {
    isClosed = true;

    heldDeliveries.close();
  }
}
