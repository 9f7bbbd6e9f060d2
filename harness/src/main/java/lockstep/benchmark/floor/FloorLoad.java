package lockstep.benchmark.floor;

import static lockstep.benchmark.floor.FloorServer.SERVER_BITS;

import java.io.Closeable;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import lockstep.benchmark.dispatch.DispatchSettings;
import lockstep.benchmark.floor.SocketLoop.Connection;
import lockstep.benchmark.measurement.IntervalSummary;
import lockstep.benchmark.measurement.LatencyRecorder;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Schedule;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.Machines;
import lockstep.transport.Address;

/**
 * One machine's share of the clients of {@link FloorServer}s, on one spinning thread. The id of a
 * request holds its start time and the channel's server.
 */
final class FloorLoad implements Closeable {
  private static final int CONFIGURE_INTERVAL_MILLIS = 20;

  /** Lets the tasks that started in the measured interval finish. */
  private static final long DRAIN_MICROS = 2 * RunClock.MICROS_PER_SECOND;

  private final List<Address> servers;
  private final NetworkFloor.Job job;
  private final LoadSettings load;
  private final Machines machines;
  private final SocketLoop loop = new SocketLoop((source, message) -> handleMessage(message));
  private final SplittableRandom random = new SplittableRandom();
  private final Map<Integer, Connection> connectionsByClient = new HashMap<>();
  private final BitSet configuredServers = new BitSet();
  private final LatencyRecorder putLatencies;
  private final LatencyRecorder handlerLatencies;
  private RunClock clock = new RunClock(0);

  FloorLoad(List<Address> servers, NetworkFloor.Job job, LoadSettings load, Machines machines)
      throws IOException {
    this.servers = servers;
    this.job = job;
    this.load = load;
    this.machines = machines;
    putLatencies = new LatencyRecorder(load.durationMicros());
    handlerLatencies = new LatencyRecorder(load.durationMicros());
  }

  /** Returns when this machine's clients are connected, and every server is ready. */
  void connect() throws IOException, InterruptedException {
    for (int ordinal = 0; ordinal < machines.getShare(load.clientCount()); ordinal++) {
      int client = machines.getGlobalIndex(ordinal);
      connectionsByClient.put(client, loop.connect(servers.get(client % servers.size())));
      send(MessageType.CLIENT_HELLO, client % servers.size(), client, 0);
    }
    long startNanos = System.nanoTime();
    while (configuredServers.cardinality() < servers.size()) {
      if (System.nanoTime() - startNanos > SocketLoop.CONNECT_TIMEOUT_NANOS) {
        throw new IOException(
            "of the floor servers " + servers + ", only " + configuredServers + " became ready");
      }
      for (int server = 0; server < servers.size(); server++) {
        send(MessageType.CONFIGURE, server, machines.getGlobalIndex(0), load.clientCount());
      }
      loop.flushAll();
      Thread.sleep(CONFIGURE_INTERVAL_MILLIS);
      loop.receiveAll(false);
    }
  }

  NetworkFloor.Result run() throws IOException, InterruptedException {
    Schedule schedule = load.createSchedule();
    int producerCount = machines.getShare(DispatchSettings.countProducers(load.clientCount()));
    clock = new RunClock(RunClock.readEpochMicros() + load.warmupMicros());
    long task = machines.getIndex();
    while (clock.readMicros() < load.durationMicros() + DRAIN_MICROS) {
      loop.receiveAll(false);
      long nowMicros = clock.readMicros();
      for (;
          task < schedule.getOperationCount() && schedule.getTimeMicros(task) <= nowMicros;
          task += machines.getCount()) {
        send(
            MessageType.PUT,
            random.nextInt(job.channelCount()) % servers.size(),
            machines.getGlobalIndex(random.nextInt(producerCount)),
            schedule.getTimeMicros(task) << SERVER_BITS);
      }
      loop.flushAll();
    }
    IntervalSummary puts = putLatencies.summarize().total();
    IntervalSummary handlers = handlerLatencies.summarize().total();
    return new NetworkFloor.Result(
        handlers.throughput(), puts.p50Ms() + handlers.p50Ms(), puts.p99Ms() + handlers.p99Ms());
  }

  private void send(MessageType type, int server, int client, long id) {
    Objects.requireNonNull(connectionsByClient.get(client))
        .send(new Message(type, server, client, id));
  }

  private void handleMessage(Message message) {
    int client = message.sender();
    long id = message.id();
    switch (message.type()) {
      case CONFIGURE_REPLY -> configuredServers.set((int) id);
      case PUT_REPLY -> putLatencies.record(id >> SERVER_BITS, clock.readMicros(), 0);
      case DELIVERY ->
          send(MessageType.READ, drawServer(), client, (clock.readMicros() << SERVER_BITS) | id);
      case READ_REPLY -> send(MessageType.TRANSACTION, drawServer(), client, id);
      case TRANSACTION_REPLY -> {
        handlerLatencies.record(id >> SERVER_BITS, clock.readMicros(), 0);
        if (random.nextDouble() < job.countedShare()) {
          send(MessageType.SWAP, servers.size() - 2, client, 0);
        }
      }
      case SWAP_REPLY -> {}
      default -> throw new IllegalStateException("a client received " + message);
    }
  }

  private int drawServer() {
    return random.nextInt(servers.size());
  }

  @Override
  public void close() throws IOException {
    loop.close();
  }
}
