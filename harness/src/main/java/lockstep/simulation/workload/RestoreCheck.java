package lockstep.simulation.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import lockstep.checker.HistoryEvent;
import lockstep.checker.ViolationException;
import lockstep.shard.state.ShardState;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulationFailure;
import lockstep.transport.Address;

/**
 * Runs transactions on a restored cluster from its first moment, and checks that their writes
 * continue each key from its version in the backup.
 */
public final class RestoreCheck {
  private static final int TRANSACTION_COUNT = 40;

  /** The {@code states} of a backup, ready for a restore, and the {@code keys} of its workload. */
  public static final class Backup {
    public final List<ShardState> states;
    private final List<Key> keys;

    Backup(List<ShardState> states, List<Key> keys) {
      this.states = states;
      this.keys = keys;
    }
  }

  private final Backup backup;
  private final ClientContext context;
  private final ObjectActions objects;

  /** Submits the transactions, which wait until the cluster at {@code addresses} exists. */
  public RestoreCheck(
      Scheduler scheduler, SimulatedNetwork network, List<Address> addresses, Backup backup) {
    this.backup = backup;
    SimulatedClient client =
        new SimulatedClient(
            0,
            scheduler,
            network,
            addresses,
            new WorkloadProfile(scheduler),
            new HistoryRecorder(scheduler));
    context = client.context;
    objects = client.objects;
    context.isFinishing = true;
    for (int count = 0; count < TRANSACTION_COUNT; count++) {
      TransactionBuilder transaction = new TransactionBuilder(context);
      transaction.addPredictedWrites(
          IntStream.range(0, 3)
              .mapToObj(unused -> scheduler.drawElement(backup.keys))
              .distinct()
              .toList());
      transaction.submitTransaction(result -> {});
    }
  }

  /** Runs the simulation until the transactions have ended, and checks every key. */
  public void checkKeys(long timeout) {
    waitForOperations(timeout);
    backup.keys.forEach(key -> objects.readObject(key, key.name()));
    waitForOperations(timeout);
    backup.keys.forEach(this::checkVersions);
  }

  private void waitForOperations(long timeout) {
    if (!context.scheduler.runUntil(context.pendingOperations::isEmpty, timeout)) {
      throw new SimulationFailure(
          "progress: operations are still pending on the restored cluster: "
              + context.pendingOperations);
    }
  }

  /** Each write saw the version before its own, and the final read saw the last. */
  private void checkVersions(Key key) {
    List<Long> numbers = new ArrayList<>();
    for (HistoryEvent event : context.history.events) {
      if (event instanceof HistoryEvent.Committed committed) {
        committed.accesses().stream()
            .filter(access -> access.version().key() == key.id())
            .forEach(access -> numbers.add(access.version().number()));
      }
    }
    numbers.sort(null);
    ShardState state = backup.states.get(key.name().getShard(backup.states.size()));
    long first = ProgramRun.decodeVersion(key, state.objects.findObject(key.name())).number();
    if (!numbers.equals(LongStream.range(first, first + numbers.size()).boxed().toList())) {
      throw new ViolationException(
          "restore", key + " has version " + first + " in the backup, and then had " + numbers);
    }
  }
}
