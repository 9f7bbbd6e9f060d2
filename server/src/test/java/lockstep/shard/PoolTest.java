package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.PoolHint;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Busy keys that are used together move to a pool, and transactions find them there. */
class PoolTest {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final ShardFixture fixture = new ShardFixture(5);
  private final List<TestClient> clients =
      IntStream.range(0, 5).mapToObj(fixture::connect).toList();
  private final List<ObjectName> depots =
      IntStream.rangeClosed(2, 4).mapToObj(shard -> fixture.createName("depot", shard)).toList();
  private final ObjectName depot = depots.get(0);
  private final ObjectName cold = fixture.createName("cold", 1);
  private final TestClient client = clients.get(1);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  /** Starts 600 transactions a second. */
  private void runLoad(int seconds, IntConsumer transaction) {
    for (int index = 0; index < 600 * seconds; index++) {
      transaction.accept(index);
      if (index % 30 == 29) {
        fixture.advanceTime(TICK);
      }
    }
  }

  private void transferAmong(List<ObjectName> keys, int seconds) {
    runLoad(
        seconds,
        index -> {
          List<ObjectName> used = List.of(keys.get(index % 3), keys.get((index + 1) % 3));
          client.transact(used, run -> run.read(used.get(0)) + run.read(used.get(1)));
        });
  }

  /** Returns the shard to which the server of shard 1 routes {@code name}. */
  private int findShard(ObjectName name, boolean isPutKey) {
    var key = fixture.shards.get(1).keyTable.findKey(name, isPutKey);
    return key == null ? name.getShard(5) : key.shard();
  }

  private List<Integer> findOwners(List<ObjectName> keys) {
    return keys.stream().map(key -> findShard(key, false)).toList();
  }

  private long countMoves() {
    return fixture.countCommands(LinkCommand.Adopt.class)
        + fixture.countCommands(LinkCommand.Return.class);
  }

  @Test
  void sharedKeysMoveOnceStayWhileBusyAndThenReturn() {
    client.append("a", cold, depot);
    transferAmong(depots, 12);
    assertThat(findOwners(depots)).containsOnly(0);
    assertThat(countMoves()).isEqualTo(3);
    assertThat(client.unanswered).isEmpty();
    client.append("b", cold, depot);
    fixture.advanceTime(Duration.ofSeconds(20));
    assertThat(countMoves()).isEqualTo(6);
    assertThat(fixture.shards.get(1).keyTable.listKeys(key -> true)).isEmpty();
    assertThat(fixture.readValue(depot)).isEqualTo("ab");
  }

  @Test
  void keysStayInTheirPoolWhileTheirTransactionsNeedNoAttempt() {
    transferAmong(depots, 2);
    fixture.sentMessages.clear();
    runLoad(
        20, index -> clients.get(0).append("", depots.get(index % 3), depots.get((index + 1) % 3)));
    assertThat(fixture.findMessages(LinkMessage.Propose.class)).isEmpty();
    assertThat(countMoves()).isZero();
  }

  @Test
  void newLeaderOfThePoolKeepsItsKeys() {
    transferAmong(depots, 2);
    fixture.failOver(0);
    transferAmong(depots, 8);
    assertThat(countMoves()).isEqualTo(3);
  }

  @Test
  void poolFollowsKeysThatChange() {
    transferAmong(depots, 2);
    List<ObjectName> next =
        IntStream.rangeClosed(2, 4).mapToObj(shard -> fixture.createName("next", shard)).toList();
    transferAmong(next, 1);
    assertThat(findOwners(next)).containsOnly(0);
    transferAmong(next, 15);
    assertThat(findOwners(depots)).containsExactly(2, 3, 4);
  }

  @Test
  void keysOfOneHomeAreNotPooled() {
    transferAmong(
        IntStream.range(0, 3).mapToObj(index -> fixture.createName("local" + index, 2)).toList(),
        3);
    assertThat(countMoves()).isZero();
  }

  @Test
  void keysAvoidAPoolThatIsDown() {
    fixture.shards.get(0).isDown = true;
    transferAmong(depots, 2);
    assertThat(findOwners(depots)).containsOnly(1);
    fixture.failOver(0);
  }

  @Test
  void keysStayAtHomeWhileThePoolIsSilentButNotYetUnreachable() {
    fixture.holdMessages(envelope -> envelope.target() == 0);
    transferAmong(depots, 2);
    assertThat(client.unanswered).isEmpty();
    assertThat(countMoves()).isZero();
    fixture.releaseMessages();
    transferAmong(depots, 1);
    assertThat(findOwners(depots)).containsOnly(0);
  }

