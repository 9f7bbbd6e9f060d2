package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "locate", description = "Print the shard and the servers that own a name.")
final class LocateCommand extends AdminCommand {
  private record Location(int shard, @Nullable Integer leader, List<Integer> replicas) {}

  @Parameters(paramLabel = "NAME", description = "Name of an atom, ref or channel.")
  String objectName = "";

  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    ClusterStatus.Shard shard = admin.getStatus().locateObject(objectName);
    if (isJson) {
      output.println(formatJson(new Location(shard.id(), shard.leader(), shard.replicas())));
    } else {
      output.printf(
          "shard %d, leader %s, replicas %s%n",
          shard.id(), Objects.toString(shard.leader(), "none"), shard.replicas());
    }
  }
}
