package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.NodeAdmin;
import lockstep.transport.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Add, drain or remove a server.",
    synopsisSubcommandLabel = "ACTION",
    subcommands = {NodeCommand.Add.class, NodeCommand.Drain.class, NodeCommand.Remove.class})
final class NodeCommand {
  @Command(
      name = "add",
      description = {
        "Add a running server. Replicas then move to it.",
        "For a known node id, change its address or zone, or cancel its drain."
      })
  static final class Add extends AdminCommand {
    @Parameters(
        paramLabel = "HOST:PORT",
        description = "The address that peers and clients will use.")
    String address = "";

    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      output.println("added node " + new NodeAdmin(admin).addNode(Address.parse(address)));
    }
  }

  abstract static class Departure extends AdminCommand {
    @Parameters(paramLabel = "NODE_ID", description = "The node, which may be down.")
    int nodeId;

    @Option(
        names = "--timeout-s",
        description =
            "Time to wait; the replicas keep moving afterwards. Default: ${DEFAULT-VALUE}.")
    long timeoutSeconds = 3600;
  }

  @Command(name = "drain", description = "Move all replicas off a node. `node add` cancels it.")
  static final class Drain extends Departure {
    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      new NodeAdmin(admin).drainNode(nodeId, Duration.ofSeconds(timeoutSeconds));
      output.println("drained node " + nodeId);
    }
  }

  @Command(name = "remove", description = "Drain a node and remove it from the cluster.")
  static final class Remove extends Departure {
    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      new NodeAdmin(admin).removeNode(nodeId, Duration.ofSeconds(timeoutSeconds));
      output.println("removed node " + nodeId + "; its server can be stopped");
    }
  }
}
