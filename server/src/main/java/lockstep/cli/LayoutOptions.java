package lockstep.cli;

import java.io.IOException;
import java.nio.file.Path;
import lockstep.admin.client.ClusterLayout;
import lockstep.recovery.BackupFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that create a cluster. */
final class LayoutOptions {
  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Number of shards, which only a restore can change (default: "
              + ClusterLayout.DEFAULT_SHARD_COUNT
              + ", or that of the backup).")
  @Nullable Integer shardCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "Replicas per shard (default: 3, which a smaller cluster reaches as nodes are added).")
  @Nullable Integer replicaCount;

  @Option(
      names = "--restore",
      paramLabel = "FILE",
      description = "Create the cluster from a backup.")
  @Nullable Path backupFile;

  /** Verifies and returns the file of {@code --restore}, or returns null without that option. */
  @Nullable BackupFile openBackup() throws IOException {
    return backupFile == null ? null : BackupFile.verify(backupFile);
  }

  ClusterLayout createLayout() {
    return new ClusterLayout(shardCount, replicaCount);
  }
}
