package lockstep.admin.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.cluster.ClusterDescriptor;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ShardMap;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TopicName;
import lockstep.protocol.ValueListing;
import lockstep.protocol.ValueState;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.move.MovedKeys;
import lockstep.storage.LostRange;
import org.jspecify.annotations.Nullable;

/** Sends requests to the leaders of shards, and follows a leader that moves. */
public final class ShardAdmin {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(30);

  /** The answers of the shards that have a leader, and the ids of the others. */
  public record Reports(List<ShardReport> reports, List<Integer> missingShards) {
    /** Throws if the reports are incomplete. */
    public void requireComplete() throws IOException {
      if (!missingShards.isEmpty()) {
        throw new IOException(
            "the result is incomplete, because shards " + missingShards + " have no leader");
      }
    }
  }

  private final ClusterAdmin admin;
  private ClusterStatus status;

  public ShardAdmin(ClusterAdmin admin) throws IOException {
    this.admin = admin;
    status = admin.getStatus();
  }

  /** Returns what the home of {@code name} has. Its object can be a copy. */
  public ShardReport.Description describeName(String name) throws IOException {
    return describeName(status.locateObject(name).id(), name);
  }

  private ShardReport.Description describeName(int shard, String name) throws IOException {
    return (ShardReport.Description)
        inspectShard(shard, new ShardQuery.DescribeName(ObjectName.of(name)));
  }

  /** Returns the atom or ref of {@code name} as its owner has it. */
  public @Nullable StoredObject findObject(String name) throws IOException {
    return describeAtOwner(name).object();
  }

  private ShardReport.Description describeAtOwner(String name) throws IOException {
    List<ShardReport.Description> descriptions = new ArrayList<>();
    Polling.waitUntil(
        "the owner of the key",
        LEADER_TIMEOUT,
        () -> {
          ShardReport.Description description = describeName(name);
          Integer pool = description.pool();
          descriptions.add(0, pool == null ? description : describeName(pool, name));
          return Objects.equals(descriptions.get(0).pool(), pool) ? null : "it is in transit";
        });
    return descriptions.get(0);
  }

  /** Moves {@code name} to {@code destination}, a pool or its home, and waits until it is there. */
  public void moveKey(String name, int destination) throws IOException {
    int home = status.locateObject(name).id();
    int poolCount = Math.min(status.shards().size(), MovedKeys.MAX_POOL_COUNT);
    if (destination != home && (destination < 0 || destination >= poolCount)) {
      throw new IllegalArgumentException(
          "shard %d is neither a pool (0..%d) nor the key's home (%d)"
              .formatted(destination, poolCount - 1, home));
    }
    Polling.waitUntil(
        "the key to reach shard " + destination,
        LEADER_TIMEOUT,
        () -> {
          int owner = Objects.requireNonNullElse(describeAtOwner(name).pool(), home);
          if (owner == destination) {
            return null;
          }
          AdminRequest request = new AdminRequest.MoveKey(owner, ObjectName.of(name), destination);
          return Objects.requireNonNullElse(
              trySend(owner, request, reply -> {}),
              "shard %d keeps it. A key stays if it is stuck, has a TTL or exceeds 64 KiB, or if the receiver is unreachable or has a shortage"
                  .formatted(owner));
        });
  }

  /** Returns the feeds of a subscription on the partitions of {@code topic}, or none. */
  public List<ObjectName> listFeeds(String topic, String subscription) throws IOException {
    Reports reports = inspectAllShards(new ShardQuery.ListTopics());
    reports.requireComplete();
    return reports.reports().stream()
        .flatMap(report -> ((ShardReport.Topics) report).topics().stream())
        .filter(part -> part.name().equals(topic))
        .findFirst()
        .map(
            part ->
                TopicName.ofTopic(topic, part.partitionCount())
                    .toSubscription(subscription)
                    .listFeeds())
        .orElse(List.of());
  }

  /** {@code isTruncated} if the listing of some source has ended at its size limit. */
  public record PeekedValues(ValueListing listing, boolean isTruncated) {}

