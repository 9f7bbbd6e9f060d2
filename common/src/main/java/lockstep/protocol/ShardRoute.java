package lockstep.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of a shard's placement.
 *
 * @param leader the node that leads in {@code term}, or null if none is known or it has resigned
 * @param replicas the nodes that host the shard
 */
public record ShardRoute(int shard, long term, @Nullable Integer leader, List<Integer> replicas) {}
