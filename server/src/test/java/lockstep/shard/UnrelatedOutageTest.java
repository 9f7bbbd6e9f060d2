package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import lockstep.protocol.BundleId;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 loses its majority, and transactions on shards 1 and 2 may not need it. */
class UnrelatedOutageTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient lostClient = fixture.connect(0);
  private final TestClient client = fixture.connect(1);
  private final ObjectName key = fixture.createName("key", 1);

  private ObjectName createChannel(int shard) {
    ObjectName channel = fixture.createName("tasks", shard);
    fixture
        .connect(shard)
        .call(new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    return channel;
  }

  private void endOutage() {
    fixture.shards.get(0).isDown = false;
    fixture.releaseMessages();
    fixture.checkQuiescence();
  }

  @Test
  void failFastTransactionWaitsForAnOfferOnAHealthyShard() {
    ObjectName channel = createChannel(2);
    fixture.shards.get(0).isDown = true;
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    client.transact(List.of(key), List.of(), List.of(channel), run -> "no put");
    fixture.settle();
    TestClient producer = fixture.connect(2);
    producer.send(new Operation.Offer(channel, new byte[] {'a'}));
    client.failsFast = true;
    client.transact(
        List.of(key),
        List.of(),
        List.of(channel),
        run -> run.append(key, "b") + run.put(channel, "b"));
    fixture.advanceTime(SECOND);
    fixture.releaseMessages();
    producer.demand(channel, 2);
    fixture.advanceTime(SECOND);
    assertThat(producer.getDeliveredValues()).containsExactly("a", "b");
  }

  private long submitWithPredictedKey(ObjectName predictedKey, ScriptedEvaluator.Body body) {
    return client.send(
        new Operation.Transact(
                fixture.evaluator.createCall(null, body),
                List.of(predictedKey),
                List.of(),
                List.of())
            .withPredictedKeys());
  }

  @Test
  void transactionWaitsForItsOnlyPredictedKeyOnlyIfItUsesIt() {
    ObjectName stuckKey = fixture.createName("stuck", 1);
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    lostClient.append("a", fixture.createName("lost", 0), stuckKey);
    fixture.settle();
    long queued = submitWithPredictedKey(stuckKey, run -> run.append(key, "b"));
    fixture.shards.get(0).isDown = true;
    fixture.advanceTime(SECOND);
    long later = submitWithPredictedKey(stuckKey, run -> run.append(key, "c"));
    long waiting = submitWithPredictedKey(stuckKey, run -> run.append(stuckKey, "d"));
    fixture.settle();
    assertThat(client.results).containsOnlyKeys(queued, later);
    endOutage();
    assertThat(client.getReturned(waiting)).isEqualTo("ad");
  }

  private long submitWithLostDelivery(boolean isAcknowledged) {
    ObjectName channel = createChannel(0);
    lostClient.put(channel, "task");
    lostClient.demand(channel, 1);
    fixture.shards.get(0).isDown = true;
    long sequence =
        client.transact(
            List.of(key),
            List.of(lostClient.deliveries.get(0).id()),
            List.of(),
            run -> {
              if (isAcknowledged) {
                run.acknowledge(0);
              }
              return run.append(key, "a") + run.append(fixture.createName("other", 2), "b");
            });
    fixture.advanceTime(SECOND);
    return sequence;
  }

  @Test
  void unusedDeliveryOfTheLostShardDelaysNothing() {
    long sequence = submitWithLostDelivery(false);
    assertThat(client.results).containsKey(sequence);
    assertThat(client.getReturned(sequence)).isEqualTo("ab");
  }

  @Test
  void acknowledgementWaitsForTheLostShard() {
    long sequence = submitWithLostDelivery(true);
    assertThat(fixture.readValue(key)).isEmpty();
    endOutage();
    assertThat(client.getReturned(sequence)).isEqualTo("ab");
  }

  @Test
  void channelOfEarlierCallsStaysUsable() {
    ObjectName lostChannel = createChannel(0);
    ObjectName channel = createChannel(1);
    client.demand(channel, 10);
    byte[] code = {1};
    lostClient.sendMessage(new ClientMessage.InstallBundle(0, code));
    for (ObjectName target : List.of(channel, channel, lostChannel)) {
      fixture.releaseMessages();
      fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
      lostClient.send(
          new Operation.Transact(
              fixture.evaluator.createCall(
                  BundleId.compute(code), run -> "" + run.put(target, "a")),
              List.of(fixture.createName("lost", 0)),
              List.of(),
              List.of()));
      fixture.settle();
    }
    fixture.shards.get(0).isDown = true;
    client.transact(List.of(), run -> "" + run.put(channel, "b"));
    fixture.advanceTime(SECOND);
    assertThat(client.getDeliveredValues()).containsExactly("a", "a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsOnOneShardEachClaimNothingOnAnother(boolean usesFreeKeyFirst) {
    List<ObjectName> keys = List.of(fixture.createName("lost", 0), key);
    List<ObjectName> channels = List.of(createChannel(0), createChannel(1));
    lostClient.demand(channels.get(0), 10);
    client.demand(channels.get(1), 10);
    byte[] code = {1};
    lostClient.sendMessage(new ClientMessage.InstallBundle(0, code));
    // Calls on shard 0 discover its key, because another transaction holds it.
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    fixture.connect(2).append("x", fixture.createName("other", 2), keys.get(0));
    fixture.settle();
    IntConsumer submitCall =
        shard -> {
          lostClient.send(
              new Operation.Transact(
                  fixture.evaluator.createCall(
                      BundleId.compute(code),
                      run -> {
                        if (usesFreeKeyFirst) {
                          run.append(fixture.createName("free", shard), "a");
                        }
                        return run.append(keys.get(shard), "a") + run.put(channels.get(shard), "a");
                      }),
                  List.of(),
                  List.of(),
                  List.of()));
          fixture.settle();
        };
    submitCall.accept(0);
    submitCall.accept(0);
    fixture.releaseMessages();
    fixture.advanceTime(SECOND);
    fixture.holdMessages(
        envelope -> envelope.source() == 0 && envelope.hasCommand(LinkCommand.Decision.class));
    submitCall.accept(1);
    fixture.shards.get(0).isDown = true;
    client.transact(List.of(key), run -> run.append(key, "b") + run.put(channels.get(1), "b"));
    fixture.advanceTime(SECOND);
    assertThat(client.getDeliveredValues()).contains("b");
  }

  @Test
  void singleKeyCallsClaimNoKeyThatCallsAwaitedInAnEarlierOutage() {
    ObjectName lostKey = fixture.createName("lost", 0);
    byte[] code = {1};
    lostClient.sendMessage(new ClientMessage.InstallBundle(0, code));
    Consumer<ObjectName> submitCall =
        name -> {
          lostClient.send(
              new Operation.Transact(
                  fixture.evaluator.createCall(
                      BundleId.compute(code), run -> run.append(name, "a")),
                  List.of(),
                  List.of(),
                  List.of()));
          fixture.settle();
        };
    fixture.shards.get(1).isDown = true;
    submitCall.accept(key);
    submitCall.accept(key);
    fixture.shards.get(1).isDown = false;
    fixture.advanceTime(SECOND);
    assertThat(fixture.readValue(key)).isEqualTo("aa");

    // The next call needs an attempt, because another transaction holds lostKey.
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    fixture.connect(2).append("x", fixture.createName("other", 2), lostKey);
    fixture.settle();
    submitCall.accept(lostKey);
    fixture.shards.get(0).isDown = true;
    long sequence = client.transact(List.of(key), run -> run.append(key, "b"));
    fixture.advanceTime(SECOND);
    assertThat(client.results).containsKey(sequence);
    assertThat(client.getReturned(sequence)).isEqualTo("aab");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalTakesOneRunAndNoCoordinationByTheChannel(boolean hasHealthyKey) {
    ObjectName channel = createChannel(2);
    TestClient worker = fixture.connect(2);
    worker.put(channel, "task");
    worker.demand(channel, 1);
    ObjectName lostKey = fixture.createName("lost", 0);
    List<ObjectName> keys = hasHealthyKey ? List.of(key, lostKey) : List.of(lostKey);
    fixture.shards.get(0).isDown = true;
    client.failsFast = true;
    long sequence =
        client.transact(
            keys,
            List.of(worker.deliveries.get(0).id()),
            List.of(),
            run -> keys.stream().map(name -> run.append(name, "a")).toList().toString());
    fixture.settle();
    assertThat(client.results.get(sequence)).isEqualTo(new Result.ShardUnreachable(0));
    assertThat(fixture.findMessages(LinkMessage.Forward.class)).isEmpty();
    assertThat(fixture.evaluator.runCount).isEqualTo(1);
  }

  @Test
  void failFastAcknowledgementIsRefused() {
    client.failsFast = true;
    long sequence = submitWithLostDelivery(true);
    assertThat(client.results.get(sequence)).isEqualTo(new Result.ShardUnreachable(0));
  }
}
