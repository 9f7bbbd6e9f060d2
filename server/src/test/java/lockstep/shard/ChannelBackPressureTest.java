package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.StoredFailure;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full channel or a shortage must not stop the worker that would drain it. */
class ChannelBackPressureTest {
  private static final Result DONE = new Result.Done();
  private static final int CHANNEL_SHARD = 1;
  private static final int TASK_BYTES = 10_000;

  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient worker = fixture.connect(CHANNEL_SHARD);
  private final ObjectName tasks = fixture.createName("tasks", CHANNEL_SHARD);
  private final ObjectName results = fixture.createName("results", CHANNEL_SHARD);

  @BeforeEach
  void createChannels() {
    for (ObjectName name : List.of(tasks, results)) {
      worker.call(
          new Operation.CreateChannel(name, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    }
  }

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private DeliveryId takeTask() {
    worker.put(tasks, "x".repeat(TASK_BYTES));
    return ((Result.Taken) worker.call(new Operation.Poll(tasks))).delivery().id();
  }

  /** Acknowledges {@code task} and puts values on {@code target}. Returns the sequence number. */
  private long forwardTask(
      TestClient client, DeliveryId task, ObjectName target, int putCount, int valueBytes) {
    long sequence =
        client.transact(
            List.of(),
            List.of(task),
            List.of(),
            run -> {
              run.acknowledge(0);
              for (int count = 0; count < putCount; count++) {
                run.put(target, "y".repeat(valueBytes));
              }
              return "committed";
            });
    fixture.settle();
    return sequence;
  }

  private void startShortage(ResourcePressure.Resource resource) {
    fixture.pressures.put(CHANNEL_SHARD, new ResourcePressure(0, resource, false));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, CHANNEL_SHARD})
  void workerPutsOnItsOwnFullChannel(int coordinatorShard) {
    TestClient client = fixture.connect(coordinatorShard);
    List<DeliveryId> held = List.of(takeTask(), takeTask(), takeTask());
    worker.put(tasks, "buffered");
    long parkedPut = worker.put(tasks, "parked");
    for (DeliveryId task : held) {
      assertThat(client.getReturned(forwardTask(client, task, tasks, 2, 1))).isEqualTo("committed");
    }
    assertThat(fixture.shards.get(CHANNEL_SHARD).getStatistics().bufferedValueCount()).isEqualTo(7);
    assertThat(worker.results).doesNotContainKey(parkedPut);
    worker.abandon(parkedPut);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, CHANNEL_SHARD})
  void abandonedTransactionNamesTheFullChannel(int coordinatorShard) {
    TestClient client = fixture.connect(coordinatorShard);
    worker.put(results, "buffered");
    DeliveryId task = takeTask();
    long sequence = forwardTask(client, task, results, 1, 1);
    assertThat(client.results).doesNotContainKey(sequence);
    client.abandon(sequence);
    fixture.settle();
    assertThat(client.results.get(sequence)).isEqualTo(new Result.ChannelFull(results));
    assertThat(worker.call(new Operation.Ack(task))).isEqualTo(DONE);
  }

  @ParameterizedTest
  @CsvSource({"0,HEAP", "1,HEAP", "0,DISK", "1,DISK"})
  void shortageAdmitsOnlyTransactionThatFreesWhatItAdds(
      int coordinatorShard, ResourcePressure.Resource resource) {
    TestClient client = fixture.connect(coordinatorShard);
    DeliveryId task = takeTask();
    startShortage(resource);
    assertThat(client.getFailure(forwardTask(client, task, results, 1, 2 * TASK_BYTES)))
        .isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(client.getFailure(forwardTask(client, task, results, 1000, 1)))
        .isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(client.getReturned(forwardTask(client, task, results, 1, TASK_BYTES)))
        .isEqualTo("committed");
  }

  @Test
  void criticalShortageEndsTheAllowanceOfAcknowledgements() {
    List<DeliveryId> held = List.of(takeTask(), takeTask());
    startShortage(ResourcePressure.Resource.HEAP);
    assertThat(worker.getReturned(forwardTask(worker, held.get(0), tasks, 1, TASK_BYTES + 200)))
        .isEqualTo("committed");
    fixture.pressures.put(
        CHANNEL_SHARD, new ResourcePressure(0, ResourcePressure.Resource.HEAP, true));
    assertThat(worker.getFailure(forwardTask(worker, held.get(1), tasks, 1, TASK_BYTES + 200)))
        .isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(worker.getReturned(forwardTask(worker, held.get(1), tasks, 1, TASK_BYTES)))
        .isEqualTo("committed");
  }

  @ParameterizedTest
  @EnumSource
  void shortageAdmitsPutsOnlyWhileTakerKeepsUp(ResourcePressure.Resource resource) {
    startShortage(resource);
    Operation put = new Operation.Put(results, new byte[100_000]);
    assertThat(worker.call(put).isRefusal()).isTrue();
    worker.demand(results, 10);
    assertThat(worker.call(put)).isEqualTo(DONE);
    assertThat(worker.call(put).isRefusal()).isTrue();
    worker.call(new Operation.Ack(worker.deliveries.get(0).id()));
    assertThat(worker.call(put)).isEqualTo(DONE);
  }

  @ParameterizedTest
  @EnumSource(ResourcePressure.Resource.class)
  void failedTaskGrowsByNoExceptionDuringAShortage(ResourcePressure.Resource resource) {
    DeliveryId task = takeTask();
    fixture.pressures.put(CHANNEL_SHARD, new ResourcePressure(0, resource, false));
    byte[] failure = new StoredFailure(tasks.toString(), 5, new byte[30_000]).encode();
    assertThat(worker.call(new Operation.DelayedNack(task, 0, failure))).isEqualTo(DONE);
    worker.demand(tasks, 1);
    fixture.advanceTime(Duration.ofMillis(50));
    byte[] value = worker.deliveries.get(0).value();
    assertThat(value.length).isLessThan(TASK_BYTES + 16);
    assertThat(StoredFailure.decode(Envelope.parse(value).failure()).attemptCount()).isEqualTo(5);
  }

  @Test
  void criticalShortageOfHeapAdmitsNoLargePut() {
    fixture.pressures.put(
        CHANNEL_SHARD, new ResourcePressure(0, ResourcePressure.Resource.HEAP, true));
    worker.demand(results, 10);
    assertThat(worker.call(new Operation.Put(results, new byte[100_000])).isRefusal()).isTrue();
    Operation put = new Operation.Put(results, new byte[3000]);
    assertThat(worker.call(put)).isEqualTo(DONE);
    assertThat(worker.call(put).isRefusal()).isTrue();
  }
}
