package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Deadlines, admission by delay and slow calls. */
class OverloadTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(0);
  private final ObjectName local = fixture.createName("local", 0);
  private final ObjectName remote = fixture.createName("remote", 1);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  /** Sends transactions that wait for their grants, of which some wait for admission. */
  private void fillWindow() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    client.timeoutMillis = 1000;
    for (int count = 0; count < 100; count++) {
      client.append("a", local, remote);
    }
    fixture.settle();
  }

  @Test
  void expiredRequestNeverRunsAndTheNextOneDoes() {
    client.timeoutMillis = 1000;
    client.queuedMillis = 1001;
    long expired = client.append("a", local);
    client.read(local);
    client.queuedMillis = 600;
    long timely = client.append("b", local);
    fixture.settle();
    assertThat(client.results.get(expired)).isEqualTo(new Result.NotApplied());
    assertThat(client.getReturned(timely)).isEqualTo("b");
    assertThat(client.readValues).isEmpty();
    assertThat(fixture.evaluator.runCount).isEqualTo(1);
  }

  @Test
  void runningCallIsStoppedBeforeItsDeadline() {
    client.timeoutMillis = 2000;
    client.queuedMillis = 400;
    long slow =
        client.transact(List.of(local), run -> run.append(local, "a") + run.simulateWork(1300));
    long timely =
        client.transact(List.of(local), run -> run.append(local, "b") + run.simulateWork(700));
    fixture.settle();

    assertThat(client.results.get(slow)).isEqualTo(new Result.NotApplied());
    assertThat(client.getReturned(timely)).isEqualTo("b");
  }

  @Test
  void expiredCopyOfAnAppliedRequestGetsItsResult() {
    client.timeoutMillis = 1000;
    long sequence = client.append("a", local);
    fixture.shards.get(0).replicate();
    fixture.failOver(0);
    fixture.advanceTime(Duration.ofSeconds(2));
    client.reconnect();
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
  }

  @Test
  void backlogExpiresBeforeAdmissionWithoutDelayingAnotherClient() {
    fillWindow();
    TestClient other = fixture.connect(0);
    other.timeoutMillis = 1000;
    long bystander = other.append("b", fixture.createName("bystander", 0));
    fixture.advanceTime(Duration.ofMillis(900));
    assertThat(other.getReturned(bystander)).isEqualTo("b");
    assertThat(client.results.values()).hasSize(87).containsOnly(new Result.NotApplied());
    fixture.releaseMessages();
    assertThat(fixture.readValue(remote)).hasSize(13);
  }

  @Test
  void burstBeyondTheWindowCompletesInOrder() {
    fillWindow();
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofMillis(200));
    assertThat(LongStream.rangeClosed(1, 100))
        .allMatch(sequence -> client.getReturned(sequence).length() == sequence);
  }

  @Test
  void waitingRequestsOfAClosedConnectionNeverRun() {
    fillWindow();
    client.connection.close();
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofMillis(200));
    assertThat(fixture.readValue(remote)).hasSize(13);
  }

  @Test
  void transactionsThatWaitForRoomDoNotBlockTheirSession() {
    ObjectName channel = fixture.createName("tasks", 0);
    client.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    client.put(channel, "first");
    client.timeoutMillis = 3000;
    for (int count = 0; count < 300; count++) {
      client.transact(
          List.of(), List.of(), List.of(channel), run -> String.valueOf(run.put(channel, "next")));
    }
    long last = client.append("a", local);
    fixture.advanceTime(Duration.ofMillis(600));
    assertThat(client.getReturned(last)).isEqualTo("a");
    client
        .results
        .keySet()
        .forEach(sequence -> assertThat(client.results.get(sequence).isRefusal()).isFalse());
    List.copyOf(client.unanswered.keySet()).forEach(client::abandon);
  }

  /** The participant's grants take a tick and pass at a fixed rate, which is the capacity. */
  @Test
  void sustainsItsCapacityAtThreeTimesTheLoadAndIsCalmAfterwards() {
    int grantsPerTick = 20;
    int burstTickCount = 400;
    client.timeoutMillis = 1000;
    Map<Long, Integer> startTicks = new HashMap<>();
    ArrayDeque<ShardFixture.Envelope> grants = new ArrayDeque<>();
    int timelyCount = 0;
    for (int tick = 0; tick < burstTickCount + 40; tick++) {
      fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
      for (int count = 0; tick < burstTickCount && count < 3 * grantsPerTick; count++) {
        startTicks.put(client.transact(List.of(local, remote), run -> "done"), tick);
      }
      fixture.runTick();
      fixture.settle();
      grants.addAll(fixture.takeHeldMessages());
      for (int startCount = fixture.evaluator.runCount;
          !grants.isEmpty() && fixture.evaluator.runCount - startCount < grantsPerTick; ) {
        fixture.deliverMessage(grants.remove());
      }
      for (Map.Entry<Long, Result> entry : client.results.entrySet()) {
        boolean isTimely = tick - startTicks.get(entry.getKey()) <= 20;
        timelyCount += isTimely && entry.getValue() instanceof Result.Returned ? 1 : 0;
      }
      client.results.clear();
      client.release(
          1, client.unanswered.isEmpty() ? client.lastSequence + 1 : client.unanswered.firstKey());
    }
    assertThat(timelyCount).isGreaterThan(95 * grantsPerTick * burstTickCount / 100);
    assertThat(client.unanswered).isEmpty();
  }

  @Test
  void callsOfSlowCodeWaitForTheirTurnUntilOneIsFast() {
    TestShard shard = fixture.shards.get(0);
    shard.isEveryCallSlow = true;
    List.of("a", "b", "c", "d").forEach(suffix -> client.append(suffix, local, remote));
    fixture.settle();
    assertThat(fixture.evaluator.runCount).isEqualTo(2);
    shard.slowCalls.remove().run();
    assertThat(fixture.evaluator.runCount).isEqualTo(3);
    shard.isEveryCallSlow = false;
    shard.slowCalls.remove().run();
    client.append("e", local, remote);
    fixture.settle();
    assertThat(fixture.readValue(remote)).isEqualTo("abcde");
  }
}
