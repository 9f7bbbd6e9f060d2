package lockstep.benchmark.floor;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.ToDoubleFunction;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.Machines;
import lockstep.transport.Address;

/**
 * Measures the latency of the dispatch job's messages alone: without state, disk, TLS, contention
 * or functions. Each client has one gateway, and a transaction takes two commits.
 */
public final class NetworkFloor {
  private static final long MAX_PHASE_MICROS = 8 * RunClock.MICROS_PER_SECOND;

  /** The settings of the dispatch job that affect its messages. */
  public record Job(int channelCount, double countedShare) {}

  /** Each latency is the sum of that percentile of the puts and of the handlers. */
  public record Result(double throughput, double p50Ms, double p99Ms) {
    /** Returns the figures by JSON name, with the ratio of {@code productP99Ms} to the floor. */
    public Map<String, Number> computeFigures(double productP99Ms) {
      Map<String, Number> figures = new LinkedHashMap<>();
      figures.put("floor_throughput", Math.round(throughput));
      figures.put("floor_p50_ms", Math.round(p50Ms * 1000) / 1000.0);
      figures.put("floor_p99_ms", Math.round(p99Ms * 1000) / 1000.0);
      figures.put("p99_ratio_to_floor", Math.round(productP99Ms / p99Ms * 100) / 100.0);
      return figures;
    }
  }

  private final Job job;
  private final LoadSettings load;
  private final Machines machines;

  /** Uses the rate and clients of {@code load}, and at most 8 s of its warm-up and its duration. */
  public NetworkFloor(Job job, LoadSettings load, Machines machines) {
    this.job = job;
    this.load =
        new LoadSettings(
            load.rate(),
            load.inFlightCount(),
            load.clientCount(),
            Math.min(load.warmupMicros(), MAX_PHASE_MICROS),
            Math.min(load.durationMicros(), MAX_PHASE_MICROS),
            null);
    this.machines = machines;
  }

  /** Returns the throughput of all load machines, and the latencies of the median one. */
  public Result measure(List<Address> servers)
      throws IOException, InterruptedException, TimeoutException {
    try (FloorLoad clients = new FloorLoad(servers, job, load, machines)) {
      clients.connect();
      machines.exchange("floor-connected", true);
      List<Result> results = machines.exchangeRecord("floor", clients.run(), Result.class);
      double throughput = results.stream().mapToDouble(Result::throughput).sum();
      double p99Ms = findMedian(results, Result::p99Ms);
      if (throughput == 0 || p99Ms == 0) {
        throw new IOException("the floor servers " + servers + " completed no task");
      }
      return new Result(throughput, findMedian(results, Result::p50Ms), p99Ms);
    }
  }

  private static double findMedian(List<Result> results, ToDoubleFunction<Result> getFigure) {
    return results.stream().mapToDouble(getFigure).sorted().toArray()[results.size() / 2];
  }

  /** Runs {@code serverCount} servers on threads of this process, over the loopback interface. */
  public Result measureLocally(int serverCount)
      throws IOException, InterruptedException, TimeoutException {
    InetAddress host = InetAddress.getLoopbackAddress();
    List<ServerSocketChannel> listeners = new ArrayList<>();
    List<Address> addresses = new ArrayList<>();
    while (listeners.size() < serverCount) {
      ServerSocketChannel listener = FloorServer.listen(new InetSocketAddress(host, 0));
      listeners.add(listener);
      addresses.add(new Address(host.getHostAddress(), listener.socket().getLocalPort()));
    }
    ExecutorService threads = Executors.newFixedThreadPool(serverCount);
    try {
      for (int index = 0; index < serverCount; index++) {
        FloorServer server = new FloorServer(addresses, index);
        ServerSocketChannel listener = listeners.get(index);
        threads.execute(() -> serveUntilInterrupted(server, listener));
      }
      return measure(addresses);
    } finally {
      threads.shutdownNow();
    }
  }

  private static void serveUntilInterrupted(FloorServer server, ServerSocketChannel listener) {
    try {
      server.serve(listener);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
