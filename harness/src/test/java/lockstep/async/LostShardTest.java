package lockstep.async;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import lockstep.client.ClientOptions;
import lockstep.client.FailFast;
import lockstep.client.LockstepClient;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.runtime.ShardUnreachableException;
import lockstep.handle.AtomHandle;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;

/** A consumer with one handler, while the only replica of some of its atoms is down. */
class LostShardTest {
  private static final ClientOptions OPTIONS =
      ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(90));

  private static String findName(TestCluster cluster, String prefix, int nodeId)
      throws IOException {
    for (int index = 0; ; index++) {
      if (cluster.findLeader(prefix + index) == nodeId) {
        return prefix + index;
      }
    }
  }

  @Test
  void handlerRunsOnlyItsAttemptsWhileTheDeadLetterShardIsDown() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.setReplicaCount(1));
        LockstepClient client = LockstepClient.connect(cluster.getServerList(), OPTIONS)) {
      ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10);
      RemoteChannel<String> tasks =
          client.getChannels().openChannel(findName(cluster, "tasks-", 0), buffer);
      RemoteChannel<String> deadLetters =
          client.getChannels().openChannel(findName(cluster, "dead-", 2), buffer);
      List<Integer> attempts = new CopyOnWriteArrayList<>();
      CompletableFuture<Throwable> outage = new CompletableFuture<>();
      cluster.kill(2);
      tasks.put("task");
      try (ChannelConsumer unused =
          tasks.consume(
              delivery -> {
                attempts.add(delivery.getDeliveryCount());
                throw new IllegalStateException("failed");
              },
              ConsumerOptions.DEFAULTS
                  .withMaxAttempts(1)
                  .withDeadLetterChannel(deadLetters)
                  .withErrorListener(
                      error -> {
                        if (error instanceof ShardUnreachableException) {
                          outage.complete(error);
                        }
                      }))) {
        assertThat(outage.get(60, SECONDS)).hasMessageContaining("no reachable leader");
        cluster.restart(2);
        assertThat(deadLetters.takeAsync().get(90, SECONDS).getFailure().error())
            .hasMessage("failed");
      }
      assertThat(attempts).containsExactly(1);
    }
  }

  @Test
  void consumerContinuesAndHandlesTheOtherValuesAfterTheOutage() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.setReplicaCount(1));
        LockstepClient client = LockstepClient.connect(cluster.getServerList(), OPTIONS);
        LockstepClient failFastClient =
            LockstepClient.connect(
                cluster.getServerList(), OPTIONS.withFailFast(FailFast.ALWAYS))) {
      String lostName = findName(cluster, "lost-", 2);
      String liveName = findName(cluster, "live-", 1);
      AtomHandle<Long> lost = client.atom(lostName);
      AtomHandle<Long> live = client.atom(liveName);
      lost.create(0L);
      live.create(0L);
      RemoteChannel<String> tasks =
          client
              .getChannels()
              .openChannel(
                  findName(cluster, "tasks-", 0), new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10));
      BlockingQueue<String> finished = new LinkedBlockingQueue<>();
      List<Throwable> errors = new CopyOnWriteArrayList<>();

      cluster.kill(2);
      assertThatThrownBy(() -> failFastClient.<Long>atom(lostName).get())
          .isInstanceOfSatisfying(
              LockstepException.class,
              error -> assertThat(error.getType()).isEqualTo(ErrorType.UNAVAILABLE))
          .hasMessageContaining("no reachable leader");
      CompletableFuture<Long> outsideHandler = lost.updateAsync(value -> value + 100);
      for (String task : List.of("read", "write", "transaction", "independent")) {
        tasks.put(task);
      }
      ConsumerOptions options =
          ConsumerOptions.DEFAULTS
              .withMaxAttempts(1)
              .withDeadLetterHandler(
                  delivery -> {
                    finished.add("dead letter");
                    return null;
                  })
              .withErrorListener(errors::add);
      try (ChannelConsumer unused =
          tasks.consume(
              delivery -> {
                switch (delivery.getValue()) {
                  case "read" -> lost.get();
                  case "write" -> lost.update(value -> value + 1);
                  case "transaction" ->
                      client.transact(
                          () -> live.update(value -> value + 1) + lost.update(value -> value + 10));
                  default -> live.update(value -> value + 10);
                }
                finished.add(delivery.getValue() + " " + delivery.getDeliveryCount());
                return null;
              },
              options)) {
        assertThat(finished.poll(60, SECONDS)).isEqualTo("independent 1");
        assertThat(outsideHandler).isNotDone();

        cluster.restart(2);
        assertThat(
                new String[] {
                  finished.poll(60, SECONDS), finished.poll(60, SECONDS), finished.poll(60, SECONDS)
                })
            .containsExactlyInAnyOrder("read 1", "write 1", "transaction 1");
      }
      outsideHandler.get(60, SECONDS);
      assertThat(lost.get()).isEqualTo(111L);
      assertThat(live.get()).isEqualTo(11L);
      assertThat(errors)
          .isNotEmpty()
          .allMatch(error -> error.getMessage().contains("no reachable leader"));
    }
  }
}
