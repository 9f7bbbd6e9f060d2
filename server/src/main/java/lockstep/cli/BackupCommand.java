package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import lockstep.admin.client.ClusterAdmin;
import lockstep.recovery.ClusterBackup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Write the state of a running cluster at one instant to a file.",
      "`init --restore` and `dev --restore` create a cluster from it."
    })
final class BackupCommand extends AdminCommand {
  @Option(
      names = "--output",
      converter = OutputPathConverter.class,
      required = true,
      paramLabel = "FILE",
      description = "Created or replaced once the backup is complete.")
  Path file = Path.of("");

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    ClusterBackup.Summary summary = ClusterBackup.writeBackup(admin, file);
    output.printf(
        "wrote %s: %d shards as of %s, %d bytes, paused for %d ms%n",
        file,
        summary.shardCount(),
        summary.time().truncatedTo(ChronoUnit.MILLIS),
        summary.fileBytes(),
        summary.pause().toMillis());
  }
}
