package lockstep.client.channel;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import lockstep.client.core.ClientCore;
import lockstep.client.runtime.ClientRuntime;
import lockstep.handle.Store;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;

/** The channels of one client, and the state that all their handles share. Thread-safe. */
public final class Channels {
  private static final int ORDERED_EXECUTOR_COUNT = 16;

  final ClientRuntime runtime;
  final ClientCore core;
  final Store store;
  final ParkedClauses parkedClauses;
  final ShardProbes probes;
  final Set<ChannelConsumer> consumers = ConcurrentHashMap.newKeySet();
  final Object token = new Object();
  private final HeldDeliveries heldDeliveries = new HeldDeliveries();
  private final List<Executor> orderedExecutors = new ArrayList<>();

  public Channels(ClientRuntime runtime, Store store) {
    this.runtime = runtime;
    this.core = runtime.getCore();
    this.store = store;
    this.probes = new ShardProbes(core);
    this.parkedClauses = new ParkedClauses(runtime);
    for (int index = 0; index < ORDERED_EXECUTOR_COUNT; index++) {
      orderedExecutors.add(new OrderedExecutor(runtime.getCallbackExecutor()));
    }
  }

  /** Returns a handle, with no I/O. A channel that does not exist behaves as a closed one. */
  public <T> RemoteChannel<T> getChannel(ObjectName name) {
    return new RemoteChannel<>(this, name, null, false);
  }

  /** Creates the channel unless it exists, in which case it keeps its buffer. */
  public <T> RemoteChannel<T> openChannel(String name, ChannelBuffer buffer) {
    RemoteChannel<T> channel = getChannel(ObjectName.of(name));
    channel.create(buffer);
    return channel;
  }

  public HeldDeliveries getHeldDeliveries() {
    return heldDeliveries;
  }

  /** Returns the executor on which the callbacks of {@code channel} run one after another. */
  Executor getOrderedExecutor(ObjectName channel) {
    return orderedExecutors.get(Math.floorMod(channel.hashCode(), ORDERED_EXECUTOR_COUNT));
  }

  /** Stops all consumers, without waiting for their handlers. */
  public void close() {
    consumers.forEach(ChannelConsumer::stop);
  }
}
