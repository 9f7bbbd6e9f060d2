package lockstep.replica.context;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.RoutingTable;
import lockstep.cluster.TransferBudget;
import lockstep.environment.NodeEnvironment;
import lockstep.environment.NodeLifecycle;
import lockstep.environment.NodeOptions;
import lockstep.exchange.Exchange;
import lockstep.exchange.LoopPort;
import lockstep.memory.EvictionTable;
import lockstep.memory.LoadScheduler;
import lockstep.memory.MemoryBudget;
import lockstep.peer.ClusterClock;
import lockstep.peer.PeerDirectory;
import lockstep.peer.PeerHello;
import lockstep.resource.DiskThresholds;
import lockstep.resource.WriteAdmission;
import lockstep.shard.StateMachineFactory;
import lockstep.storage.Disk;
import lockstep.storage.SegmentStore;
import lockstep.storage.SnapshotStore;
import lockstep.storage.WriteAheadLog;
import lockstep.time.Timeouts;
import lockstep.transport.EventLoop;
import lockstep.wire.FormatVersion;

/** Creates replica contexts whose loop and background tasks run on the calling thread. */
public final class InlineContexts {
  private InlineContexts() {}

  public static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** An argument that the test does not exercise may be null. */
  public static ReplicaContext createContext(
      StateMachineFactory factory,
      WriteAheadLog wal,
      SnapshotStore snapshots,
      Disk disk,
      Executor serialLoadExecutor) {
    ClusterDescriptor descriptor =
        new ClusterDescriptor(
            1,
            1,
            1,
            List.of(new ClusterDescriptor.Founder(0, 1, "")),
            List.of(),
            FormatVersion.SUPPORTED.newest());
    NodeOptions options =
        new NodeOptions(
            "test",
            0,
            "",
            null,
            Timeouts.DEFAULTS,
            null,
            0,
            0,
            0,
            0,
            null,
            FormatVersion.SUPPORTED);
    long maxStateBytes = 100_000_000;
    MemoryBudget memory = new MemoryBudget(1L << 30, maxStateBytes);
    NodeEnvironment environment =
        new NodeEnvironment(
            null,
            null,
            null,
            1,
            null,
            Runnable::run,
            null,
            null,
            null,
            null,
            null,
            memory,
            new Random(0),
            factory,
            null,
            null);
    PeerDirectory directory =
        new PeerDirectory("test", descriptor.version(), new PeerHello.Boot(0, 1, 1, 1), descriptor);
    WriteAdmission admission =
        new WriteAdmission(DiskThresholds.fromReserve(1 << 20), wal, 1 << 20, 1, 1L << 30);
    NodeServices services =
        new NodeServices(
            options,
            environment,
            new NodeLifecycle(null, null),
            directory,
            null,
            new RoutingTable(descriptor),
            null,
            null,
            null,
            wal,
            snapshots,
            new SegmentStore(disk, 1),
            null,
            admission,
            new EvictionTable(Timeouts.DEFAULTS),
            new ClusterClock(),
            new TransferBudget(0),
            null,
            new LoadScheduler(serialLoadExecutor, 4, maxStateBytes),
            Map.of());
    EventLoop inlineLoop =
        createProxy(
            EventLoop.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("execute")) {
                ((Runnable) arguments[0]).run();
              }
              return 0L;
            });
    LoopPort port = new Exchange(0, inlineLoop, wal, address -> 0).addPort(inlineLoop, null);
    return new ReplicaContext(inlineLoop, services, new OutputBatch(port, services), null);
  }
}
