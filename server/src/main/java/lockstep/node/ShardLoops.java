package lockstep.node;

import java.util.List;
import java.util.function.Consumer;
import lockstep.replica.ShardHost;
import lockstep.wire.MalformedDataException;

/** Maps shards to their hosts and event loops. Immutable once the node has started. */
interface ShardLoops {
  List<ShardLoop> getLoops();

  List<ShardHost> getHosts();

  /** Returns the loop of {@code shard}, or throws {@link MalformedDataException}. */
  ShardLoop getOwner(int shard);

  default ShardHost getHost(int shard) {
    return getHosts().get(shard);
  }

  /** Runs {@code action} on every loop. Thread-safe. */
  default void executeOnAll(Consumer<ShardLoop> action) {
    for (ShardLoop loop : getLoops()) {
      loop.execute(() -> action.accept(loop));
    }
  }
}
