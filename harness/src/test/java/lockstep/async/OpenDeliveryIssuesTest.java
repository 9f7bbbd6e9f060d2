package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import clojure.lang.Keyword;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import lockstep.client.LockstepClient;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.RemoteChannel;
import lockstep.handle.LockstepException;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of deliveries and transducers. */
class OpenDeliveryIssuesTest {
  private static TestCluster cluster;
  private static LockstepClient client;
  private static LockstepClient otherClient;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(options -> options.setNodeCount(1));
    client = LockstepClient.connect(cluster.getServerList());
    otherClient = LockstepClient.connect(cluster.getServerList());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    otherClient.close();
    cluster.close();
  }

  private static RemoteChannel<Object> openChannel(LockstepClient owner, String name) {
    return owner.getChannels().openChannel(name, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1));
  }

  @Test
  @ExpectedToFail(
      value =
          "the inputs that a stateful transducer holds are lost if its process ends without closing"
              + " the client, or another client closes the channel",
      withExceptions = AssertionError.class)
  void putThroughAStatefulTransducerIsDurable() throws Exception {
    IFn partitionPairs = (IFn) Clojure.var("clojure.core/partition-all").invoke(2L);
    openChannel(client, "pairs").withTransducer(partitionPairs, null).put("first");
    RemoteChannel<Object> channel = openChannel(otherClient, "pairs");
    channel.close();
    assertThat(channel.take()).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value =
          "the inputs that a stateful transducer holds enter a channel that was created again after"
              + " another client or a TTL deleted it",
      withExceptions = AssertionError.class)
  void inputsOfATransducerAreDeletedWithTheirChannel() throws Exception {
    IFn partitionPairs = (IFn) Clojure.var("clojure.core/partition-all").invoke(2L);
    openChannel(client, "recreated").withTransducer(partitionPairs, null).put("deleted");
    openChannel(otherClient, "recreated").delete();
    RemoteChannel<Object> channel = openChannel(client, "recreated");
    channel.close();
    assertThat(channel.take()).isNull();
  }

  @Test
  @ExpectedToFail(
      value =
          "closing a consumer hangs in a stage that its handler returns and another executor runs",
      withExceptions = TimeoutException.class)
  void stageOnAnotherExecutorCanCloseItsConsumer() throws Exception {
    RemoteChannel<Object> channel = openChannel(client, "stop");
    CompletableFuture<ChannelConsumer> consumer = new CompletableFuture<>();
    CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
    consumer.complete(
        channel.consume(
            delivery ->
                CompletableFuture.anyOf(consumer.thenAcceptAsync(ChannelConsumer::close), testEnd),
            ConsumerOptions.DEFAULTS));
    channel.put("stop");
    try {
      assertThat(consumer.join().getCompletion().get(2, TimeUnit.SECONDS)).isNull();
    } finally {
      testEnd.complete(true);
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "after one refusal, the ack! of an unidentified holder of a revoked keyword finishes the"
              + " client's next delivery of that keyword",
      withExceptions = AssertionError.class)
  void unidentifiedHolderOfARevokedKeywordCannotAcknowledge() {
    Keyword permit = Keyword.intern("permit");
    RemoteChannel<Object> channel = openChannel(client, "permits");
    channel.put(permit);
    Object revoked = channel.takeAsync().join().getValue();
    openChannel(otherClient, "permits").delete();
    openChannel(client, "permits").put(permit);
    channel.takeAsync().join();
    assertThatThrownBy(() -> channel.acknowledge(revoked)).isInstanceOf(LockstepException.class);
    assertThatThrownBy(() -> channel.acknowledge(revoked)).isInstanceOf(LockstepException.class);
  }
}
