package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.concurrent.Callable;
import lockstep.benchmark.floor.FloorServer;
import lockstep.transport.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bench floor-server}. */
@Command(name = "floor-server", description = "Serve `dispatch --floor-servers` until it is ended.")
@SuppressWarnings("NullAway.Init") // Injected by picocli.
final class FloorServerCommand implements Callable<Integer> {
  @Option(
      names = "--floor-servers",
      paramLabel = "HOST:PORT,...",
      required = true,
      description = "The same list on every machine.")
  String serverList;

  @Option(
      names = "--index",
      paramLabel = "I",
      required = true,
      description = "This server's position in the list, from 0.")
  int ownIndex;

  @Spec CommandSpec spec;

  /** Returns the addresses in {@code serverList}, after validating their number. */
  static List<Address> parseServers(String serverList) {
    List<Address> addresses = Address.parseList(serverList);
    requireServerCount(addresses.size());
    return addresses;
  }

  static void requireServerCount(int serverCount) {
    requireOption(
        serverCount >= FloorServer.MIN_SERVER_COUNT && serverCount <= FloorServer.MAX_SERVER_COUNT,
        "the network floor needs %d to %d servers, not %d"
            .formatted(FloorServer.MIN_SERVER_COUNT, FloorServer.MAX_SERVER_COUNT, serverCount));
  }

  @Override
  public Integer call() {
    BenchCommand.validateUsage(
        spec,
        () ->
            requireOption(
                ownIndex >= 0 && ownIndex < parseServers(serverList).size(),
                "--index must be a position in --floor-servers, from 0"));
    List<Address> addresses = parseServers(serverList);
    Address address = addresses.get(ownIndex);
    try (ServerSocketChannel listener =
        FloorServer.listen(new InetSocketAddress(address.host(), address.port()))) {
      spec.commandLine().getErr().println("listening at " + address);
      new FloorServer(addresses, ownIndex).serve(listener);
    } catch (IOException e) {
      spec.commandLine().getErr().println("the floor server at " + address + " failed: " + e);
      return ExitCode.SOFTWARE;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return ExitCode.OK;
  }
}
