package lockstep.benchmark.dispatch;

import com.google.gson.Gson;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.ClusterAccess;
import lockstep.client.ClientFaults;

/**
 * A worker process of the dispatch job. It prints {@link #READY_LINE} once its consumers run, and
 * drains them and exits when its standard input ends, so it never outlives its parent. For each
 * byte of input it closes its clients' connections, and prints {@link #CLOSED_PREFIX} and their
 * number.
 */
public final class WorkerMain {
  static final String READY_LINE = "ready";
  static final String CLOSED_PREFIX = "closed connections: ";

  /** The process's argument, as JSON. It has one client per element of {@code channelsByClient}. */
  record Assignment(
      ClusterAccess access,
      String prefix,
      DispatchSettings settings,
      List<List<String>> channelsByClient,
      String logFile,
      long logCapacity) {}

  private WorkerMain() {}

  public static void main(String[] arguments) {
    try {
      runWorkers(new Gson().fromJson(arguments[0], Assignment.class));
      System.exit(0);
    } catch (IOException | RuntimeException e) {
      System.err.println("worker process failed: " + e);
      System.exit(1);
    }
  }

  private static void runWorkers(Assignment assignment) throws IOException {
    AttemptLog log = new AttemptLog(Path.of(assignment.logFile()), assignment.logCapacity());
    List<Closeable> clients = new ArrayList<>();
    List<Closeable> consumers = new ArrayList<>();
    for (List<String> channels : assignment.channelsByClient()) {
      Closeable client = ClojureApi.connect(assignment.access());
      clients.add(client);
      for (String channel : channels) {
        consumers.add(
            (Closeable)
                ClojureApi.loadFunction("lockstep.benchmark.dispatch-worker", "start-consumer")
                    .invoke(client, assignment.prefix(), channel, assignment.settings(), log));
      }
    }
    System.out.println(READY_LINE);
    while (System.in.read() >= 0) {
      System.out.println(CLOSED_PREFIX + ClientFaults.closeConnections(clients));
    }
    ClojureApi.closeAll(consumers);
    ClojureApi.closeAll(clients);
  }
}
