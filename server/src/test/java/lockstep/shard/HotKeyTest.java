package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HotKeyTest {
  private final ShardFixture fixture = new ShardFixture(4);
  private final List<TestClient> clients =
      IntStream.range(0, 4).mapToObj(fixture::connect).toList();
  private final ObjectName hot = fixture.createName("hot", 3);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  /** Leaves {@code hot} locked for shard 1, after {@code count} transactions that write nothing. */
  private void lockHotKey(int count) {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Apply.class));
    for (int index = 0; index < count; index++) {
      clients.get(1).transact(List.of(fixture.createName("cold", 1), hot), run -> run.read(hot));
    }
    fixture.settle();
  }

  private long appendWithRedirect(int shard) {
    return clients
        .get(shard)
        .send(
            new Operation.Transact(
                fixture.evaluator.createCall(null, run -> run.append(hot, "a")),
                List.of(fixture.createName("cold", shard), hot),
                List.of(),
                List.of(),
                true));
  }

  @Test
  void blockedTransactionOnContendedKeyIsRedirectedWithoutEffect() {
    lockHotKey(100);

    long sequence = appendWithRedirect(2);
    fixture.settle();
    fixture.releaseMessages();

    assertThat(clients.get(2).results.get(sequence)).isEqualTo(new Result.Redirected());
    assertThat(clients.get(2).findMessages(ServerMessage.Reply.class).get(0).busyKeys())
        .anyMatch(load -> load.name().equals(hot) && load.isContended());
    assertThat(fixture.readValue(hot)).isEmpty();
  }

  @Test
  void blockedTransactionWaitsIfTheKeyIsNotContended() {
    lockHotKey(1);

    long sequence = appendWithRedirect(2);
    fixture.settle();
    fixture.releaseMessages();

    assertThat(clients.get(2).getReturned(sequence)).isEqualTo("a");
  }

  @Test
  void waitingTransactionIsRedirectedOnceTheKeyBecomesContended() {
    lockHotKey(1);
    long sequence = appendWithRedirect(2);
    fixture.settle();
    assertThat(clients.get(2).results).isEmpty();

    for (int count = 0; count < 100; count++) {
      clients.get(3).transact(List.of(hot), run -> run.read(hot));
    }
    fixture.advanceTime(Duration.ofMillis(300));
    fixture.releaseMessages();

    assertThat(clients.get(2).results.get(sequence)).isEqualTo(new Result.Redirected());
  }

  @Test
  void keysOfUniformLoadAreNotContended() {
    List<ObjectName> keys =
        IntStream.range(0, 600).mapToObj(index -> fixture.createName("key" + index, 3)).toList();
    for (int round = 0; round < 60; round++) {
      clients.get(3).transact(List.of(hot, fixture.createName("cold", 1)), run -> run.read(hot));
      clients.get(1).transact(keys, run -> "");
    }
    fixture.advanceTime(Duration.ofMillis(250));

    assertThat(fixture.broadcasts)
        .flatExtracting(ServerMessage.BusyKeys::loads)
        .filteredOn(ServerMessage.KeyLoad::isContended)
        .extracting(ServerMessage.KeyLoad::name)
        .doesNotContainAnyElementsOf(keys)
        .contains(hot);
  }

  @Test
  void commonCoordinatorNeverRedirects() {
    lockHotKey(100);

    long sequence = appendWithRedirect(0);
    fixture.settle();
    fixture.releaseMessages();

    assertThat(clients.get(0).getReturned(sequence)).isEqualTo("a");
  }

  @Test
  void attemptJoinsHoldersOfItsTimestampForLimitedTime() {
    ObjectName cold = fixture.createName("cold", 2);
    fixture.holdMessages(envelope -> envelope.target() == 2);
    clients.get(2).append("a", cold, hot);
    fixture.settle();
    // Shard 1 has a lower index, so its attempt of the same timestamp is older.
    clients.get(1).append("x", fixture.createName("cold", 1), hot);
    fixture.settle();
    clients.get(2).append("b", cold, hot);
    fixture.advanceTime(Duration.ofMillis(300));
    clients.get(2).append("c", cold, hot);
    fixture.settle();

    fixture.releaseMessages();

    assertThat(fixture.readValue(hot)).isEqualTo("abxc");
  }
}
