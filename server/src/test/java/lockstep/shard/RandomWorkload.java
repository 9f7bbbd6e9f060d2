package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;

/** One seeded run of {@link RandomizedShardTest}. */
final class RandomWorkload {
  /** Something that a client waits for; {@code tryComplete} returns whether it has ended. */
  private record Pending(BooleanSupplier tryComplete) {}

  private record Task(TestClient worker, DeliveredValue delivery) {}

  final ShardFixture fixture;
  private final Random random;
  private final History history = new History();
  private final List<TestClient> clients = new ArrayList<>();
  private final List<TestClient> workers = new ArrayList<>();
  private final Set<TestClient> disconnectedClients = new LinkedHashSet<>();
  private final List<ObjectName> keys = new ArrayList<>();
  private final List<Pending> pendingOperations = new ArrayList<>();
  private final List<String> putTasks = new ArrayList<>();
  private final List<String> processedTasks = new ArrayList<>();
  private final ObjectName channel;
  private final TestClient watcher;
  private final int movePercent;

  RandomWorkload(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    fixture = new ShardFixture(2 + random.nextInt(3));
    fixture.reconnectsDetachedClients = true;
    movePercent = pick(List.of(2, 10, 30));
    for (int shard = 0; shard < fixture.shardCount; shard++) {
      clients.add(fixture.connect(shard));
      for (int count = 1 + random.nextInt(4); count > 0; count--) {
        keys.add(fixture.createName("key" + count, shard));
      }
    }
    channel = fixture.createName("tasks", 0);
    watcher = clients.get(0);
    int size = random.nextInt(4);
    watcher.call(
        new Operation.CreateChannel(
            channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, Math.max(size, 1))));
    watcher.append("", keys.get(0));
    watcher.call(new Operation.Watch(keys.get(0)));
    workers.addAll(List.of(fixture.connect(0), fixture.connect(0)));
    clients.addAll(workers);
  }

  private <T> T pick(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void runWithFaults(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      int choice = random.nextInt(100);
      if (random.nextInt(100) < movePercent) {
        fixture.requestMove(pick(keys), random.nextInt(fixture.shardCount));
      }
      if (choice < 14) {
        startOperation();
      } else if (choice < 40) {
        pick(fixture.shards).commit();
      } else if (choice < 86) {
        deliverMessages();
      } else if (choice < 94) {
        fixture.runTick();
      } else if (choice < 97) {
        pick(fixture.shards).checkReplicas();
      } else {
        injectFault();
      }
      pendingOperations.removeIf(pending -> pending.tryComplete().getAsBoolean());
    }
  }

  private void deliverMessages() {
    for (int count = random.nextInt(4); count > 0 && !fixture.messagesInFlight.isEmpty(); count--) {
      ShardFixture.Envelope envelope = fixture.messagesInFlight.removeFirst();
      int fate = random.nextInt(100);
      if (fate < 2) {
        fixture.messagesInFlight.addLast(envelope);
      } else if (fate < 99) {
        fixture.deliverMessage(envelope);
      }
      if (fate > 95) {
        fixture.deliverMessage(pick(fixture.sentMessages));
      }
    }
  }

  private void injectFault() {
    int shard = random.nextInt(fixture.shardCount);
    TestClient client = pick(clients);
    switch (random.nextInt(8)) {
      case 0 -> fixture.shards.get(shard).isDown = true;
      case 1, 2, 3, 4 -> failOver(shard);
      case 5 -> {
        TestClient worker = pick(workers);
        worker.connection.close();
        disconnectedClients.add(worker);
      }
      case 6 -> reconnect(client);
      default -> {
        if (!client.unanswered.isEmpty()) {
          client.abandon(pick(List.copyOf(client.unanswered.keySet())));
        }
      }
    }
  }

  private void failOver(int shard) {
    if (random.nextBoolean()) {
      fixture.shards.get(shard).replicate();
    }
    fixture.failOver(shard);
    clients.stream().filter(client -> client.shard == shard).forEach(this::reconnect);
  }

  private void reconnect(TestClient client) {
    disconnectedClients.remove(client);
    client.reconnect();
  }

  private void startOperation() {
    TestClient worker = pick(workers);
    switch (random.nextInt(10)) {
      case 0, 1 -> startRead(pick(keys));
      case 2 -> startPut();
      case 3 ->
          worker.send(new Operation.AddDemand(channel, worker.takerEpoch, 1 + random.nextInt(2)));
      case 4, 5 -> {
        if (!worker.deliveries.isEmpty()) {
          processTask(new Task(worker, worker.deliveries.remove(0)));
        }
      }
      default -> startTransaction(null);
    }
  }

  private void startRead(ObjectName key) {
    TestClient reader =
        new TestClient(fixture, key.getShard(fixture.shardCount), new SessionNonce(0, 0));
    int id = history.invokeOperation();
    long readId = reader.read(key);
    long term = fixture.shards.get(reader.shard).term;
    pendingOperations.add(
        new Pending(
            () -> {
              if (reader.readValues.containsKey(readId)) {
                history.completeOperation(id, Map.of(key, reader.readValues.get(readId)), Set.of());
                return true;
              }
              return fixture.shards.get(reader.shard).term != term;
            }));
  }

  private void awaitResult(TestClient client, long sequence, Consumer<Result> handler) {
    pendingOperations.add(
        new Pending(
            () -> {
              Result result = client.results.get(sequence);
              if (result != null) {
                handler.accept(result);
                client.release(sequence, sequence + 1);
              }
              return result != null;
            }));
  }

  private void startPut() {
    String value = "task" + history.invokeOperation();
    awaitResult(
        watcher, watcher.put(channel, value), result -> recordIfDone(result, putTasks, value));
  }

  private static void recordIfDone(Result result, List<String> tasks, String value) {
    if (result instanceof Result.Done) {
      tasks.add(value);
    }
  }

  /** Sometimes races a transaction, an acknowledgement and a return for the same delivery. */
  private void processTask(Task task) {
    DeliveryId id = task.delivery().id();
    String value = new String(task.delivery().value(), UTF_8);
    do {
      switch (random.nextInt(6)) {
        case 0 ->
            awaitResult(
                task.worker(),
                task.worker().send(new Operation.Ack(id)),
                result -> recordIfDone(result, processedTasks, value));
        case 1 ->
            task.worker()
                .send(
                    id.valueId() % 2 == 0
                        ? new Operation.Nack(id, true)
                        : new Operation.Postpone(id, 0));
        default -> startTransaction(task);
      }
    } while (random.nextInt(3) == 0);
  }

  private void startTransaction(Task task) {
    int id = history.invokeOperation();
    List<ObjectName> predictedKeys =
        random.ints(1 + random.nextInt(3), 0, keys.size()).distinct().mapToObj(keys::get).toList();
    List<ObjectName> targets =
        random.nextInt(4) == 0 ? List.of(pick(keys), pick(keys), pick(keys)) : List.of();
    int writeMask = random.nextBoolean() ? 15 : random.nextInt(16);
    boolean isFailing = random.nextInt(20) == 0;
    boolean isPutting = random.nextInt(6) == 0;
    TestClient client =
        clients.get(
            random.nextInt(5) == 0
                ? random.nextInt(fixture.shardCount)
                : pick(predictedKeys).getShard(fixture.shardCount));
    ScriptedEvaluator.Body body =
        run -> {
          Set<ObjectName> usedKeys = new LinkedHashSet<>(predictedKeys);
          if (!targets.isEmpty()) {
            usedKeys.add(
                targets.get(
                    History.parseIds(run.read(predictedKeys.get(0))).size() % targets.size()));
          }
          List<String> accesses = new ArrayList<>();
          for (ObjectName key : usedKeys) {
            boolean isWrite = (writeMask >> accesses.size() & 1) == 1;
            accesses.add(key + " " + isWrite + " " + run.read(key));
            if (isWrite) {
              run.append(key, id + ",");
            }
          }
          if (task != null) {
            run.acknowledge(0);
          }
          assertThat(!isPutting || run.put(channel, "task" + id)).isTrue();
          return isFailing ? run.fail(FailureKind.THROWN) : String.join(";", accesses);
        };
    List<DeliveryId> deliveries = task == null ? List.of() : List.of(task.delivery().id());
    long sequence =
        client.transact(
            predictedKeys, deliveries, random.nextInt(4) == 0 ? List.of(channel) : List.of(), body);
    awaitResult(
        client,
        sequence,
        result -> {
          if (result instanceof Result.Returned) {
            recordAccesses(id, client.getReturned(sequence));
            if (isPutting) {
              putTasks.add("task" + id);
            }
            if (task != null) {
              processedTasks.add(new String(task.delivery().value(), UTF_8));
            }
          }
        });
  }

  private void recordAccesses(int id, String accesses) {
    Map<ObjectName, String> reads = new HashMap<>();
    Set<ObjectName> writes = new HashSet<>();
    for (String access : accesses.split(";", -1)) {
      String[] fields = access.split(" ", -1);
      reads.put(ObjectName.of(fields[0]), fields[2]);
      if (Boolean.parseBoolean(fields[1])) {
        writes.add(ObjectName.of(fields[0]));
      }
    }
    history.completeOperation(id, reads, writes);
  }

  /** Ends the faults, lets every request finish, and has a new worker take what is left. */
  void healAndDrain() {
    for (int shard = 0; shard < fixture.shardCount; shard++) {
      if (fixture.shards.get(shard).isDown) {
        failOver(shard);
      }
    }
    List.copyOf(disconnectedClients).forEach(this::reconnect);
    TestClient lastWorker = fixture.connect(0);
    lastWorker.demand(channel, 100_000);
    fixture.advanceTime(Duration.ofSeconds(3));
    pendingOperations.removeIf(pending -> pending.tryComplete().getAsBoolean());
    assertThat(pendingOperations).isEmpty();
    clients.forEach(client -> assertThat(client.unanswered).isEmpty());
    workers.forEach(worker -> worker.sendMessage(new ClientMessage.CloseSession(0)));
    fixture.checkQuiescence();
    processedTasks.addAll(lastWorker.getDeliveredValues());
  }

  void checkHistory() {
    Map<ObjectName, String> finalValues =
        keys.stream().collect(Collectors.toMap(key -> key, fixture::readValue));
    history.check(finalValues);
    assertThat(processedTasks).containsExactlyInAnyOrderElementsOf(putTasks);
    List<Integer> watchedSizes =
        watcher.findMessages(ServerMessage.WatchEvent.class).stream()
            .map(event -> History.parseIds(new String(event.value(), UTF_8)).size())
            .toList();
    assertThat(watchedSizes)
        .isEqualTo(
            IntStream.rangeClosed(1, History.parseIds(finalValues.get(keys.get(0))).size())
                .boxed()
                .toList());
  }
}
