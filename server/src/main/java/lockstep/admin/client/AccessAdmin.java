package lockstep.admin.client;

import static lockstep.shard.access.AccessPolicy.PRIMARY_SHARD;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import lockstep.admin.AdminRequest;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import org.jspecify.annotations.Nullable;

/** Reads and changes the grants and quotas of a cluster. */
public final class AccessAdmin {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final ShardQuery QUERY = new ShardQuery.DescribeAccess();

  /**
   * The newest policy that any shard has.
   *
   * @param usedBytes for each of its quotas, what the shards store under it
   * @param missingShards those that have no leader or an older policy, which the usage omits
   */
  public record Overview(AccessPolicy policy, List<Long> usedBytes, List<Integer> missingShards) {}

  private final ClusterAdmin admin;
  private final ShardAdmin shards;

  /** The latest policy that {@link #changePolicy} has read. */
  private AccessPolicy policy = AccessPolicy.EMPTY;

  public AccessAdmin(ClusterAdmin admin) throws IOException {
    this.admin = admin;
    shards = new ShardAdmin(admin);
  }

  public Overview getOverview() throws IOException {
    ShardAdmin.Reports answers = shards.inspectAllShards(QUERY);
    List<ShardReport.Access> reports =
        answers.reports().stream().map(ShardReport.Access.class::cast).toList();
    AccessPolicy newest =
        reports.stream()
            .map(ShardReport.Access::policy)
            .max(Comparator.comparingLong(AccessPolicy::revision))
            .orElseThrow(() -> new IOException("no shard has a leader"));
    Set<Integer> missingShards = new TreeSet<>(answers.missingShards());
    Long[] usedBytes = newest.quotas().stream().map(quota -> 0L).toArray(Long[]::new);
    for (ShardReport.Access report : reports) {
      if (report.policy().equals(newest)) {
        IntStream.range(0, usedBytes.length)
            .forEach(index -> usedBytes[index] += report.usedBytes().get(index));
      } else {
        missingShards.add(report.shard());
      }
    }
    return new Overview(newest, List.of(usedBytes), List.copyOf(missingShards));
  }

  /**
   * Applies {@code change}, and returns the previous policy once every shard enforces the result.
   *
   * @param change idempotent, since it is applied again to the result of any concurrent change
   * @throws IOException if a shard has no leader. Unless that is shard 0, the others have the
   *     change, and it adopts it when it returns
   */
  public AccessPolicy changePolicy(UnaryOperator<AccessPolicy> change) throws IOException {
    // After a forced recovery, another shard can be ahead of shard 0 for a moment.
    AccessPolicy previous = getOverview().policy();
    policy = previous;
    Polling.waitUntil(
        admin.getClock(),
        "shard " + PRIMARY_SHARD + " to log the change",
        TIMEOUT,
        () -> tryCommit(change));
    Set<Integer> awaitedShards = new TreeSet<>();
    IntStream.range(0, shards.getShardCount()).forEach(awaitedShards::add);
    Polling.waitUntil(
        admin.getClock(),
        "every shard to adopt the change",
        TIMEOUT,
        () -> removeCurrentShards(awaitedShards));
    return previous;
  }

  /** Returns null once shard 0 has committed a policy that {@code change} leaves as it is. */
  private @Nullable String tryCommit(UnaryOperator<AccessPolicy> change) throws IOException {
    ShardReport.Access report = findReport(PRIMARY_SHARD);
    if (report == null) {
      return "it has no leader, so the change may or may not take effect; repeat the command";
    } else if (report.policy().revision() >= policy.revision()) {
      policy = report.policy();
    }
    AccessPolicy changed = change.apply(policy);
    if (changed.equals(report.policy())) {
      return null;
    }
    String problem =
        shards.trySend(PRIMARY_SHARD, new AdminRequest.ChangePolicy(changed), reply -> {});
    return problem == null ? "it has not committed it; repeat the command" : problem;
  }

  /** Removes the shards that enforce {@link #policy} from {@code awaitedShards}. */
  private @Nullable String removeCurrentShards(Set<Integer> awaitedShards) throws IOException {
    for (int shard : List.copyOf(awaitedShards)) {
      ShardReport.Access report = findReport(shard);
      if (report != null
          && report.policy().revision() >= policy.revision()
          && report.isEnforced()) {
        awaitedShards.remove(shard);
      }
    }
    return awaitedShards.isEmpty()
        ? null
        : "the change is logged, and shards %s adopt it once they have a leader"
            .formatted(awaitedShards);
  }

  private ShardReport.@Nullable Access findReport(int shard) throws IOException {
    return (ShardReport.Access) shards.tryInspect(shard, QUERY);
  }
}
