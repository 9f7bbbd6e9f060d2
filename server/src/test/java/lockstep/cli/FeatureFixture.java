package lockstep.cli;

import static lockstep.cli.CommandOutcome.runAdminCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import lockstep.admin.client.ShardAdmin;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.security.CertificateAuthority;
import lockstep.server.Setting;
import lockstep.testing.TestCluster;

/**
 * Writes and checks the fixture with what format 4 added: topics, grants, quotas, moved keys and
 * cuts. Three servers replicate every shard. They are backed up and killed while transactions put
 * on a topic, and while the keys of those transactions move between shards.
 */
final class FeatureFixture {
  static final int SHARD_COUNT = 4;

  /** Each file has the lowest and the highest possible number of commits of each writer. */
  static final String KILL_BOUNDS_NAME = "kill-bounds.edn";

  static final String BACKUP_BOUNDS_NAME = "backup-bounds.edn";

  private static final String NAMESPACE = "lockstep.feature-data";
  private static final String PRINCIPAL = CertificateAuthority.DEFAULT_HOLDER_NAME;
  private static final int ACCOUNT_COUNT = 32;

  private FeatureFixture() {}

  private static void configureCluster(LocalClusterOptions options) {
    options
        .setInProcess(false)
        .enableTls()
        .setShardCount(SHARD_COUNT)
        .setProperty("failure-timeout-ms", "2000")
        .setProperty(Setting.WAL_SEGMENT_SIZE.getKey(), "128KiB")
        .setProperty(Setting.MIN_WAL_SIZE.getKey(), "1MiB");
  }

  static void writeFixture(Path fixture) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (TestCluster cluster = TestCluster.start(FeatureFixture::configureCluster);
        SampleClient client = new SampleClient(cluster, NAMESPACE)) {
      Path backup = cluster.getDataDirectory(0).resolveSibling(FormatFixture.BACKUP_NAME);
      Path backupBounds = backup.resolveSibling(BACKUP_BOUNDS_NAME);
      Path killBounds = backup.resolveSibling(KILL_BOUNDS_NAME);
      setAccessPolicy(cluster);
      client.call("write-data!");
      client.call("start-transfers!", ACCOUNT_COUNT);
      for (int index = 0; index < ACCOUNT_COUNT; index++) {
        String name = "team/account/" + index;
        var unused = executor.submit(() -> moveRepeatedly(cluster, name));
      }
      client.call("await-transfers", 50);
      Object lowerBounds = client.call("count-acknowledged");
      runAdminCommand(cluster, "backup", "--output", backup).requireOutput();
      Files.writeString(backupBounds, "[" + lowerBounds + client.call("count-started") + "]");
      client.call("await-transfers", 50);
      killServers(cluster, executor);
      Files.writeString(
          killBounds, "[" + client.call("count-acknowledged") + client.call("count-started") + "]");
      FormatFixture.writeArchive(fixture, cluster, backup, backupBounds, killBounds);
    } finally {
      executor.shutdownNow();
    }
  }

  private static void setAccessPolicy(LocalCluster cluster) {
    for (String prefix : List.of("team/", "closed/")) {
      runAdminCommand(
              cluster, "grant", PRINCIPAL, "--prefix", prefix, "--allow=read,write,put,take,manage")
          .requireOutput();
    }
    runAdminCommand(cluster, "revoke", PRINCIPAL, "--prefix", "closed/").requireOutput();
    runAdminCommand(cluster, "quota", "--prefix", "team/", "--max-bytes", "2GiB").requireOutput();
  }

  /** Kills all at once, since the others would finish their work while one exits. */
  private static void killServers(LocalCluster cluster, ExecutorService executor) throws Exception {
    List<Callable<Void>> kills = new ArrayList<>();
    for (int index = 0; index < cluster.getNodeCount(); index++) {
      int nodeId = index;
      kills.add(
          () -> {
            cluster.kill(nodeId);
            return null;
          });
    }
    for (Future<Void> kill : executor.invokeAll(kills)) {
      kill.get();
    }
  }

  /** Ends with an exception once the servers are killed. */
  private static Void moveRepeatedly(LocalCluster cluster, String name) throws IOException {
    ShardAdmin admin = new ShardAdmin(cluster.getAdmin());
    while (true) {
      admin.moveKey(name, ThreadLocalRandom.current().nextInt(SHARD_COUNT));
    }
  }

  static void checkContent(LocalCluster cluster, Path bounds) throws IOException {
    cluster.awaitHealthy();
    assertThat(runAdminCommand(cluster, "access", "list").requireOutput())
        .containsIgnoringWhitespaces("(nobody) - \"closed/\"")
        .containsIgnoringWhitespaces(PRINCIPAL + " read,write,put,take,manage \"team/\"")
        .containsPattern(" 2147483648 +\"team/\"");
    try (SampleClient client = new SampleClient(cluster, NAMESPACE)) {
      client.call("check-data");
      client.call("check-transfers", bounds);
    }
  }
}
