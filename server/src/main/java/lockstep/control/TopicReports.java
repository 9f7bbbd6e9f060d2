package lockstep.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import lockstep.cluster.Route;
import lockstep.memory.EvictionTable.DiskLimit;
import lockstep.peer.ClusterClock;
import lockstep.peer.ControlMessage.TopicReport;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.replica.context.NodeServices;
import lockstep.transport.EventLoop;

/**
 * Makes this node's {@link TopicReport}, and passes those of its peers to the {@link ClusterClock}
 * and the {@link lockstep.memory.EvictionTable}. Runs on the control loop.
 */
final class TopicReports {
  private final NodeServices services;
  private final Supplier<TopicBudget.Reading> readings;
  private final EventLoop loop;

  TopicReports(NodeServices services, Supplier<TopicBudget.Reading> readings) {
    this.services = services;
    this.readings = readings;
    loop = services.environment().controlLoop();
  }

  TopicReport createReport() {
    TopicBudget.Reading reading = readings.get();
    return new TopicReport(
        loop.currentTimeMillis(),
        reading.budgetBytes(),
        reading.evictionBytes(),
        services.evictions().listOwnOffers(loop.nanoTime()));
  }

  void handleTick() {
    PeerDirectory directory = services.directory();
    List<ClusterClock.Sample> clockSamples = new ArrayList<>();
    List<DiskLimit> limits = new ArrayList<>();
    addLimit(limits, directory.getOwnNodeId(), readings.get().evictionBytes());
    for (Peer peer : directory.getPeers()) {
      Peer.TopicSample sample = peer.getTopicSample();
      if (sample != null) {
        clockSamples.add(sample.clock());
        addLimit(limits, peer.getNodeId(), sample.report().evictionBytes());
        services
            .evictions()
            .setPeerOffers(peer.getNodeId(), sample.report().offers(), sample.requestedNanos());
      }
    }
    services.evictions().setDiskLimits(limits);
    services
        .clock()
        .update(
            clockSamples,
            directory.getPeers().isEmpty(),
            loop.currentTimeMillis(),
            loop.nanoTime());
  }

  private void addLimit(List<DiskLimit> limits, int nodeId, long evictionBytes) {
    if (evictionBytes != Long.MAX_VALUE) {
      Set<Integer> shards =
          services.routes().getRoutes().stream()
              .filter(route -> route.membership().findMemberOnNode(nodeId) != null)
              .map(Route::shard)
              .collect(Collectors.toUnmodifiableSet());
      limits.add(new DiskLimit(evictionBytes, shards));
    }
  }
}
