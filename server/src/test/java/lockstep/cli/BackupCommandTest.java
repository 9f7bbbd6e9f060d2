package lockstep.cli;

import static java.util.Objects.requireNonNull;
import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.client.AdminConnection;
import lockstep.admin.client.ClusterLayout;
import lockstep.admin.client.ClusterStatus;
import lockstep.client.LockstepClient;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.channel.TopicOptions;
import lockstep.cluster.ClusterDescriptor;
import lockstep.handle.PutOptions;
import lockstep.local.FileTrees;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.protocol.ChannelBuffer;
import lockstep.recovery.BackupFile;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class BackupCommandTest {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;

  private Path writeSampleBackup() throws IOException {
    Path file = directory.resolve("sample.backup");
    try (TestCluster cluster = TestCluster.start();
        SampleClient client = new SampleClient(cluster)) {
      client.call("write-data!");
      assertThat(
              runCommand("backup", "--servers", cluster.getServerList(), "--output", file)
                  .requireOutput())
          .contains("8 shards");
      runCommand("init", "--servers", cluster.getServerList(), "--restore", file)
          .assertFailure(1, "already belong to a cluster");
      runCommand("backup", "--servers", cluster.getServerList(), "--output", directory)
          .assertFailure(1, "not a regular file");
    }
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files).containsExactly(file);
    }
    return file;
  }

  private static void emptyServers(LocalCluster cluster) throws IOException {
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      cluster.kill(nodeId);
      FileTrees.deleteRecursively(cluster.getDataDirectory(nodeId));
    }
    restartServers(cluster);
  }

  private static void restartServers(LocalCluster cluster) throws IOException {
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      cluster.restart(nodeId);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 5})
  void restoreRefusesDamageAndSurvivesInterruption(int shardCount) throws IOException {
    Path file = writeSampleBackup();
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(4))) {
      emptyServers(cluster);
      String servers = cluster.getServerList();
      checkDamagedFiles(file, servers);

      interruptRestore(cluster);
      restartServers(cluster);
      runCommand("status", "--servers", servers).assertFailure(1, "no cluster yet");
      runCommand("init", "--servers", servers).assertFailure(1, "incomplete restore");

      runCommand("init", "--servers", servers, "--restore", file, "--shards", shardCount)
          .requireOutput();
      ClusterDescriptor restored = cluster.getStatus().descriptor();
      assertThat(restored.shardCount()).isEqualTo(shardCount);
      runCommand("init", "--servers", servers, "--restore", file).requireOutput();
      runCommand("init", "--servers", servers, "--restore", file, "--shards", 9)
          .assertFailure(1, "cannot change to 9");
      assertThat(cluster.getStatus().descriptor()).isEqualTo(restored);
      cluster.kill(3);
      FileTrees.deleteRecursively(cluster.getDataDirectory(3));
      restartServers(cluster);
      cluster.awaitHealthy();
      cluster.kill(0);
      SampleClient.checkData(cluster);
    }
  }

  @Test
  void restoreRefusesServersWhoseHeapIsTooSmallAndChangesNothing() throws Exception {
    Path file = directory.resolve("large.backup");
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<String> tasks =
          client.getChannels().openChannel("tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 2));
      tasks.put("x".repeat(3 << 20));
      runCommand("backup", "--servers", cluster.getServerList(), "--output", file).requireOutput();
    }
    try (TestCluster cluster =
        TestCluster.start(
            options -> options.setNodeCount(1).setProperty("max-state-size", "2MiB"))) {
      emptyServers(cluster);
      runCommand("init", "--servers", cluster.getServerList(), "--restore", file)
          .assertFailure(1, "max-state-size is 2 MiB");
      runCommand("init", "--servers", cluster.getServerList(), "--restore", file, "--shards", 3)
          .assertFailure(1, "max-state-size is 2 MiB");
      runCommand("init", "--servers", cluster.getServerList()).requireOutput();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "max-topic-size, 4MiB, false, disk budget of 4 MiB allows 3 MiB",
    "max-topic-size, 2MiB, true, disk budget of 2 MiB allows 2 MiB",
    "disk-quota, 3MiB, true, MiB of disk"
  })
  void restoreRefusesAServerThatIsTooSmallForTheTopics(
      String setting, String size, boolean hasSubscription, String message) throws IOException {
    Path file = writeTopicBackup("1GiB", hasSubscription);
    try (TestCluster cluster =
        TestCluster.start(options -> options.setNodeCount(1).setProperty(setting, size))) {
      emptyServers(cluster);
      runCommand("init", "--servers", cluster.getServerList(), "--restore", file)
          .assertFailure(1, message);
      runCommand("init", "--servers", cluster.getServerList(), "--restore", file, "--shards", 3)
          .assertFailure(1, message);
    }
  }

  /** The topic takes 83% of 4800 KiB, 91% of 4400 KiB, and 114% of 3500 KiB. */
  @ParameterizedTest
  @CsvSource({"4800KiB, 4400KiB, true", "4800KiB, 3500KiB, false", "1GiB, 4400KiB, false"})
  void restoreAllowsAFullerBudgetOnlyIfTheOriginalWasAtItsOwn(
      String originalBudget, String budget, boolean isAllowed) throws IOException {
    Path file = writeTopicBackup(originalBudget, /* hasSubscription= */ false);
    try (TestCluster cluster =
        TestCluster.start(
            options -> options.setNodeCount(1).setProperty("max-topic-size", budget))) {
      emptyServers(cluster);
      CommandOutcome outcome =
          runCommand("init", "--servers", cluster.getServerList(), "--restore", file);
      if (isAllowed) {
        outcome.requireOutput();
      } else {
        outcome.assertFailure(1, "its disk budget");
      }
    }
  }

  /** Returns the backup of a topic whose segments take 4,000 KiB. */
  private Path writeTopicBackup(String maxTopicSize, boolean hasSubscription) throws IOException {
    Path file = directory.resolve("topics.backup");
    try (TestCluster cluster =
            TestCluster.start(
                options -> options.setNodeCount(1).setProperty("max-topic-size", maxTopicSize));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteTopic<String> topic = client.getChannels().openTopic("events", TopicOptions.DEFAULTS);
      if (hasSubscription) {
        var unused = topic.subscribe("stopped");
      }
      for (int index = 0; index < 40; index++) {
        topic.put("x".repeat(100_000), PutOptions.DEFAULTS);
      }
      cluster
          .getAdmin()
          .awaitStatus(
              "the size of all segments",
              STEP_TIMEOUT,
              status ->
                  status.nodeStatuses().values().stream()
                      .map(NodeStatus::health)
                      .anyMatch(
                          health ->
                              health != null && health.topics().retainedBytes() == 4000 << 10));
      runCommand("backup", "--servers", cluster.getServerList(), "--output", file).requireOutput();
    }
    return file;
  }

  @Test
  void localRestoreThatFailedBeforeItsUploadIsNotAnEmptyCluster() throws IOException {
    BackupFile backup = BackupFile.verify(writeSampleBackup());
    BackupFile newerBackup =
        new BackupFile(
            backup.archive(),
            backup.shardCount(),
            backup.fingerprint(),
            Integer.MAX_VALUE,
            backup.isAtTopicBudget(),
            backup.resolver(),
            backup.sizesByShard());
    Supplier<LocalClusterOptions> options =
        () -> new LocalClusterOptions(directory.resolve("dev")).setInProcess(true).setNodeCount(1);
    assertThatThrownBy(() -> LocalCluster.start(options.get().setBackup(newerBackup)))
        .hasMessageContaining("upgrade the servers first");
    assertThatThrownBy(() -> LocalCluster.start(options.get()))
        .hasMessageContaining("incomplete restore");
    LocalCluster.start(options.get().setBackup(backup)).close();
    try (LocalCluster reopened = LocalCluster.start(options.get())) {
      SampleClient.checkData(reopened);
    }
  }

  @Test
  void restoreRefusesTooFewShardsForThePartitionsAndChangesNothing() throws IOException {
    Path file = directory.resolve("topics.backup");
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1))) {
      try (LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
        for (int index = 0; index < 5; index++) {
          client
              .getChannels()
              .openTopic("events/" + index, TopicOptions.DEFAULTS.withPartitionCount(256));
        }
      }
      runCommand("backup", "--servers", cluster.getServerList(), "--output", file).requireOutput();
      emptyServers(cluster);

      runCommand("init", "--servers", cluster.getServerList(), "--restore", file, "--shards", 1)
          .assertFailure(1, "would have 1280 topics or partitions");
      runCommand("init", "--servers", cluster.getServerList()).requireOutput();
    }
  }

  @Test
  void restoreKeepsDelayedValuesAndTheirDelays() throws Exception {
    Path file = directory.resolve("delays.backup");
    ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 2);
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<String> tasks = client.getChannels().openChannel("tasks", buffer);
      tasks.put("long delay");
      tasks.put("short delay");
      tasks.close();
      requireNonNull(tasks.take()).nack(Duration.ofDays(1));
      requireNonNull(tasks.take()).nack(Duration.ofSeconds(2));
      runCommand("backup", "--servers", cluster.getServerList(), "--output", file).requireOutput();
    }
    BackupFile backup = BackupFile.verify(file);
    try (TestCluster cluster =
            TestCluster.start(options -> options.setNodeCount(1).setBackup(backup));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<String> tasks = client.getChannels().openChannel("tasks", buffer);
      Delivery<String> delivery = requireNonNull(tasks.take());
      assertThat(delivery.getValue()).isEqualTo("short delay");
      assertThat(delivery.getDeliveryCount()).isEqualTo(2);
      delivery.ack();
      // The take would get the other value without its delay, or null without the value.
      assertThatThrownBy(() -> tasks.takeAsync().get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
    }
  }

  /** Leaves one complete upload, which is not a valid state, and one incomplete one. */
  private static void interruptRestore(LocalCluster cluster) throws IOException {
    ClusterDescriptor descriptor = cluster.getAdmin().planNewCluster(new ClusterLayout(8, null));
    try (AdminConnection connection = cluster.getAdmin().connect(cluster.getAddresses().get(0))) {
      for (RecoveryRequest step :
          List.of(
              new RecoveryRequest.BeginRestore(descriptor),
              new RecoveryRequest.Upload(0, new byte[10]),
              new RecoveryRequest.Upload(0, new byte[0]),
              new RecoveryRequest.Upload(1, new byte[10]))) {
        connection.startStep(step, STEP_TIMEOUT).await();
      }
    }
  }

  private void checkDamagedFiles(Path file, String servers) throws IOException {
    Path damaged = directory.resolve("damaged.backup");
    runCommand("init", "--servers", servers, "--restore", damaged)
        .assertFailure(1, "does not exist");
    byte[] content = Files.readAllBytes(file);
    Files.write(damaged, Arrays.copyOf(content, content.length - 1));
    runCommand("init", "--servers", servers, "--restore", damaged).assertFailure(1, "truncated");

    BackupFile original = BackupFile.verify(file);
    Random random = new Random(1);
    int refusalCount = 0;
    for (int trial = 0; trial < 100; trial++) {
      byte[] changed = content.clone();
      changed[random.nextInt(changed.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(damaged, changed);
      try {
        // The bit may be in a field without meaning, such as a file time.
        assertThat(encodeStates(BackupFile.verify(damaged))).isEqualTo(encodeStates(original));
      } catch (IOException refusal) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan(50);

    Files.write(damaged, content);
    try (FileSystem archive = FileSystems.newFileSystem(damaged)) {
      Files.writeString(archive.getPath("backup.properties"), "format-version=6\n");
    }
    runCommand("init", "--servers", servers, "--restore", damaged)
        .assertFailure(1, "format version 6, and this release reads versions 1 to 5");
  }

  private static byte[] encodeStates(BackupFile file) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int shard = 0; shard < file.shardCount(); shard++) {
      file.readState(shard).captureSnapshot().openStream().transferTo(output);
    }
    return output.toByteArray();
  }

  @Test
  void backupStartsAgainAfterLosingAServer() throws Exception {
    Path file = directory.resolve("large.backup");
    try (TestCluster cluster = TestCluster.start();
        SampleClient client = new SampleClient(cluster)) {
      client.call("write-data!");
      client.call("write-random-values!", 32);
      List<ClusterStatus.Shard> shards = cluster.awaitHealthy().shards();
      CompletableFuture<CommandOutcome> backup =
          CompletableFuture.supplyAsync(
              () -> runCommand("backup", "--servers", cluster.getServerList(), "--output", file));
      while (countBytes(directory) == 0 && !backup.isDone()) {
        Thread.sleep(1);
      }
      cluster.kill(requireNonNull(shards.get(shards.size() - 1).leader()));
      backup.get().requireOutput();
    }
    assertThat(countBytes(directory)).as("all files").isEqualTo(Files.size(file));
    BackupFile backup = BackupFile.verify(file);
    try (TestCluster restored = TestCluster.start(options -> options.setBackup(backup))) {
      SampleClient.checkData(restored);
    }
  }

  private static long countBytes(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  @Test
  void pauseEndsWithoutItsBackupAndThenRefusesToCapture() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1));
        SampleClient client = new SampleClient(cluster);
        AdminConnection connection = cluster.getAdmin().connect(cluster.getAddresses().get(0))) {
      connection.startStep(new RecoveryRequest.Pause(List.of(0, 1), 100), STEP_TIMEOUT).await();
      client.call("create-counters!", 8);
      assertThatThrownBy(connection.startStep(new RecoveryRequest.Capture(), STEP_TIMEOUT)::await)
          .hasMessageContaining("resumed before all shards had paused");
      assertThatThrownBy(
              connection.startStep(new RecoveryRequest.Pause(List.of(8), 100), STEP_TIMEOUT)::await)
          .hasMessageContaining("shard 8 is not in 0..7");
    }
  }

  @Test
  void leaderWithoutMajorityDoesNotConfirmItsCapture() throws IOException {
    try (TestCluster cluster = TestCluster.start()) {
      int leader = requireNonNull(cluster.awaitHealthy().shards().get(0).leader());
      try (AdminConnection connection =
          cluster.getAdmin().connect(cluster.getAddresses().get(leader))) {
        connection.startStep(new RecoveryRequest.Pause(List.of(0), 2000), STEP_TIMEOUT).await();
        cluster.kill((leader + 1) % 3);
        cluster.kill((leader + 2) % 3);
        assertThatThrownBy(connection.startStep(new RecoveryRequest.Capture(), STEP_TIMEOUT)::await)
            .hasMessageContaining("shard 0");
      }
    }
  }
}
