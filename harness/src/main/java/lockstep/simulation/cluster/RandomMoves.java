package lockstep.simulation.cluster;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.simulation.environment.Scheduler;

/** Moves the keys that clients use to random shards, while their operations are in flight. */
public final class RandomMoves {
  private static final double MAX_PROBABILITY = 0.6;

  private final Scheduler scheduler;
  private final int shardCount;

  /** By host and shard. It includes deposed leaders that have not learned of that. */
  private final Map<String, ObjIntConsumer<ObjectName>> leaders = new TreeMap<>();

  private double probability;

  RandomMoves(Scheduler scheduler, int shardCount) {
    this.scheduler = scheduler;
    this.shardCount = shardCount;
  }

  /** Draws the share of operations that move one of their keys. It is 0 before this call. */
  public void start() {
    probability = scheduler.drawElement(List.of(0.01, 0.05, 0.2, MAX_PROBABILITY));
    scheduler.trace("moves with probability", probability);
  }

  /** Raises that share to the highest that {@link #start} draws. */
  public void moveOften() {
    probability = MAX_PROBABILITY;
  }

  void addLeader(String name, ObjIntConsumer<ObjectName> requestMove) {
    leaders.put(name, requestMove);
  }

  void removeLeader(String name) {
    leaders.remove(name);
  }

  void observeMessage(ClientMessage message) {
    List<ObjectName> keys = probability == 0 ? List.of() : listKeys(message);
    if (keys.isEmpty() || !scheduler.drawBoolean(probability)) {
      return;
    }
    ObjectName key = scheduler.drawElement(keys);
    int destination = scheduler.getRandom().nextInt(shardCount);
    scheduler.schedule(
        scheduler.drawLogUniform(MICROSECOND, 20 * MILLISECOND),
        () -> leaders.values().forEach(leader -> leader.accept(key, destination)));
  }

  private static List<ObjectName> listKeys(ClientMessage message) {
    if (message instanceof ClientMessage.Read read) {
      return List.of(read.name());
    } else if (!(message instanceof ClientMessage.Request request)) {
      return List.of();
    } else if (request.operation() instanceof Operation.Transact transact) {
      return transact.keys();
    } else {
      return request.operation() instanceof Operation.Watch watch
          ? List.of(watch.name())
          : List.of();
    }
  }
}
