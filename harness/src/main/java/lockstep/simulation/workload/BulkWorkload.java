package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lockstep.checker.Effect;
import lockstep.checker.ViolationException;
import lockstep.client.core.ClientCore;
import lockstep.protocol.Call;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.simulation.environment.Scheduler;

/**
 * Bursts of operations with the largest values, which fill entries, grants, outboxes and queues.
 * They have names of their own and are not in the history, but all must complete.
 */
final class BulkWorkload {
  /** Values of the largest size, which exceed one frame together. */
  private static final int VALUE_COUNT = 20;

  /** The largest values of which one transaction may always read all. */
  private static final int READABLE_COUNT = 3;

  /** A client starts no burst while it has this many operations. */
  private static final int MAX_PENDING_COUNT = 256;

  private final Scheduler scheduler;
  private final String prefix;
  private final int shardCount;
  private final int valueBytes;
  private final TopicName topic;

  /** Keys with one home. */
  private final List<Key> largeKeys;

  /** Two keys that every write changes together, on two shards if there are two. */
  private final List<Key> pairedKeys;

  private long lastKeyId;

  BulkWorkload(Scheduler scheduler, int generation, int shardCount, int valueBytes) {
    this.scheduler = scheduler;
    this.shardCount = shardCount;
    this.valueBytes = valueBytes;
    prefix = "bulk" + generation;
    topic = TopicName.ofTopic(prefix, 1);
    int shard = scheduler.getRandom().nextInt(shardCount);
    largeKeys = Stream.generate(() -> createKey(shard)).limit(VALUE_COUNT).toList();
    pairedKeys = List.of(createKey(shard), createKey(shard + 1));
  }

  private Key createKey(int shard) {
    while (true) {
      ObjectName name = ObjectName.of(prefix + "/" + ++lastKeyId);
      if (name.getShard(shardCount) == shard % shardCount) {
        return new Key(lastKeyId, name, null);
      }
    }
  }

  /** Starts to create the topic and the large keys. */
  void createObjects(ClientContext client) {
    TopicRequest open =
        new TopicRequest.Open(1, TopicSettings.DEFAULT_RETENTION_MILLIS, 2L * valueBytes);
    submitOperation(client, new Operation.UseTopic(topic.toObjectName(), open), result -> {});
    largeKeys.forEach(key -> writeKeys(client, List.of(key), valueBytes));
  }

  void startBurst(ClientContext client) {
    if (client.isFinishing || client.pendingOperations.size() >= MAX_PENDING_COUNT) {
      return;
    }
    switch (scheduler.getRandom().nextInt(3)) {
      case 0 -> startWrites(client);
      case 1 -> startPuts(client);
      default -> startReads(client);
    }
  }

  /** Small requests with large effects. Every other write empties the keys, so none is a delta. */
  private void startWrites(ClientContext client) {
    for (long count = scheduler.drawLogUniform(32, 192); count > 0; count--) {
      writeKeys(client, pairedKeys, count % 2 == 0 ? valueBytes : 0);
    }
  }

  private void writeKeys(ClientContext client, List<Key> keys, int paddingBytes) {
    List<Program.Step> steps = new ArrayList<>();
    keys.forEach(key -> steps.add(new Program.Write(key, Program.ValidatorChange.KEEP)));
    submitOperation(
        client,
        createTransaction(steps, keys, List.of(), paddingBytes),
        result -> checkVersions(client, result));
  }

  private static void checkVersions(ClientContext client, Result result) {
    if (result instanceof Result.Returned returned && !client.history.allowsLostWrites) {
      Program.Output output = Program.Output.CODEC.decode(returned.value());
      if (output.accesses().stream().map(access -> access.version().number()).distinct().count()
          > 1) {
        throw new ViolationException("atomicity", "paired keys differ in " + output);
      }
    }
  }

  /** Puts that wait for a transaction with their key, and then all resume in one input. */
  private void startPuts(ClientContext client) {
    ObjectName target = TopicName.createKeyName(topic.toObjectName(), 1);
    for (int shard = 0; shard < shardCount; shard++) {
      Key counter = new Key(0, ObjectName.of(prefix + "/counter" + shard), null);
      List<Program.Step> steps =
          List.of(
              new Program.Write(counter, Program.ValidatorChange.KEEP),
              new Program.Put(target, new Effect.Put(0, 1, false, 0, 0)));
      submitOperation(
          client, createTransaction(steps, List.of(counter), List.of(target), 0), result -> {});
    }
    client.loop.schedule(
        scheduler.drawLogUniform(500 * MICROSECOND, 100 * MILLISECOND),
        () -> {
          for (int count = 0; count < VALUE_COUNT && !client.isFinishing; count++) {
            byte[] value = new byte[valueBytes];
            value[0] = 1;
            submitOperation(client, new Operation.Put(target, value), result -> {});
          }
        });
  }

  /** Lets a coordinator learn the sizes of the large keys, and then names all of them at once. */
  private void startReads(ClientContext client) {
    readKeys(client, createKey(scheduler.getRandom().nextInt(shardCount)), 0);
  }

  private void readKeys(ClientContext client, Key firstKey, int startIndex) {
    boolean isLast = startIndex >= VALUE_COUNT;
    List<Key> keys = new ArrayList<>(List.of(firstKey));
    keys.addAll(
        isLast
            ? largeKeys
            : largeKeys.subList(startIndex, Math.min(startIndex + READABLE_COUNT, VALUE_COUNT)));
    List<Program.Step> steps = new ArrayList<>();
    keys.forEach(key -> steps.add(new Program.Read(key)));
    submitOperation(
        client,
        createTransaction(steps, keys, List.of(), 0),
        result -> {
          if (!isLast && !client.isFinishing) {
            readKeys(client, firstKey, startIndex + READABLE_COUNT);
          }
        });
  }

  private static Operation createTransaction(
      List<Program.Step> steps, List<Key> keys, List<ObjectName> putNames, int paddingBytes) {
    Call call = new Call(null, Program.CODEC.encode(new Program(1, steps, paddingBytes)));
    return new Operation.Transact(call, keys.stream().map(Key::name).toList(), List.of(), putNames);
  }

  private static void submitOperation(
      ClientContext client, Operation operation, Consumer<Result> onResult) {
    if (client.isClosing) {
      return;
    }
    long id = client.history.takeId();
    client.pendingOperations.put(id, operation);
    Consumer<Result> checkedHandler =
        result -> {
          if (result instanceof Result.Failed failed && !isExpected(client, operation, failed)) {
            throw ClientContext.createUnexpectedResult(id, result);
          }
          onResult.accept(result);
        };
    client.core.submit(
        operation,
        null,
        ClientCore.NO_TIMEOUT,
        client.createHandler(id, ClientCore.NO_TIMEOUT, checkedHandler));
  }

  private static boolean isExpected(
      ClientContext client, Operation operation, Result.Failed failure) {
    return failure.kind() == FailureKind.LIMIT_EXCEEDED
        ? operation instanceof Operation.Transact transact && transact.keys().size() > VALUE_COUNT
        : failure.kind() == FailureKind.NOT_FOUND && client.history.allowsLostWrites;
  }
}
