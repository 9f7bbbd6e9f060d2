package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import lockstep.checker.ViolationException;
import lockstep.protocol.ObjectName;
import lockstep.simulation.environment.Scheduler;

/**
 * Checks, with a new client and new keys, that shards without a majority answer nothing and that
 * the others keep working, also on busy keys, and on keys that a pending transaction shares with a
 * dead shard, unless that shard coordinates the transaction.
 */
final class AvailabilityProbe {

  /** Above the ids of the workload's keys. */
  private static final long FIRST_KEY_ID = 1_000_000;

  private static final int BUSY_WRITE_COUNT = 60;

  private final SimulatedClient client;
  private final Scheduler scheduler;
  private final int shardCount;
  private final Set<Long> liveOperationIds = new TreeSet<>();
  private final Set<Long> deadOperationIds = new TreeSet<>();
  private final Map<Long, List<Key>> keysByOperationId = new HashMap<>();

  AvailabilityProbe(SimulatedClient client, int shardCount) {
    this.client = client;
    this.scheduler = client.context.scheduler;
    this.shardCount = shardCount;
    client.context.isFinishing = true;
  }

  /** Runs the simulation until the operations on {@code liveShards} have completed. */
  void checkShards(Set<Integer> liveShards, long timeout, Supplier<Set<ObjectName>> stuckKeys) {
    List<Key> liveKeys = new ArrayList<>();
    List<Key> deadKeys = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      (liveShards.contains(shard) ? liveKeys : deadKeys).add(createKey(shard));
    }
    for (Key deadKey : deadKeys) {
      deadOperationIds.add(client.objects.readObject(deadKey, deadKey.name()));
      for (Key liveKey : liveKeys) {
        deadOperationIds.add(writeKeys(liveKey, deadKey, scheduler.drawElement(liveKeys)));
      }
    }
    scheduler.runFor(scheduler.drawLogUniform(MILLISECOND, 2 * SECOND));
    for (Key key : liveKeys) {
      liveOperationIds.add(writeKeys(key));
      liveKeys.forEach(other -> liveOperationIds.add(writeKeys(key, other)));
      long readId = client.objects.readObject(key, key.name());
      liveOperationIds.add(readId);
      keysByOperationId.put(readId, List.of(key));
    }

    if (liveKeys.size() > 1) {
      writeBusyPair(liveKeys.get(0), liveKeys.get(liveKeys.size() - 1));
    }
    Set<Long> pendingIds = client.context.pendingOperations.keySet();
    scheduler.runUntil(() -> liveOperationIds.stream().noneMatch(pendingIds::contains), timeout);
    liveOperationIds.retainAll(pendingIds);
    deadOperationIds.removeAll(pendingIds);
    if (!deadOperationIds.isEmpty()) {
      throw new ViolationException(
          "availability", "operations " + deadOperationIds + " ended without a majority");
    }
    if (!liveOperationIds.isEmpty()) {
      Set<ObjectName> stuckNames = stuckKeys.get();
      liveOperationIds.removeIf(
          id ->
              keysByOperationId.getOrDefault(id, List.of()).stream()
                  .anyMatch(key -> stuckNames.contains(key.name())));
    }
    if (!liveOperationIds.isEmpty()) {
      throw new ViolationException(
          "availability", "operations " + liveOperationIds + " wait on live shards " + liveShards);
    }
  }

  /** Uses both keys often enough for their shards to choose one coordinator for them. */
  private void writeBusyPair(Key first, Key second) {
    for (int count = 0; count < BUSY_WRITE_COUNT; count++) {
      liveOperationIds.add(count % 2 == 0 ? writeKeys(first, second) : writeKeys(second, first));
      scheduler.runFor(10 * MILLISECOND);
    }
  }

  private Key createKey(int shard) {
    while (true) {
      long id = FIRST_KEY_ID + client.context.history.takeId();
      ObjectName name = ObjectName.of("probe" + id);
      if (name.getShard(shardCount) == shard) {
        return new Key(id, name, null);
      }
    }
  }

  private long writeKeys(Key... keys) {
    TransactionBuilder transaction = new TransactionBuilder(client.context);
    transaction.addPredictedWrites(List.of(keys));
    transaction.submitTransaction(result -> {});
    keysByOperationId.put(transaction.id, List.of(keys));
    return transaction.id;
  }
}
