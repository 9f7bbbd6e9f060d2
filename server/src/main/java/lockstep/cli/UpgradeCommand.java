package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.UpgradeAdmin;
import picocli.CommandLine.Command;

@Command(
    name = "upgrade",
    description = "Finalize a rolling upgrade.",
    synopsisSubcommandLabel = "ACTION",
    subcommands = UpgradeCommand.Finalize.class)
final class UpgradeCommand {
  @Command(
      name = "finalize",
      description =
          "Raise the cluster to the version of its upgraded servers. They cannot be rolled back afterwards.")
  static final class Finalize extends AdminCommand {
    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      UpgradeAdmin.Outcome outcome = UpgradeAdmin.finalizeUpgrade(admin);
      output.println(
          outcome.version() == outcome.previousVersion()
              ? "the cluster already has version %d, the newest of its servers"
                  .formatted(outcome.version())
              : "raised the cluster from version %d to %d"
                  .formatted(outcome.previousVersion(), outcome.version()));
    }
  }
}
