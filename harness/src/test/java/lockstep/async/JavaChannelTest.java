package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.java.api.Clojure;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import lockstep.client.LockstepClient;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.DeliveryFailure;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.runtime.ClientRuntime;
import lockstep.handle.ChannelHandle;
import lockstep.handle.DeliveryHandle;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
import lockstep.handle.TransactionBody;
import lockstep.handle.Transactions;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelStatistics;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JavaChannelTest {
  private static final ChannelBuffer BUFFER = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 2);

  private static TestCluster cluster;
  private static LockstepClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start();
    client = LockstepClient.connect(cluster.getServerList());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void transactionAcknowledgesADeliveryOfASharedObject() throws Exception {
    RemoteChannel<Object> channel = client.getChannels().openChannel("flags", BUFFER);
    ChannelHandle handle = channel;
    channel.put(true);
    DeliveryHandle<Object> delivery = channel.take();

    assertThatThrownBy(() -> client.transact(() -> handle.isHeld(true)))
        .hasMessageContaining("identifies no delivery");
    Object value =
        client.transact(
            () -> {
              handle.acknowledge(delivery);
              return delivery.getValue();
            });

    assertThat(value).isEqualTo(true);
    assertThat(channel.getStatistics().heldCount()).isZero();
  }

  @Test
  void transactionThatNamesTheClassDeliveryIsRefused() throws Exception {
    RemoteChannel<Object> channel = client.getChannels().openChannel("declared", BUFFER);
    ChannelHandle handle = channel;
    channel.put(true);
    Delivery<Object> delivery = channel.take();
    List<Delivery<Object>> batch = List.of(delivery);

    assertThatThrownBy(() -> client.transact(() -> handle.isHeld(delivery)))
        .hasMessageContaining("declare it as lockstep.handle.DeliveryHandle");
    assertThatThrownBy(() -> client.transact(() -> handle.isHeld(batch.get(0).getValue())))
        .hasMessageContaining("declare it as lockstep.handle.DeliveryHandle");
    assertThat(delivery.isHeld()).isTrue();
  }

  @Test
  void withholdsValueForItsDelay() throws Exception {
    RemoteChannel<String> channel = client.getChannels().openChannel("delays", BUFFER);
    channel.put("late");
    channel.put("soon");
    channel.take().nack(Duration.ofDays(1));
    channel.take().nackAsync(Duration.ofMillis(1)).get();
    assertThat(channel.take().getValue()).isEqualTo("soon");
    assertThat(channel.poll()).isNull();
  }

  @Test
  void putsWithOptionsInAndOutsideTransactions() throws Exception {
    RemoteChannel<String> channel = client.getChannels().openChannel("options", BUFFER);
    ChannelHandle handle = channel;
    PutOptions captured = PutOptions.DEFAULTS.withKey(List.of("driver", 7));
    channel.put("first", captured);
    channel.putAsync("tomorrow", captured.withDelay(Duration.ofDays(1))).get();
    Transactions.run(
        (TransactionBody<Boolean>)
            () ->
                handle.putInTransaction("second", captured)
                    && handle.putInTransaction(
                        "third", PutOptions.DEFAULTS.withKey(List.of("driver", 7L))),
        null);
    for (String expected : List.of("first", "second", "third")) {
      Delivery<String> delivery = channel.take();
      assertThat(delivery.getValue()).isEqualTo(expected);
      assertThat(channel.poll()).isNull();
      assertThat(delivery.isHeld()).isTrue();
      delivery.ack();
      assertThat(delivery.isHeld()).isFalse();
    }
    assertThat(channel.getStatistics()).isEqualTo(new ChannelStatistics(0, 1, 0, 0, 0));
  }

  @Test
  void movesValueOfHungHandlerToDeadLetters() throws Exception {
    RemoteChannel<String> channel = client.getChannels().openChannel("hung", BUFFER);
    RemoteChannel<String> deadLetters = client.getChannels().openChannel("hung-dead", BUFFER);
    CompletableFuture<Delivery<String>> handled = new CompletableFuture<>();
    channel.put("task");
    ChannelConsumer consumer =
        channel.consume(
            delivery -> {
              handled.complete(delivery);
              return new CompletableFuture<>();
            },
            ConsumerOptions.DEFAULTS
                .withTimeout(Duration.ofMillis(1))
                .withMaxAttempts(1)
                .withDeadLetterChannel(deadLetters)
                .withFailureListener((value, error, attempt) -> {}));
    DeliveryFailure failure = deadLetters.take().getFailure();
    consumer.close();
    assertThat(failure.channelName()).isEqualTo("hung");
    assertThat(failure.attemptCount()).isEqualTo(1);
    assertThat(failure.error()).isInstanceOf(TimeoutException.class);
    assertThatThrownBy(handled.get()::ack).hasMessageContaining("its handler timed out");
  }

  /** A value whose decoding runs {@link #constructionHook}. */
  record HookedTask(long id) {
    static volatile Runnable constructionHook = () -> {};

    HookedTask {
      constructionHook.run();
    }
  }

  @AfterEach
  void removeConstructionHook() {
    HookedTask.constructionHook = () -> {};
  }

  @Test
  void takeThatIsCancelledWhileDecodingAcknowledgesNothing() throws Exception {
    RemoteChannel<HookedTask> channel =
        client.getChannels().<HookedTask>openChannel("cancelled", BUFFER).withAutoAck();
    HookedTask task = new HookedTask(1);
    CompletableFuture<Delivery<HookedTask>> take = channel.takeAsync();
    HookedTask.constructionHook = () -> take.cancel(false);
    channel.put(task);
    assertThatThrownBy(take::join).isInstanceOf(CancellationException.class);
    assertThat(channel.take().getValue()).isEqualTo(task);
  }

  @Test
  void undecodableValueBecomesADeadLetterAfterFiveAttempts() throws Exception {
    RemoteChannel<HookedTask> channel = client.getChannels().openChannel("undecodable", BUFFER);
    RemoteChannel<HookedTask> deadLetters =
        client.getChannels().openChannel("undecodable-dead", BUFFER);
    channel.put(new HookedTask(1));
    channel.close();
    HookedTask.constructionHook =
        () -> {
          throw new NoClassDefFoundError("a class that the task needs");
        };
    ConsumerOptions options =
        ConsumerOptions.DEFAULTS
            .withRetryDelay(Duration.ZERO)
            .withDeadLetterChannel(deadLetters)
            .withErrorListener(error -> {});
    channel.consume(delivery -> null, options).getCompletion().get();
    removeConstructionHook();
    Delivery<HookedTask> letter = deadLetters.take();
    assertThat(letter.getValue()).isEqualTo(new HookedTask(1));
    assertThat(letter.getFailure().attemptCount()).isEqualTo(5);
  }

  @Test
  void forgetsTheDeliveriesOfAChannelThatAnotherClientDeleted() throws Exception {
    try (LockstepClient holder = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<byte[]> reply = holder.getChannels().openChannel("reply", BUFFER);
      reply.put(new byte[1]);
      Delivery<byte[]> deleted = reply.take();
      client.getChannels().getChannel(reply.getObjectName()).delete();
      RemoteChannel<byte[]> next = holder.getChannels().openChannel("next-reply", BUFFER);
      next.put(new byte[2 << 20]);
      Delivery<byte[]> held = next.take();
      while (!deleted.isRevoked()) {
        assertThat(held.isHeld()).isTrue();
      }
      assertThat(held.isHeld()).isTrue();
    }
  }

  @Test
  void altsSkipsAnUndecodableValue() {
    Clojure.var("clojure.core/require").invoke(Clojure.read("lockstep.async"));
    RemoteChannel<Object> channel = client.getChannels().openChannel("undecodable-alts", BUFFER);
    channel.put(new HookedTask(1));
    channel.put("next");
    HookedTask.constructionHook =
        () -> {
          throw new NoClassDefFoundError("a class that the task needs");
        };
    assertThat(Clojure.var("clojure.core.async/alts!!").invoke(List.of(channel)))
        .isEqualTo(List.of("next", channel));
  }

  private static long measureChargedBytes(Object value) throws InterruptedException {
    RemoteChannel<Object> channel = client.getChannels().openChannel("charged", BUFFER);
    channel.put(value);
    Delivery<Object> delivery = channel.take();
    long usedBytes = ClientRuntime.PROCESS_BUDGET.deliveries.getUsedBytes();
    delivery.ack();
    return usedBytes - ClientRuntime.PROCESS_BUDGET.deliveries.getUsedBytes();
  }

  @Test
  void chargesAHeldValueWithTheHeapThatItRetains() throws Exception {
    int count = 10_000;
    ZonedDateTime arrival = Instant.EPOCH.atZone(ZoneId.of("Asia/Jakarta"));
    for (Object element : List.of(arrival, Clojure.read("[1 2]"))) {
      assertThat(measureChargedBytes(new ArrayList<>(Collections.nCopies(count, element))) / count)
          .isBetween(64L, 400L);
    }
  }

  @Test
  void acknowledgedDeliveryIsNotRevokedWithTheHeldOnes() throws Exception {
    List<Delivery<String>> deliveries;
    try (LockstepClient holder = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<String> channel = holder.getChannels().openChannel("epoch", BUFFER);
      channel.put("acknowledged");
      channel.put("held");
      deliveries = List.of(channel.take(), channel.take());
      deliveries.get(0).ack();
    }
    assertThat(deliveries).map(Delivery::isRevoked).containsExactly(false, true);
  }

  @Test
  void deliversUntilAcknowledged() throws Exception {
    RemoteChannel<String> channel = client.getChannels().openChannel("deliveries", BUFFER);
    assertThat(channel.put("first")).isTrue();
    assertThat(channel.putAsync("second").get()).isTrue();
    assertThat(channel.offer("third")).isFalse();

    channel.take().nack();
    channel.take().nackAsync().get();
    Delivery<String> delivery = channel.takeAsync().get();
    assertThat(delivery.getValue()).isEqualTo("first");
    assertThat(delivery.getDeliveryCount()).isEqualTo(3);
    delivery.ack();
    assertThatThrownBy(delivery::ack)
        .isInstanceOfSatisfying(
            LockstepException.class,
            error -> assertThat(error.getType()).isEqualTo(ErrorType.DELIVERY_REVOKED));

    assertThat(channel.isClosed()).isFalse();
    channel.close();
    assertThat(channel.isClosed()).isTrue();
    assertThat(channel.put("late")).isFalse();
    channel.poll().ackAsync().get();
    assertThat(channel.take()).isNull();
  }

  @Test
  void withdrawnTakesConsumeNothing() throws Exception {
    RemoteChannel<Long> channel = client.getChannels().openChannel("withdrawn", BUFFER);
    assertThat(channel.take(Duration.ofMillis(10))).isNull();
    assertThat(channel.takeAsync().cancel(false)).isTrue();
    Thread.currentThread().interrupt();
    assertThatThrownBy(channel::take).isInstanceOf(InterruptedException.class);
    FutureTask<Delivery<Long>> waitingTake = new FutureTask<>(channel::take);
    Thread taker = new Thread(waitingTake);
    taker.start();
    while (taker.isAlive() && taker.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    taker.interrupt();
    assertThatThrownBy(waitingTake::get).hasCauseInstanceOf(InterruptedException.class);

    assertThat(channel.put(7L)).isTrue();
    Delivery<Long> delivery = channel.take();
    assertThat(delivery.getValue()).isEqualTo(7L);
    assertThat(delivery.getDeliveryCount()).isEqualTo(1);
  }

  @Test
  void consumesAcrossTheLossOfTheLeader() throws Exception {
    RemoteChannel<Long> channel = client.getChannels().openChannel("failover", BUFFER);
    Queue<Long> handled = new ConcurrentLinkedQueue<>();
    ChannelConsumer consumer =
        channel.consume(
            delivery -> {
              handled.add(delivery.getValue());
              return null;
            },
            ConsumerOptions.DEFAULTS);
    List<Long> values = LongStream.range(0, 300).boxed().toList();
    List<CompletableFuture<Boolean>> puts = values.stream().map(channel::putAsync).toList();
    assertThat(puts.get(50).get()).isTrue();
    int leader = cluster.findLeader("failover");
    cluster.kill(leader);
    channel.close();
    consumer.getCompletion().get();
    cluster.restart(leader);

    assertThat(handled).containsExactlyElementsOf(values);
    assertThat(puts).allMatch(CompletableFuture::join);
  }
}
