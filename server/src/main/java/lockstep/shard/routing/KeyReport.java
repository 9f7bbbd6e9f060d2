package lockstep.shard.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the leader of {@code shard} announces to all servers. It waits for no commit.
 *
 * @param keys those of its keys that have changed, or all of them in a refresh
 * @param poolStatus null if it is unchanged
 */
public record KeyReport(int shard, List<BusyKey> keys, @Nullable PoolStatus poolStatus) {}
