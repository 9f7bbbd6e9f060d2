package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import lockstep.checker.AccessChecker;
import lockstep.protocol.ObjectName;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.access.Permission;
import lockstep.shard.leader.access.QuotaGuard;
import lockstep.simulation.environment.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A few keys and a channel under one prefix. The clients with the certificate {@link #OWNER} always
 * have every permission on it, and an administrator keeps changing those of {@link #GUEST}, and the
 * quota of the prefix.
 */
public final class AccessWorkload {
  static final String OWNER = "owner";
  static final String GUEST = "guest";

  private static final double PROBABILITY = 0.25;

  /** Above the ids of the other workloads' keys. */
  private static final long FIRST_KEY_ID = 2_000_000_000_000L;

  private static final int KEY_COUNT = 3;

  /** No workload reaches it. */
  private static final long AMPLE_QUOTA_BYTES = 1L << 40;

  /** The empty channel fills it. */
  private static final long FULL_QUOTA_BYTES = QuotaGuard.CHANNEL_BYTES;

  /** The permission to grow, which {@link #quotaChecker} follows. */
  static final int GROWTH_MASK = 1;

  final String prefix;
  final List<Key> protectedKeys;
  final List<Key> openKeys;
  final ObjectName channel;
  final AccessChecker checker = new AccessChecker("permissions", Permission.ALL);
  final AccessChecker quotaChecker = new AccessChecker("quotas", GROWTH_MASK);

  /** By id, when each write and put started. */
  final Map<Long, Long> startTimes = new HashMap<>();

  private final Scheduler scheduler;

  private AccessWorkload(Scheduler scheduler, int generation) {
    this.scheduler = scheduler;
    prefix = "team" + generation + "/";
    long firstId = FIRST_KEY_ID + 2L * KEY_COUNT * generation;
    protectedKeys = createKeys(prefix, firstId);
    openKeys = createKeys("open" + generation + "/", firstId + KEY_COUNT);
    channel = ObjectName.of(prefix + "channel");
  }

  /** Deletes the channel that the workload of {@code generation} may have left in a backup. */
  static void deleteChannel(SimulatedClient newClient, int generation) {
    new AccessWorkload(newClient.context.scheduler, generation).deleteChannel(newClient);
  }

  /** {@code newClient} has not connected yet, and gets the owner's certificate. */
  void deleteChannel(SimulatedClient newClient) {
    newClient.getHost().setClientName(OWNER);
    new AccessActions(newClient, this).changeChannel(/* isCreation= */ false);
  }

  /** Returns null for the seeds whose clients have no certificates. */
  static @Nullable AccessWorkload drawWorkload(Scheduler scheduler, int generation) {
    return scheduler.drawBoolean(PROBABILITY) ? new AccessWorkload(scheduler, generation) : null;
  }

  private static List<Key> createKeys(String prefix, long firstId) {
    return LongStream.range(firstId, firstId + KEY_COUNT)
        .mapToObj(id -> new Key(id, ObjectName.of(prefix + id % 100), null))
        .toList();
  }

  /** Starts the actions of {@code client}, which continue until it is finishing. */
  void scheduleActions(SimulatedClient client) {
    scheduleAction(client.context, new AccessActions(client, this));
  }

  private void scheduleAction(ClientContext context, AccessActions actions) {
    context.loop.schedule(
        scheduler.drawLogUniform(MILLISECOND, 400 * MILLISECOND),
        () -> {
          if (context.isFinishing || context.isClosing) {
            actions.stop();
          } else {
            actions.startAction();
            scheduleAction(context, actions);
          }
        });
  }

  /**
   * Returns a random change of the guest's permissions and the quota. {@link #finishChange} must
   * follow.
   */
  public UnaryOperator<AccessPolicy> startChange() {
    int mask =
        scheduler.drawElement(
            List.of(0, Permission.ALL, scheduler.getRandom().nextInt(Permission.ALL)));
    long quotaBytes = scheduler.drawElement(List.of(AMPLE_QUOTA_BYTES, FULL_QUOTA_BYTES));
    scheduler.trace("the prefix gets the quota", quotaBytes);
    quotaChecker.startChange(
        quotaBytes == AMPLE_QUOTA_BYTES ? GROWTH_MASK : 0, scheduler.takeTimestamp());
    scheduler.trace("the guest gets the permissions", Permission.formatMask(mask, ","));
    checker.startChange(mask, scheduler.takeTimestamp());
    return policy ->
        policy
            .withGrant(prefix, OWNER, Permission.ALL)
            .withGrant(prefix, GUEST, mask)
            .withQuota("", AMPLE_QUOTA_BYTES)
            .withQuota(prefix, quotaBytes);
  }

  public void finishChange() {
    checker.finishChange(scheduler.takeTimestamp());
    quotaChecker.finishChange(scheduler.takeTimestamp());
  }
}
