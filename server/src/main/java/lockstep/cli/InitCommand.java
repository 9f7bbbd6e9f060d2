package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.stream.Collectors;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterLayout;
import lockstep.admin.client.ClusterStatus;
import lockstep.cluster.ClusterDescriptor;
import lockstep.recovery.BackupFile;
import lockstep.recovery.ClusterRestore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "init",
    description = {
      "Create a cluster from running servers with empty data directories.",
      "List every server by the address at which the others and the clients reach it. Repeating"
          + " the command is safe."
    })
final class InitCommand extends AdminCommand {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(60);

  @Mixin LayoutOptions layoutOptions = new LayoutOptions();

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    ClusterLayout layout = layoutOptions.createLayout();
    ClusterDescriptor descriptor;
    try (BackupFile backup = layoutOptions.openBackup()) {
      admin.awaitSeedsListening();
      descriptor =
          backup == null
              ? admin.createCluster(layout)
              : ClusterRestore.restoreCluster(admin, backup, layout);
    }
    admin.awaitStatus(
        "a leader on every shard (the servers must reach each other at the listed addresses)",
        LEADER_TIMEOUT,
        ClusterStatus::hasAllLeaders);
    output.println(
        descriptor.nodes().stream()
            .map(node -> node.address().toString())
            .collect(Collectors.joining(",", "ready ", "")));
  }
}
