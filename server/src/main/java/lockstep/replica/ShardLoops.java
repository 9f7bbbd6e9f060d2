package lockstep.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Placement;
import lockstep.exchange.Exchange;
import lockstep.replica.context.NodeServices;
import lockstep.replica.wal.RecoveredShard;
import lockstep.wire.MalformedDataException;

/** Maps shards to their hosts and event loops. Immutable. */
public final class ShardLoops {
  private final List<ShardLoop> loops = new ArrayList<>();
  private final List<ShardHost> hosts = new ArrayList<>();
  private final ShardLoop[] owners;

  public ShardLoops(NodeServices services, Exchange exchange) {
    ClusterDescriptor descriptor = services.directory().getDescriptor();
    int loopCount = Math.min(descriptor.shardCount(), services.environment().shardLoops().size());
    for (int index = 0; index < loopCount; index++) {
      loops.add(new ShardLoop(index, services, exchange, hosts));
    }
    owners = new ShardLoop[descriptor.shardCount()];
    for (int shard = 0; shard < owners.length; shard++) {
      owners[shard] = loops.get(Placement.getLoopIndex(descriptor, shard, loopCount));
      hosts.add(owners[shard].addHost(shard));
    }
  }

  /** Queues the start of every loop's shards, ahead of any other task for them. */
  public void start(List<RecoveredShard> recovered) {
    executeOnAll(
        loop -> {
          loop.getHosts().forEach(host -> host.start(recovered.get(host.getShard())));
          loop.handleTick();
        });
  }

  public List<ShardLoop> getLoops() {
    return loops;
  }

  public List<ShardHost> getHosts() {
    return hosts;
  }

  public ShardHost getHost(int shard) {
    return hosts.get(shard);
  }

  /** Returns the loop of {@code shard}, or throws {@link MalformedDataException}. */
  public ShardLoop getOwner(int shard) {
    if (shard < 0 || shard >= owners.length) {
      throw new MalformedDataException("shard " + shard + " is not in 0.." + (owners.length - 1));
    }
    return owners[shard];
  }

  /** Runs {@code action} on the loop of {@code shard}. */
  public void executeOnHost(int shard, Consumer<ShardHost> action) {
    getOwner(shard).execute(() -> action.accept(hosts.get(shard)));
  }

  /** Runs {@code action} on every loop. */
  public void executeOnAll(Consumer<ShardLoop> action) {
    for (ShardLoop loop : loops) {
      loop.execute(() -> action.accept(loop));
    }
  }
}
