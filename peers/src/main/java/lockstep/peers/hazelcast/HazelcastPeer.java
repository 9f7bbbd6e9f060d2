package lockstep.peers.hazelcast;

import com.hazelcast.client.HazelcastClient;
import com.hazelcast.client.config.ClientConfig;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.cp.IAtomicReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import lockstep.benchmark.measurement.Threads;
import lockstep.peers.run.ComparedSystem;
import lockstep.peers.run.Counters;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;

/** Updates an {@link IAtomicReference} with {@code alterAndGet}. */
public final class HazelcastPeer implements ComparedSystem {
  private static final int CLIENT_COUNT = 4;
  private static final int SETUP_THREAD_COUNT = 64;

  private final Servers servers;
  private final Counters counters;
  private final List<HazelcastInstance> clients = new ArrayList<>();

  /** One proxy per key; for a single key, one per client. */
  private final AtomicReferenceArray<IAtomicReference<byte[]>> proxies;

  public HazelcastPeer(Servers servers, RunSettings settings) {
    this.servers = servers;
    counters = new Counters(settings);
    proxies = new AtomicReferenceArray<>(Math.max(counters.getKeyCount(), CLIENT_COUNT));
  }

  @Override
  public void start() throws Exception {
    List<Integer> ports = Servers.findFreePorts(Servers.SERVER_COUNT);
    servers.startJavaNodes(Servers.getClassPath(), HazelcastNode.class, ports);
    while (clients.size() < CLIENT_COUNT) {
      clients.add(
          servers.retryDuringStart(() -> HazelcastClient.newHazelcastClient(createConfig(ports))));
    }
    for (int group = 0; group < Math.min(Counters.GROUP_COUNT, counters.getKeyCount()); group++) {
      createProxy(group).get();
    }
    // Each proxy costs a round trip.
    Threads.runAll(
        SETUP_THREAD_COUNT,
        threadIndex -> {
          for (int index = threadIndex; index < proxies.length(); index += SETUP_THREAD_COUNT) {
            proxies.set(index, createProxy(index));
          }
        });
  }

  private static ClientConfig createConfig(List<Integer> ports) {
    ClientConfig config =
        new ClientConfig()
            .setClusterName(HazelcastNode.CLUSTER_NAME)
            .setProperty("hazelcast.phone.home.enabled", "false")
            .setProperty("hazelcast.logging.type", "none");
    config.getNetworkConfig().setAddresses(HazelcastNode.formatAddresses(ports));
    config.getNetworkConfig().getAutoDetectionConfig().setEnabled(false);
    config.getNetworkConfig().getCloudConfig().setEnabled(false);
    config
        .getConnectionStrategyConfig()
        .getConnectionRetryConfig()
        .setClusterConnectTimeoutMillis(5000);
    Increment.registerFactory(config.getSerializationConfig());
    return config;
  }

  private IAtomicReference<byte[]> createProxy(int index) {
    int key = index % counters.getKeyCount();
    return clients
        .get(index % CLIENT_COUNT)
        .getCPSubsystem()
        .getAtomicReference("key" + key + "@group" + key % Counters.GROUP_COUNT);
  }

  @Override
  public CompletableFuture<?> startOperation(int caller, long index) {
    int key = counters.drawKey(index);
    // Hazelcast's futures run their callbacks on another pool by default; a plain one does not.
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    var unused =
        proxies
            .get(counters.getKeyCount() == 1 ? caller % CLIENT_COUNT : key)
            .alterAndGetAsync(new Increment(counters.getValueBytes()))
            .whenCompleteAsync(
                (value, failure) -> {
                  if (failure == null) {
                    counters.recordAcknowledgement(key);
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                },
                Runnable::run);
    return result;
  }

  @Override
  public String audit(long successCount) throws Exception {
    long[] counts = new long[counters.getKeyCount()];
    Threads.runAll(
        SETUP_THREAD_COUNT,
        threadIndex -> {
          for (int key = threadIndex; key < counts.length; key += SETUP_THREAD_COUNT) {
            counts[key] = Counters.decodeCount(proxies.get(key).get());
          }
        });
    return counters.audit(key -> counts[key]);
  }
}
