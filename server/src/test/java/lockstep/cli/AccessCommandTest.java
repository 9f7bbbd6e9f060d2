package lockstep.cli;

import static lockstep.cli.CommandOutcome.runAdminCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import lockstep.admin.client.Polling;
import lockstep.client.ClientOptions;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.handle.ForbiddenException;
import lockstep.local.FileTrees;
import lockstep.local.LocalCluster;
import lockstep.protocol.ObjectName;
import lockstep.recovery.BackupFile;
import lockstep.security.CertificateAuthority;
import lockstep.testing.TestCluster;
import lockstep.transport.CredentialRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class AccessCommandTest {
  private static final String CLIENT = CertificateAuthority.DEFAULT_HOLDER_NAME;
  private static final int NAME_COUNT = 16;

  @TempDir Path directory;

  private static LockstepClient connect(LocalCluster cluster) {
    return LockstepClient.connect(
        cluster.getServerList(),
        new ClientOptions(
            Duration.ofSeconds(60), cluster.getCredentialFile(CredentialRole.CLIENT)));
  }

  private static AtomHandle<String> getAtom(LockstepClient client, String name) {
    return new AtomHandle<>(client, ObjectName.of(name));
  }

  private static void assertDenied(LockstepClient client, String prefix) {
    for (int index = 0; index < NAME_COUNT; index++) {
      String name = prefix + index;
      assertThatThrownBy(() -> getAtom(client, name).create(""))
          .isInstanceOfSatisfying(
              ForbiddenException.class, denial -> assertThat(denial.getName()).isEqualTo(name));
    }
  }

  private static void assertPolicyHolds(LocalCluster cluster, String expectedListing)
      throws IOException {
    try (LockstepClient client = connect(cluster)) {
      assertDenied(client, "other/");
      assertThat(getAtom(client, "own/0").deref()).isEqualTo("value");
    }
    cluster
        .getAdmin()
        .awaitStatus("all leaders", Duration.ofSeconds(60), status -> status.hasAllLeaders());
    assertThat(runAdminCommand(cluster, "access", "list").requireOutput())
        .isEqualTo(expectedListing);
  }

  @Test
  void policySurvivesRestartRebuildForceAndRestore() throws IOException {
    Path file = directory.resolve("access.backup");
    String listing;
    try (TestCluster cluster = TestCluster.start(options -> options.enableTls().setShardCount(4))) {
      runAdminCommand(cluster, "grant", CLIENT, "--prefix", "own/", "--allow", "Write, read")
          .requireOutput();
      runAdminCommand(cluster, "grant", CLIENT, "--prefix", "other/", "--allow", "write")
          .requireOutput();
      runAdminCommand(cluster, "quota", "--prefix", "own/", "--max-bytes", "2GiB").requireOutput();
      try (LockstepClient client = connect(cluster)) {
        getAtom(client, "own/0").create("value");
        getAtom(client, "other/0").create("value");
        runAdminCommand(cluster, "revoke", CLIENT, "--prefix", "other/").requireOutput();
        assertDenied(client, "other/");
      }
      listing = runAdminCommand(cluster, "access", "list").requireOutput();
      assertThat(listing)
          .containsIgnoringWhitespaces("(nobody) - \"other/\"")
          .containsIgnoringWhitespaces(CLIENT + " read,write \"own/\"")
          .containsPattern(" [1-9]\\d +2147483648 +\"own/\"");
      runAdminCommand(cluster, "backup", "--output", file).requireOutput();

      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.restart(nodeId);
      }
      assertPolicyHolds(cluster, listing);

      cluster.awaitHealthy();
      cluster.kill(0);
      FileTrees.deleteRecursively(cluster.getDataDirectory(0));
      cluster.restart(0);
      cluster.awaitHealthy();
      cluster.kill(1);
      cluster.kill(2);
      Polling.waitUntil(
          "the forced recovery",
          Duration.ofSeconds(60),
          () -> {
            String output = runAdminCommand(cluster, "force", "--accept-data-loss").output();
            return cluster.getStatus().hasAllLeaders() && output.contains("forced") ? null : output;
          });
      assertPolicyHolds(cluster, listing);
    }
    BackupFile backup = BackupFile.verify(file);
    try (TestCluster restored =
        TestCluster.start(options -> options.enableTls().setShardCount(7).setBackup(backup))) {
      assertPolicyHolds(restored, listing);
    }
    try (TestCluster withoutTls =
            TestCluster.start(options -> options.setShardCount(4).setBackup(backup));
        LockstepClient client = connect(withoutTls)) {
      assertDenied(client, "own/");
      runAdminCommand(withoutTls, "access", "open", "--prefix", "own/").requireOutput();
      assertThat(getAtom(client, "own/0").deref()).isEqualTo("value");
    }
  }

  @Test
  void badInputNamesItsCauseAndChangesNothing() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1))) {
      runAdminCommand(cluster, "grant", "ana", "--prefix", "a/", "--allow", "read")
          .assertFailure(2, "grants need mutual TLS");
      runAdminCommand(cluster, "grant", "ana", "--prefix", "a/", "--allow", "read,delete")
          .assertFailure(2, "unknown permission \"delete\"");
      runAdminCommand(cluster, "grant", "CN=ana", "--prefix", "a/", "--allow", "read")
          .assertFailure(2, "invalid client name");
      runAdminCommand(cluster, "revoke", "ana", "--prefix", "a/")
          .assertFailure(2, "has no grant on \"a/\"");
      runAdminCommand(cluster, "access", "open", "--prefix", "a/")
          .assertFailure(2, "not a protected prefix");
      runAdminCommand(cluster, "quota", "--prefix", "a/", "--max-bytes", "2GB")
          .assertFailure(2, "KiB, MiB or GiB");
      runAdminCommand(cluster, "quota", "--prefix", "a".repeat(513), "--max-bytes", "1")
          .assertFailure(2, "at most 512 bytes");
      runAdminCommand(cluster, "quota", "--prefix", "a/", "--max-bytes", "1KiB").requireOutput();
      runAdminCommand(cluster, "quota", "--prefix", "a/", "--max-bytes", "none").requireOutput();

      assertThat(runAdminCommand(cluster, "access", "list", "--json").requireOutput())
          .isEqualToIgnoringWhitespace("{\"protections\":[],\"quotas\":[]}");
    }
  }
}
