package lockstep.simulation.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import lockstep.checker.Effect;
import lockstep.checker.HistoryEvent;
import lockstep.checker.ViolationException;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulationFailure;
import lockstep.transport.Address;

/**
 * Runs transactions on a restored cluster from its first moment, and checks that their writes
 * continue each key from its version in the backup. It also empties the channels, and checks their
 * values.
 */
public final class RestoreCheck {
  private static final int TRANSACTION_COUNT = 40;

  private final CapturedBackup backup;
  private final SimulatedClient client;
  private final ClientContext context;
  private final ObjectActions objects;

  /** Submits the transactions, which wait until the cluster at {@code addresses} exists. */
  public RestoreCheck(
      Scheduler scheduler,
      SimulatedNetwork network,
      List<Address> addresses,
      CapturedBackup backup,
      int generation) {
    this.backup = backup;
    client =
        new SimulatedClient(
            0,
            scheduler,
            network,
            addresses,
            new WorkloadProfile(scheduler, generation),
            new HistoryRecorder(scheduler, generation));
    context = client.context;
    objects = client.objects;
    context.isFinishing = true;
    AccessWorkload.deleteChannel(client, generation - 1);
    for (int count = 0; count < TRANSACTION_COUNT; count++) {
      TransactionBuilder transaction = new TransactionBuilder(context);
      transaction.addPredictedWrites(
          IntStream.range(0, 3)
              .mapToObj(unused -> scheduler.drawElement(backup.profile.keys))
              .distinct()
              .toList());
      transaction.submitTransaction(result -> {});
    }
  }

  /** Runs the simulation until the transactions have ended, and checks every key. */
  public void checkKeys(long timeout) {
    waitForOperations(timeout);
    backup.profile.keys.forEach(key -> objects.readObject(key, key.name()));
    waitForOperations(timeout);
    backup.versions.forEach(this::checkVersions);
    backup.checkTopics(client, timeout);
  }

  /** Starts to take and acknowledge every value of the backup's channels. */
  public void drainChannels() {
    for (WorkloadProfile.Channel channel : backup.profile.channels) {
      for (int count = 0; count < SimulatedWorkload.DRAIN_TAKES_PER_CHANNEL; count++) {
        client.channels.drainChannel(channel);
      }
    }
  }

  /** Checks the values of the channels, which must be empty by now, and closes the client. */
  public void checkChannels(long timeout) {
    client.channels.stopDraining();
    waitForOperations(timeout);
    client.closeClient();
    Map<Long, Long> positionsByValue = new HashMap<>();
    for (HistoryEvent event : context.history.events) {
      if (event instanceof HistoryEvent.Delivered delivered) {
        Long position = positionsByValue.put(delivered.value(), delivered.position());
        if (position != null && position != delivered.position()) {
          throw new ViolationException("restore", "a channel has the value twice: " + delivered);
        }
      }
    }
    backup.checkChannelValues(positionsByValue.keySet());
  }

  private void waitForOperations(long timeout) {
    if (!context.scheduler.runUntil(context.pendingOperations::isEmpty, timeout)) {
      throw new SimulationFailure(
          "progress: operations are still pending on the restored cluster: "
              + context.pendingOperations);
    }
  }

  /**
   * Each write saw the version before its own, and the final read saw the last. Only a write whose
   * session expired during the restore may leave a gap.
   */
  private void checkVersions(HistoryEvent.Version first) {
    List<Long> numbers = new ArrayList<>();
    Set<Long> unknownIds = new HashSet<>();
    for (HistoryEvent event : context.history.events) {
      if (event instanceof HistoryEvent.Invoked invoked
          && invoked.effects().stream()
              .anyMatch(
                  effect -> effect instanceof Effect.Write write && write.key() == first.key())) {
        unknownIds.add(invoked.operationId());
      } else if (event instanceof HistoryEvent.NotApplied notApplied) {
        unknownIds.remove(notApplied.operationId());
      } else if (event instanceof HistoryEvent.Committed committed) {
        unknownIds.remove(committed.operationId());
        committed.accesses().stream()
            .filter(access -> access.version().key() == first.key())
            .forEach(access -> numbers.add(access.version().number()));
      }
    }
    numbers.sort(null);
    long endNumber = first.number() + numbers.size() + unknownIds.size();
    if (Set.copyOf(numbers).size() < numbers.size()
        || numbers.stream().anyMatch(number -> number < first.number() || number >= endNumber)) {
      throw new ViolationException(
          "restore", "the backup has " + first + ", and the key then had " + numbers);
    }
  }
}
