package lockstep.cli;

import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import lockstep.admin.client.ClusterLayout;
import lockstep.local.FileTrees;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.recovery.BackupFile;
import lockstep.testing.TestCluster;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireWriter;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories and the backup that each format version wrote. A failure here means
 * that a change needs a migration. {@code -DregenerateFixture=true} writes the fixture of the
 * current version, and never that of an earlier one.
 */
@Timeout(180)
class FormatFixtureTest {
  /** The current version gets its fixture when it is released. */
  private static final int LATEST_RELEASED_VERSION = 4;

  @TempDir Path directory;

  @BeforeAll
  static void regenerateOnRequest() throws Exception {
    if (Boolean.getBoolean("regenerateFixture")) {
      FormatFixture.writeFixture(getFixturePath(FormatVersion.SUPPORTED.newest()));
      FeatureFixture.writeFixture(getFeatureFixturePath(FormatVersion.SUPPORTED.newest()));
    }
  }

  static IntStream listFormatVersions() {
    return IntStream.rangeClosed(1, LATEST_RELEASED_VERSION);
  }

  private static Path getFixturePath(int formatVersion) {
    return Path.of("src/test/resources/format-" + formatVersion + ".zip");
  }

  private static Path getFeatureFixturePath(int formatVersion) {
    return Path.of("src/test/resources/format-" + formatVersion + "-features.zip");
  }

  private void extractFixture(int formatVersion) throws IOException {
    extractArchive(getFixturePath(formatVersion));
  }

