package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ShardAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "move-key",
    description = {
      "Move an atom or a ref to a pool, or to its home.",
      "For tests: the cluster undoes the move within seconds unless the load requires it."
    })
final class MoveKeyCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "Name of an atom or a ref.")
  String objectName = "";

  @Parameters(
      index = "1",
      paramLabel = "SHARD",
      description = "One of the first 8 shards, or the one that `lockstep locate` prints.")
  int shard;

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    new ShardAdmin(admin).moveKey(objectName, shard);
    output.println("shard " + shard + " owns " + TerminalText.escapeControls(objectName));
  }
}
