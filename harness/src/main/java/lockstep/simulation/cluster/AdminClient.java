package lockstep.simulation.cluster;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.admin.client.AdminExchange;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedLoop;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.transport.Address;
import lockstep.transport.Network;

/** Sends administrative requests, each on its own connection, from a host that has no faults. */
final class AdminClient {
  private static final long TIMEOUT = 500 * MILLISECOND;

  private final SimulatedLoop loop;
  private final Network network;

  AdminClient(Scheduler scheduler, SimulatedNetwork simulatedNetwork) {

    SimulatedProcess process = new SimulatedProcess(scheduler, "admin", 10 * MICROSECOND);
    loop = process.createLoop();
    network = simulatedNetwork.attachProcess(simulatedNetwork.addHost("admin"), process);
  }

  /** Calls {@code onReply} once: with the reply, or with {@code Refused} if none arrives. */
  void sendRequest(Address address, AdminRequest request, Consumer<AdminReply> onReply) {
    AdminExchange exchange = new AdminExchange();
    CompletableFuture<AdminReply> result = new CompletableFuture<>();
    // onReply runs as a task of its own, because the future would swallow a failed assertion.
    var unused =
        result
            .exceptionally(failure -> new AdminReply.Refused(failure.toString()))
            .thenAccept(
                reply -> {
                  exchange.handleClose("finished");
                  loop.execute(() -> onReply.accept(reply));
                });
    exchange.sendRequest(request, result);
    network.connect(address, 0, loop, exchange);
    loop.schedule(TIMEOUT, () -> exchange.handleClose("timed out"));
  }
}
