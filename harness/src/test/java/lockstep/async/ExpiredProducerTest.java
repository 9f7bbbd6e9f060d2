package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lockstep.client.LockstepClient;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.TestCluster;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(300)
class ExpiredProducerTest {
  private static final int SESSION_TIMEOUT_MILLIS = 5000;

  private static RemoteChannel<Object> openChannel(LockstepClient client, String name) {
    return client.getChannels().openChannel(name, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1));
  }

  private static void expireSession(ReplyGate gate, LockstepClient client) throws Exception {
    RemoteChannel<Object> fullChannel = openChannel(client, "full");
    fullChannel.put("filler");
    CompletableFuture<Boolean> parkedPut = fullChannel.putAsync("parked");
    assertThat(fullChannel.getStatistics().bufferedCount()).isEqualTo(1);
    awaitExpiry(gate, parkedPut);
  }

  private static void awaitExpiry(ReplyGate gate, CompletableFuture<Boolean> parkedPut)
      throws Exception {
    while (!parkedPut.isCompletedExceptionally()) {
      gate.holdRequests();
      Thread.sleep(SESSION_TIMEOUT_MILLIS * 3 / 2);
      gate.releaseRequests();
      parkedPut.exceptionally(error -> false).completeOnTimeout(false, 10, TimeUnit.SECONDS).join();
    }
  }

  @Test
  void closeAwaitsTheFinalOutputsOfAProducerWithANewSession() throws Exception {
    IFn partitionPairs = (IFn) Clojure.var("clojure.core/partition-all").invoke(2L);
    try (ReplyGate gate = new ReplyGate();
        TestCluster cluster =
            gate.startCluster(
                options ->
                    options.setProperty(
                        "session-timeout-ms", String.valueOf(SESSION_TIMEOUT_MILLIS)));
        LockstepClient producer = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<Object> pairs =
          openChannel(producer, "pairs").withTransducer(partitionPairs, null);
      pairs.put("first");
      expireSession(gate, producer);
      assertThat(pairs.getStatistics().bufferedCount()).isZero();
      try (LockstepClient taker = LockstepClient.connect(cluster.getServerList())) {
        RemoteChannel<Object> source = openChannel(taker, "pairs");
        source.close();
        assertThat(source.take())
            .isNotNull()
            .extracting(Delivery::getValue)
            .isEqualTo(List.of("first"));
      }
    }
  }

  @Test
  void expiryAdmitsAnOutputThatWaitsForRoom() throws Exception {
    assertThat(takeOutputAfterExpiry(/* isOutputReceived= */ true))
        .isEqualTo(List.of("first", "second"));
  }

  @Test
  @ExpectedToFail(
      value = "acknowledged inputs are lost if the session expires before their output is received",
      withExceptions = AssertionError.class)
  void expiryKeepsAnOutputThatTheShardHasNotReceived() throws Exception {
    assertThat(takeOutputAfterExpiry(/* isOutputReceived= */ false))
        .asInstanceOf(InstanceOfAssertFactories.LIST)
        .contains("first");
  }

  private static @Nullable Object takeOutputAfterExpiry(boolean isOutputReceived) throws Exception {
    IFn partitionPairs = (IFn) Clojure.var("clojure.core/partition-all").invoke(2L);
    try (ReplyGate gate = new ReplyGate();
        TestCluster cluster =
            gate.startCluster(
                options ->
                    options.setProperty(
                        "session-timeout-ms", String.valueOf(SESSION_TIMEOUT_MILLIS)));
        LockstepClient producer = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<Object> source = openChannel(producer, "pairs");
      RemoteChannel<Object> pairs = source.withTransducer(partitionPairs, null);
      pairs.put("first");
      source.put("filler");
      if (!isOutputReceived) {
        gate.holdRequests();
      }
      CompletableFuture<Boolean> put = pairs.putAsync("second");
      if (isOutputReceived) {
        assertThat(source.getStatistics().bufferedCount()).isEqualTo(1);
      }
      awaitExpiry(gate, put);
      pairs.close();
      Objects.requireNonNull(source.take()).ack();
      Delivery<Object> output = source.take();
      return output == null ? null : output.getValue();
    }
  }
}