  private void extractArchive(Path fixture) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(fixture)) {
      Directories.copyTree(archive.getPath("/"), directory);
    }
  }

  /** Returns a stopped cluster on free ports, whose data directories are those of the fixture. */
  private TestCluster installDirectories() throws IOException {
    return installDirectories(TestCluster.start());
  }

  private TestCluster installDirectories(TestCluster cluster) throws IOException {
    for (int nodeId = 0; nodeId < FormatFixture.SERVER_COUNT; nodeId++) {
      cluster.kill(nodeId);
      FileTrees.deleteRecursively(cluster.getDataDirectory(nodeId));
      Files.move(directory.resolve("node-" + nodeId), cluster.getDataDirectory(nodeId));
    }
    return cluster;
  }

  private static CommandOutcome adoptDirectories(LocalCluster cluster) {
    List<Object> arguments = new ArrayList<>(List.of("adopt"));
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      arguments.add(cluster.getDataDirectory(nodeId));
      arguments.add("--address=" + nodeId + "=" + cluster.getAddresses().get(nodeId));
    }
    return runCommand(arguments.toArray());
  }

  private static void startServers(LocalCluster cluster) throws IOException {
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      cluster.restart(nodeId);
    }
  }

  private static void checkContent(LocalCluster cluster) throws IOException {
    cluster.awaitHealthy();
    try (SampleClient client = new SampleClient(cluster)) {
      assertThat(client.call("read-counters", 3)).isEqualTo(List.of(2L, 2L, 2L));
    }
    SampleClient.checkData(cluster);
  }

  @ParameterizedTest
  @MethodSource("listFormatVersions")
  void opensAdoptedDirectories(int formatVersion) throws IOException {
    extractFixture(formatVersion);
    try (TestCluster cluster = installDirectories()) {
      assertThat(adoptDirectories(cluster).requireOutput()).doesNotContain("quarantine");
      startServers(cluster);
      checkContent(cluster);
    }
  }

  @Test
  void opensDirectoriesWithTheFeaturesOfFormat4() throws IOException {
    extractArchive(getFeatureFixturePath(4));
    try (TestCluster cluster =
        installDirectories(TestCluster.start(LocalClusterOptions::enableTls))) {
      assertThat(adoptDirectories(cluster).requireOutput()).doesNotContain("quarantine");
      startServers(cluster);
      FeatureFixture.checkContent(cluster, directory.resolve(FeatureFixture.KILL_BOUNDS_NAME));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureFixture.SHARD_COUNT, FeatureFixture.SHARD_COUNT + 1})
  void restoresBackupWithTheFeaturesOfFormat4(int shardCount) throws IOException {
    extractArchive(getFeatureFixturePath(4));
    BackupFile backup = BackupFile.verify(directory.resolve(FormatFixture.BACKUP_NAME));
    try (TestCluster cluster =
        TestCluster.start(
            options -> options.enableTls().setShardCount(shardCount).setBackup(backup))) {
      FeatureFixture.checkContent(cluster, directory.resolve(FeatureFixture.BACKUP_BOUNDS_NAME));
    }
  }

  @Test
  void adoptsCopiesThatWereStartedByMistake() throws IOException {
    extractFixture(1);
    try (TestCluster cluster = installDirectories()) {
      adoptDirectories(cluster).requireOutput();
      for (int mistake = 0; mistake < 2; mistake++) {
        for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
          cluster.kill(nodeId);
          Directories.replaceByCopy(cluster.getDataDirectory(nodeId));
        }
        startServers(cluster);
      }
      adoptDirectories(cluster).assertFailure(1, "in use by another server");
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        cluster.kill(nodeId);
      }
      assertThat(adoptDirectories(cluster).requireOutput()).contains("from its quarantine");
      startServers(cluster);
      checkContent(cluster);
    }
  }

  @ParameterizedTest
  @MethodSource("listFormatVersions")
  void restoresBackup(int formatVersion) throws IOException {
    extractFixture(formatVersion);
    BackupFile backup = BackupFile.verify(directory.resolve(FormatFixture.BACKUP_NAME));
    for (ClusterLayout layout :
        List.of(ClusterLayout.DEFAULTS, new ClusterLayout(backup.shardCount() + 1, null))) {
      try (TestCluster cluster =
          TestCluster.start(options -> options.setLayout(layout).setBackup(backup))) {
        SampleClient.checkData(cluster);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listFormatVersions")
  void clientReadsBackup(int formatVersion) throws IOException {
    extractFixture(formatVersion);
    try (TestCluster cluster = TestCluster.start();
        SampleClient client = new SampleClient(cluster)) {
      client.call("check-backup", directory.resolve(FormatFixture.BACKUP_NAME));
    }
  }

  @ParameterizedTest
  @MethodSource("listFormatVersions")
  void adoptRefusesDamagedCopy(int formatVersion) throws IOException {
    extractFixture(formatVersion);
    Path node = directory.resolve("node-0");
    runCommand("adopt", node, "--address", "7=127.0.0.1:1").assertFailure(2, "has no node 7");
    try (Stream<Path> files = Files.list(node)) {
      Path snapshot =
          files
              .filter(file -> file.toString().matches(".*/snapshot-\\w+-0"))
              .findAny()
              .orElseThrow();
      byte[] content = Files.readAllBytes(snapshot);
      content[content.length / 2] ^= 1;
      Files.write(snapshot, content);
    }
    runCommand("adopt", node).assertFailure(1, "fails its checksum");
  }

  @Test
  void refusesNewerFormatVersion() throws IOException {
    extractFixture(1);
    Path node = directory.resolve("node-0");
    byte[] content = Files.readAllBytes(node.resolve("node.meta"));
    content[0] = (byte) (FormatVersion.SUPPORTED.newest() + 1);
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, content.length - Long.BYTES);
    WireWriter writer = new WireWriter();
    writer.writeRaw(content, 0, content.length - Long.BYTES);
    int truncatedChecksum = (int) checksum.getValue();
    writer.writeFixedLong(truncatedChecksum);
    Files.write(node.resolve("node.meta"), writer.toByteArray());
    String message = "node.meta has format version 6, and this release reads versions 1 to 5";
    runCommand("adopt", node).assertFailure(1, message);
    assertThatThrownBy(
            () -> LocalCluster.start(new LocalClusterOptions(directory).setInProcess(true)))
        .hasMessageContaining(message);
    assertThat(node.resolve("node.meta")).hasBinaryContent(writer.toByteArray());
  }
}
