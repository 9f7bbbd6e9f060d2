package lockstep.client.consumer;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.DeliveryHandler;
import lockstep.client.channel.DeliverySource;
import lockstep.client.runtime.ClientRuntime;

/** The running consumers of one client. Thread-safe. */
public final class Consumers implements ChannelConsumer.Factory {
  private final ClientRuntime runtime;
  private final Set<RunningConsumer> consumers = ConcurrentHashMap.newKeySet();

  public Consumers(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  @Override
  public <T> ChannelConsumer startConsumer(
      DeliverySource<T> source, DeliveryHandler<T> handler, ConsumerOptions options) {
    DeliveryProcessor<T> processor =
        new DeliveryProcessor<>(runtime.getCore(), source, handler, options);
    RunningConsumer consumer = new RunningConsumer(runtime, source, processor, options, consumers);
    consumer.start();
    return consumer;
  }

  /** Stops all consumers without waiting for their handlers. */
  public void close() {
    consumers.forEach(RunningConsumer::handleClientClose);
  }
}