  /**
   * Returns the oldest values of {@code sources}, which are channels or feeds, or null if none
   * exists.
   */
  public @Nullable PeekedValues peekValues(List<ObjectName> sources, ValueState state, int limit)
      throws IOException {
    ValueListing listing = null;
    boolean isTruncated = false;
    for (ObjectName source : sources) {
      ShardQuery query = new ShardQuery.ListValues(new Operation.PeekValues(source, state, limit));
      int shard = new ShardMap(status.shards().size()).getOwner(source);
      Result result = ((ShardReport.Values) inspectShard(shard, query)).result();
      if (result instanceof Result.Peeked peeked) {
        isTruncated |= peeked.listing().isTruncated(limit);
        listing =
            listing == null ? peeked.listing() : listing.mergeListing(peeked.listing(), limit);
      } else if (result instanceof Result.Lagged) {
        throw new IOException(
            "the subscription has missed values, and has none until its next seek; see `lockstep inspect topics`");
      }
    }
    return listing == null ? null : new PeekedValues(listing, isTruncated);
  }

  public Reports inspectAllShards(ShardQuery query) throws IOException {
    Reports result = new Reports(new ArrayList<>(), new ArrayList<>());
    for (ClusterStatus.Shard shard : status.shards()) {
      if (shard.leader() == null) {
        result.missingShards().add(shard.id());
      } else {
        result.reports().add(inspectShard(shard.id(), query));
      }
    }
    return result;
  }

  private ShardReport inspectShard(int shard, ShardQuery query) throws IOException {
    return ((AdminReply.Inspected) sendToLeader(shard, new AdminRequest.Inspect(shard, query)))
        .report();
  }

  /** Sends {@link AdminRequest.DropBlocks}, and does not wait for its commit. */
  public void dropBlocks(int shard, LostRange range) throws IOException {
    sendToLeader(shard, new AdminRequest.DropBlocks(shard, range));
  }

  private AdminReply sendToLeader(int shard, AdminRequest request) throws IOException {
    List<AdminReply> replies = new ArrayList<>();
    Polling.waitUntil(
        admin.getClock(),
        "the leader of shard " + shard,
        LEADER_TIMEOUT,
        () -> trySend(shard, request, replies::add));
    return replies.get(0);
  }

  /** Returns null if the leader of {@code shard} does not answer the first request. */
  @Nullable ShardReport tryInspect(int shard, ShardQuery query) throws IOException {
    List<AdminReply> replies = new ArrayList<>();
    return trySend(shard, new AdminRequest.Inspect(shard, query), replies::add) == null
        ? ((AdminReply.Inspected) replies.get(0)).report()
        : null;
  }

  int getShardCount() {
    return status.shards().size();
  }

  /** Makes {@code nodeId} the preferred leader of {@code shard}, and waits until it leads. */
  public void moveLeader(int shard, int nodeId) throws IOException {
    if (shard < 0 || shard >= status.shards().size()) {
      throw new IllegalArgumentException(
          "shard " + shard + " is not in 0.." + (status.shards().size() - 1));
    }
    List<Integer> replicas = status.shards().get(shard).replicas();
    if (!replicas.contains(nodeId)) {
      throw new IllegalArgumentException(
          "node " + nodeId + " has no replica of shard " + shard + ": choose one of " + replicas);
    } else if (!status.isNodeUp(nodeId)) {
      throw new IOException("node " + nodeId + " is down");
    }
    Polling.waitUntil(
        "shard " + shard + " to accept the move",
        MOVE_TIMEOUT,
        () -> trySend(shard, new AdminRequest.TransferLeadership(shard, nodeId), reply -> {}));
    admin.awaitStatus(
        "node " + nodeId + " to lead shard " + shard,
        MOVE_TIMEOUT,
        current -> Objects.equals(current.shards().get(shard).leader(), nodeId));
  }

  /** Returns why the leader of {@code shard} did not accept {@code request}, or null if it did. */
  @Nullable String trySend(int shard, AdminRequest request, Consumer<AdminReply> onReply)
      throws IOException {
    Integer leader = status.shards().get(shard).leader();
    ClusterDescriptor.NodeDescriptor node =
        leader == null ? null : status.descriptor().findNode(leader);
    String problem = "it has no leader";
    if (node != null) {
      try {
        onReply.accept(admin.sendRequest(node.address(), request));
        return null;
      } catch (InterruptedIOException interrupted) {
        throw interrupted;
      } catch (IOException refusal) {
        problem = String.valueOf(refusal.getMessage());
      }
    }
    status = admin.getStatus();
    return problem;
  }
}
