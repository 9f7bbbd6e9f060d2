package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.RequestId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Forces shards at random points of a run of cross-shard transactions, while messages of earlier
 * epochs keep arriving. A transaction appends its id to each of its keys, some of which it
 * discovers, and may put it on a channel.
 */
class ForcedEpochTest {
  private static final int SEED_COUNT = Integer.getInteger("lockstep.shard.seeds", 300);

  private record Transaction(
      int id, List<ObjectName> keys, TestClient client, long sequence, int epoch) {}

  private static final class Run {
    final Random random;
    final ShardFixture fixture;
    final boolean losesEntries;
    final ObjectName channel;
    final List<ObjectName> keys = new ArrayList<>();
    final List<TestClient> clients = new ArrayList<>();
    final List<StateMachine> survivors = new ArrayList<>();
    final List<Transaction> transactions = new ArrayList<>();
    final Set<Integer> forcedShards = new TreeSet<>();
    final boolean movesKeys;
    final int stepsPerMove;

    /** One for each shard, whose first key it watches, if keys move. */
    final List<TestClient> watchers = new ArrayList<>();

    int epoch;

    Run(int seed, boolean losesEntries, boolean movesKeys) {
      this.movesKeys = movesKeys;
      stepsPerMove = 5 << (seed % 4);
      this.losesEntries = losesEntries;
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      fixture = new ShardFixture(2 + random.nextInt(3));
      fixture.reconnectsDetachedClients = true;
      channel = fixture.createName("tasks", 0);
      TestClient creator = fixture.connect(0);
      creator.call(
          new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1000)));
      creator.sendMessage(new ClientMessage.CloseSession(0));
      fixture.settle();
      for (int shard = 0; shard < fixture.shardCount; shard++) {
        survivors.add(fixture.shards.get(shard).copyCommittedState());
        clients.add(fixture.connect(shard));
        keys.add(fixture.createName("first", shard));
        keys.add(fixture.createName("second", shard));
      }
      for (int shard = 0; movesKeys && shard < fixture.shardCount; shard++) {
        clients.get(shard).append("", keys.get(2 * shard));
        watchers.add(startWatcher(shard));
        fixture.settle();
        survivors.set(shard, fixture.shards.get(shard).copyCommittedState());
      }
    }

    TestClient startWatcher(int shard) {
      TestClient watcher = fixture.connect(shard);
      watcher.send(new Operation.Watch(keys.get(2 * shard)));
      return watcher;
    }

    void reconnectClients(int shard) {
      clients.get(shard).reconnect();
      if (movesKeys) {
        watchers.get(shard).reconnect();
      }
    }

    void runSteps(int stepCount, boolean canForce) {
      for (int step = 0; step < stepCount; step++) {
        int shard = random.nextInt(fixture.shardCount);
        int choice = random.nextInt(200);
        if (movesKeys && random.nextInt(stepsPerMove) == 0) {
          fixture.requestMove(keys.get(random.nextInt(keys.size())), shard);
        }
        if (choice < 20) {
          startTransaction(shard);
        } else if (choice < 80) {
          fixture.shards.get(shard).commit();
        } else if (choice < 180) {
          deliverMessage();
        } else if (choice < 194) {
          fixture.runTick();
        } else if (choice < 196) {
          survivors.set(shard, fixture.shards.get(shard).copyCommittedState());
        } else if (choice < 198) {
          fixture.failOver(shard);
          reconnectClients(shard);
        } else if (canForce) {
          forceShard(shard);
        }
      }
    }

    void startTransaction(int shard) {
      List<ObjectName> chosen =
          random
              .ints(1 + random.nextInt(3), 0, keys.size())
              .distinct()
              .mapToObj(keys::get)
              .toList();
      int id = transactions.size();
      if (!clients.get(shard).findMessages(ServerMessage.SessionExpired.class).isEmpty()) {
        clients.set(shard, fixture.connect(shard));
      }
      TestClient client = clients.get(shard);
      boolean isPutting = random.nextInt(4) == 0;
      long sequence =
          client.transact(
              chosen.subList(0, 1 + random.nextInt(chosen.size())),
              run -> {
                chosen.forEach(key -> run.append(key, id + ","));
                assertThat(!isPutting || run.put(channel, id + ",")).isTrue();
                return "";
              });
      List<ObjectName> targets =
          isPutting ? Stream.concat(chosen.stream(), Stream.of(channel)).toList() : chosen;
      transactions.add(new Transaction(id, targets, client, sequence, epoch));
    }

    void deliverMessage() {
      if (!fixture.sentMessages.isEmpty() && random.nextInt(20) == 0) {
        fixture.deliverMessage(
            fixture.sentMessages.get(random.nextInt(fixture.sentMessages.size())));
      } else if (!fixture.messagesInFlight.isEmpty()) {
        fixture.deliverMessage(fixture.messagesInFlight.removeFirst());
      }
    }

    void forceShard(int shard) {
      TestShard target = fixture.shards.get(shard);
      long previousSessionId = clients.get(shard).sessionId;
      target.forceState(losesEntries ? survivors.get(shard) : target.copyCommittedState(), ++epoch);
      fixture.failOver(shard);
      survivors.set(shard, target.copyCommittedState());
      clients.set(shard, fixture.connect(shard));
      assertThat(clients.get(shard).sessionId).isGreaterThan(previousSessionId);
      forcedShards.add(shard);
      if (movesKeys) {
        watchers.set(shard, startWatcher(shard));
      }
    }

    /** Returns whether a forced shard is the home of {@code key}, or has been its pool. */
    boolean hasForcedOwner(ObjectName key) {
      return forcedShards.contains(key.getShard(fixture.shardCount))
          || fixture.sentMessages.stream()
              .anyMatch(
                  envelope ->
                      forcedShards.contains(envelope.target())
                          && envelope.message() instanceof LinkMessage.Deliver deliver
                          && deliver.command() instanceof LinkCommand.Adopt adopt
                          && adopt.key().equals(key));
    }

    /** Checks that each watch ends at the final value, and skips only what it reports. */
    void checkWatches() {
      for (TestClient watcher : watchers) {
        String value = new String(((Result.Watching) watcher.results.get(1L)).value(), UTF_8);
        for (ServerMessage.WatchEvent event :
            watcher.findMessages(ServerMessage.WatchEvent.class)) {
          String next = new String(event.value(), UTF_8);
          assertThat(event.isCatchUp() && !losesEntries).as("a skip to %s", next).isFalse();
          assertThat(event.isCatchUp() || next.matches(value + "\\d+,"))
              .as("%s follows %s", next, value)
              .isTrue();
          value = next;
        }
        assertThat(value).isEqualTo(fixture.readValue(keys.get(2 * watcher.shard)));
      }
    }

    /** With two owners of a key, the writes through different shards would not all meet. */
    void checkOwners() {
      List<TestClient> writers =
          IntStream.range(0, fixture.shardCount).mapToObj(fixture::connect).toList();
      for (ObjectName key : keys) {
        String expected = fixture.readValue(key) + "0,".repeat(writers.size());
        writers.forEach(writer -> writer.append("0,", key));
        fixture.settle();
        assertThat(fixture.readValue(key)).isEqualTo(expected);
      }
    }

    /** Returns the messages that forwarded {@code transaction} or declined it, in order. */
    List<ShardFixture.Envelope> findForwarding(Transaction transaction) {
      TestClient client = transaction.client();
      RequestId request = new RequestId(client.shard, client.sessionId, transaction.sequence());
      return fixture.sentMessages.stream()
          .filter(
              envelope ->
                  (envelope.message() instanceof LinkMessage.Forward forward
                          && forward.request().equals(request))
                      || (envelope.message() instanceof LinkMessage.Declined declined
                          && declined.request().equals(request)))
          .toList();
    }

    /** Returns the target of the last forward, or the client's shard if that was declined. */
    int findCoordinator(Transaction transaction) {
      int coordinator = transaction.client().shard;
      for (ShardFixture.Envelope envelope : findForwarding(transaction)) {
        if (envelope.message() instanceof LinkMessage.Forward || envelope.source() == coordinator) {
          coordinator = envelope.target();
        }
      }
      return coordinator;
    }

    /** Returns the number of transactions that were applied to only some of their keys. */
    int checkTransactions() {
      fixture.advanceTime(Duration.ofSeconds(3));
      for (TestClient client : clients) {
        assertThat(client.unanswered).isEmpty();
      }
      fixture.checkQuiescence();
      Map<ObjectName, List<Integer>> idsByKey = new HashMap<>();
      keys.forEach(key -> idsByKey.put(key, History.parseIds(fixture.readValue(key))));
      TestClient worker = fixture.connect(0);
      worker.demand(channel, 1000);
      idsByKey.put(channel, History.parseIds(String.join("", worker.getDeliveredValues())));
      idsByKey.values().forEach(ids -> assertThat(ids).doesNotHaveDuplicates());
      int partialCount = 0;
      for (Transaction transaction : transactions) {
        List<ObjectName> missingKeys =
            transaction.keys().stream()
                .filter(key -> !idsByKey.get(key).contains(transaction.id()))
                .toList();
        boolean isAcknowledged =
            transaction.client().results.containsKey(transaction.sequence())
                && !(transaction.client().results.get(transaction.sequence())
                    instanceof Result.OutcomeLost);
        boolean isPartial =
            !missingKeys.isEmpty() && missingKeys.size() < transaction.keys().size();
        partialCount += isPartial ? 1 : 0;
        if ((isAcknowledged || isPartial) && !missingKeys.isEmpty()) {
          assertThat(losesEntries && transaction.epoch() < epoch)
              .as("%s may lack %s", transaction, missingKeys)
              .isTrue();
          assertThat(
                  forcedShards.contains(findCoordinator(transaction))
                      || missingKeys.stream().allMatch(this::hasForcedOwner))
              .as("%s lacks %s only because of a forced shard", transaction, missingKeys)
              .isTrue();
        }
      }
      return partialCount;
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void shardsStayLiveAndLoseOnlyWhatTheSurvivorLacks(boolean losesEntries, boolean movesKeys) {
    int partialCount = 0;
    long replayCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Run run = new Run(seed, losesEntries, movesKeys);
      try {
        run.runSteps(500, true);
        run.runSteps(200, false);
        partialCount += run.checkTransactions();
        run.checkOwners();
        run.checkWatches();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
      replayCount += run.fixture.countCommands(LinkCommand.Replay.class);
    }
    assertThat(replayCount).isGreaterThan(SEED_COUNT / 4);
    assertThat(partialCount > 0).isEqualTo(losesEntries);
  }
}
