package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.UnadmittedPuts;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction lists a channel that has room among its {@link UnadmittedPuts}. */
class UnadmittedPutsTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);
  private boolean arePutsBlocked = true;

  @BeforeEach
  void takeValue() {
    worker.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
    worker.put(channel, "task");
    worker.demand(channel, 10);
  }

  private List<DeliveryId> getHeldDeliveries() {
    return List.of(worker.deliveries.get(0).id());
  }

  private Result runTransaction(
      int shard, List<DeliveryId> deliveries, ScriptedEvaluator.Body body) {
    List<ObjectName> keys = List.of(fixture.createName("key", shard));
    Operation operation =
        new Operation.Transact(
                fixture.evaluator.createCall(null, body), keys, deliveries, List.of())
            .withUnadmittedPuts(List.of(new UnadmittedPuts(channel, arePutsBlocked)));
    Result result = fixture.connect(shard).call(operation);
    fixture.checkQuiescence();
    return result;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void putWithoutAnAcknowledgementIsRefused(int shard) {
    for (List<DeliveryId> deliveries : List.of(List.<DeliveryId>of(), getHeldDeliveries())) {
      assertThat(runTransaction(shard, deliveries, run -> "" + run.put(channel, "a")))
          .isEqualTo(new Result.ChannelFull(channel));
    }
    assertThat(worker.getDeliveredValues()).containsExactly("task");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void requeueCommits(int shard) {
    runTransaction(
        shard,
        getHeldDeliveries(),
        run -> {
          run.acknowledge(0);
          return "" + run.put(channel, "a");
        });
    assertThat(worker.getDeliveredValues()).containsExactly("task", "a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void requeueDoesNotPassPutsThatAreUnderWay(int shard) {
    arePutsBlocked = false;
    ScriptedEvaluator.Body requeue =
        run -> {
          run.acknowledge(0);
          return "" + run.put(channel, "a");
        };
    assertThat(runTransaction(shard, getHeldDeliveries(), requeue))
        .isEqualTo(new Result.ChannelFull(channel));
    assertThat(worker.getDeliveredValues()).containsExactly("task");
  }
}
