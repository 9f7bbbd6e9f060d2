package lockstep.benchmark.operation;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;
import lockstep.client.LockstepClient;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.DeliveryHandler;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.channel.TopicOptions;
import lockstep.handle.PutOptions;
import org.jspecify.annotations.Nullable;

/**
 * Puts an event on a topic, and ends when each subscription has handled it. The audit requires that
 * each gets the events of a key once and in order.
 */
public final class TopicRoundTrip implements AuditedOperation {
  /** The least encoded size of an event with its key. */
  static final int EVENT_BYTES = 200;

  private static final String PAYLOAD = "x".repeat(185);
  private static final int KEYS_PER_CLIENT = 16_384;
  private static final int CATCH_UP_PREFETCH = 16_384;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(10);

  /** The counts of subscriptions that run during the load, and that start after it. */
  public record Settings(
      int subscriptionCount, int stoppedCount, @Nullable Integer partitionCount) {}

  /** An event that some running subscriptions have not handled. */
  private static final class PendingEvent extends CompletableFuture<Boolean> {
    final AtomicInteger handledCount = new AtomicInteger();
  }

  /** One client. Its {@code n}th event has the key {@code n} modulo the count of keys. */
  private final class Producer {
    final int index;
    final RemoteTopic<List<Object>> topic;
    long eventCount;

    Producer(int index, RemoteTopic<List<Object>> topic) {
      this.index = index;
      this.topic = topic;
    }

    synchronized CompletableFuture<?> putEvent() {
      long sequence = eventCount++;
      long key = (long) index * KEYS_PER_CLIENT + sequence % KEYS_PER_CLIENT;
      PendingEvent event = new PendingEvent();
      long round = sequence / KEYS_PER_CLIENT;
      if (settings.subscriptionCount() == 0) {
        event.complete(true);
      } else {
        pendingEvents.put(getEventId(key, round), event);
      }
      return topic
          .putAsync(List.of(key, round, PAYLOAD), PutOptions.DEFAULTS.withKey(key))
          .thenCompose(unused -> event);
    }
  }

  private final RunContext context;
  private final Settings settings;
  private final String name;
  private final Map<Long, PendingEvent> pendingEvents = new ConcurrentHashMap<>();
  private final AtomicLong violationCount = new AtomicLong();
  private final List<Producer> producers = new ArrayList<>();
  private final List<ChannelConsumer> consumers = new ArrayList<>();

  public TopicRoundTrip(RunContext context, Settings settings) {
    this.context = context;
    this.settings = settings;
    name = context.createUniqueName("topic/" + context.machines().getIndex());
  }

  private long getEventId(long key, long round) {
    return round * producers.size() * KEYS_PER_CLIENT + key;
  }

  @Override
  public void load(List<Object> clients, List<Object> loadClients) {
    TopicOptions options = new TopicOptions(settings.partitionCount(), null, null);
    for (Object client : loadClients) {
      producers.add(
          new Producer(
              producers.size(), ((LockstepClient) client).getChannels().openTopic(name, options)));
    }
    for (int index = 0; index < settings.stoppedCount(); index++) {
      createSubscription("stopped-" + index);
    }
    for (int index = 0; index < settings.subscriptionCount(); index++) {
      startConsumers("running-" + index, context.load().inFlightCount(), this::countHandling);
    }
  }

  void createSubscription(String subscription) {
    producers.get(0).topic.subscribe(subscription);
  }

  /** {@code onHandled} gets the id of each event that is the next of its key. */
  private void startConsumers(String subscription, int prefetch, LongConsumer onHandled) {
    AtomicLongArray roundsByKey = new AtomicLongArray(producers.size() * KEYS_PER_CLIENT);
    DeliveryHandler<List<Object>> handler =
        delivery -> {
          long key = (Long) delivery.getValue().get(0);
          long round = (Long) delivery.getValue().get(1);
          if (roundsByKey.compareAndSet((int) key, round, round + 1)) {
            onHandled.accept(getEventId(key, round));
          } else if (delivery.getDeliveryCount() == 1 || round > roundsByKey.get((int) key)) {
            violationCount.incrementAndGet();
          }
          return null;
        };
    ConsumerOptions options =
        ConsumerOptions.DEFAULTS.withPrefetch(Math.max(1024, prefetch / producers.size()));
    producers.forEach(
        producer ->
            consumers.add(producer.topic.subscribe(subscription).consume(handler, options)));
  }

  private void countHandling(long eventId) {
    PendingEvent event = requireNonNull(pendingEvents.get(eventId));
    if (event.handledCount.incrementAndGet() == settings.subscriptionCount()) {
      pendingEvents.remove(eventId);
      event.complete(true);
    }
  }

  @Override
  public CompletableFuture<?> start(int clientIndex, long index) {
    return producers.get(clientIndex).putEvent();
  }

  @Override
  public byte[] exportTally() {
    for (int index = 0; index < settings.stoppedCount(); index++) {
      catchUp("stopped-" + index);
    }
    consumers.forEach(ChannelConsumer::close);
    producers.get(0).topic.delete();
    return ByteBuffer.allocate(Long.BYTES).putLong(violationCount.get()).array();
  }

  /** Handles every event in {@code subscription}, and returns the events per second. */
  double catchUp(String subscription) {
    long eventCount = producers.stream().mapToLong(producer -> producer.eventCount).sum();
    AtomicLong remainingCount = new AtomicLong(eventCount);
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    long startNanos = System.nanoTime();
    startConsumers(
        subscription,
        CATCH_UP_PREFETCH,
        eventId -> {
          if (remainingCount.decrementAndGet() == 0) {
            completion.complete(true);
          }
        });
    completion.completeOnTimeout(false, CATCH_UP_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    violationCount.addAndGet(remainingCount.get());
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    context
        .log()
        .printf(
            Locale.ROOT,
            "%s caught up with %d events in %.1f s: %.0f events/s%n",
            subscription,
            eventCount,
            seconds,
            eventCount / seconds);
    return eventCount / seconds;
  }

  @Override
  public void audit(List<byte[]> tallies, long successCount, Violations violations) {
    long count = tallies.stream().mapToLong(tally -> ByteBuffer.wrap(tally).getLong()).sum();
    if (count > 0) {
      violations.add(
          "%d deliveries of %d events were missing, repeated or out of order", count, successCount);
    }
  }

  @Override
  public String getBusiestObjectName() {
    return name;
  }
}
