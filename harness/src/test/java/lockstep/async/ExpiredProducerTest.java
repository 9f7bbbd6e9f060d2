package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lockstep.client.LockstepClient;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
}
