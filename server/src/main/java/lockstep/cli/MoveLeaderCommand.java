package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ShardAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "move-leader", description = "Make one of a shard's replicas its leader.")
final class MoveLeaderCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "SHARD", description = "The shard; see `lockstep locate`.")
  int shard;

  @Parameters(index = "1", paramLabel = "NODE_ID", description = "A node that has a replica of it.")
  int nodeId;

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    new ShardAdmin(admin).moveLeader(shard, nodeId);
    output.println("node " + nodeId + " leads shard " + shard);
  }
}