  @Test
  void keysAvoidAPoolThatIsShortOfMemory() {
    fixture.pressures.put(0, new ResourcePressure(0, ResourcePressure.Resource.HEAP, false));
    transferAmong(depots, 2);
    assertThat(findOwners(depots)).containsOnly(1);
  }

  @Test
  void originWithAStaleTableFindsTheKeyAndTellsItsClient() {
    transferAmong(depots, 2);

    fixture.shards.get(1).keyTable.removeExpired(fixture.nowNanos + Duration.ofHours(1).toNanos());
    long first = client.append("a", cold, depot);
    fixture.settle();
    assertThat(client.getReturned(first)).isEqualTo("a");
    client.messages.clear();
    fixture.sentMessages.clear();
    client.append("b", cold, depot);
    fixture.settle();
    assertThat(fixture.findMessages(LinkMessage.Moved.class)).isEmpty();
    assertThat(client.findMessages(ServerMessage.PoolHints.class))
        .containsExactly(new ServerMessage.PoolHints(List.of(new PoolHint(depot, false, 0))));
    assertThat(fixture.readValue(depot)).isEqualTo("ab");
  }

  @Test
  void formerPoolCorrectsItsClient() {
    clients.get(0).append("a", cold, depot);
    fixture.settle();
    assertThat(clients.get(0).findMessages(ServerMessage.PoolHints.class))
        .flatMap(ServerMessage.PoolHints::hints)
        .containsExactly(new PoolHint(cold, false, null), new PoolHint(depot, false, null));
    long readId = clients.get(0).read(depot);
    fixture.settle();
    assertThat(clients.get(0).findMessages(ServerMessage.ReadMoved.class))
        .containsExactly(new ServerMessage.ReadMoved(0, readId));
  }

  @Test
  void homeAnswersAReadAndNamesThePool() {
    client.append("a", cold, depot);
    transferAmong(depots, 2);
    for (TestClient reader : List.of(clients.get(2), clients.get(0))) {
      long readId = reader.read(depot);
      fixture.settle();
      assertThat(reader.readValues).containsEntry(readId, "a");
    }
    assertThat(clients.get(2).findMessages(ServerMessage.PoolHints.class))
        .containsExactly(new ServerMessage.PoolHints(List.of(new PoolHint(depot, false, 0))));
  }

  @Test
  void failFastTransactionWithAStaleTableIsRefusedForTheLostPool() {
    transferAmong(depots, 2);
    fixture.shards.get(0).isDown = true;
    fixture.advanceTime(Duration.ofSeconds(15));
    assertThat(fixture.shards.get(1).keyTable.findKey(depot, false)).isNull();
    client.failsFast = true;
    long sequence = client.append("a", depot, depots.get(1));
    fixture.advanceTime(SECOND);
    assertThat(client.results.get(sequence)).isEqualTo(new Result.ShardUnreachable(0));
    fixture.failOver(0);
  }

  @Test
  void pooledKeysOutliveTheirHomes() {
    transferAmong(depots, 2);
    List.of(2, 3, 4).forEach(shard -> fixture.shards.get(shard).isDown = true);
    transferAmong(depots, 15);
    assertThat(client.unanswered).isEmpty();
    List.of(2, 3, 4).forEach(fixture::failOver);
  }

  @Test
  void channelsThatArePutOnTogetherGetOneCoordinatorThatCanBeLost() {
    List<ObjectName> channels = depots;
    for (ObjectName channel : channels) {
      clients
          .get(channel.getShard(5))
          .call(
              new Operation.CreateChannel(
                  channel, new ChannelBuffer(ChannelBuffer.Kind.SLIDING, 1)));
    }
    IntConsumer putOnTwo =
        index -> {
          List<ObjectName> used = List.of(channels.get(index % 3), channels.get((index + 1) % 3));
          client.transact(
              List.of(),
              List.of(),
              used,
              run -> "" + run.put(used.get(0), "a") + run.put(used.get(1), "a"));
        };
    runLoad(2, putOnTwo);
    assertThat(channels.stream().map(channel -> findShard(channel, true))).containsOnly(0);
    assertThat(countMoves()).isZero();
    fixture.shards.get(0).isDown = true;
    runLoad(1, putOnTwo);
    assertThat(client.unanswered).isEmpty();
    fixture.failOver(0);
  }
}
