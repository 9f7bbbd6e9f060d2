package lockstep.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.client.LockstepClient;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.channel.StartPosition;
import lockstep.client.channel.TopicOptions;
import lockstep.handle.AtomHandle;
import lockstep.handle.ChannelHandle;
import lockstep.handle.DeliveryHandle;
import lockstep.handle.ErrorType;
import lockstep.handle.LaggedException;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
import lockstep.local.FileTrees;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.protocol.ChannelBuffer;
import lockstep.recovery.BackupFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of topics on real servers, through the Java API. */
@Timeout(300)
class TopicFilesTest {
  private static final String PADDING = "x".repeat(10_000);
  private static final int KEY_COUNT = 32;

  @TempDir Path directory;

  private LocalClusterOptions createOptions(String name) {
    return new LocalClusterOptions(directory.resolve(name)).setShardCount(2).setInProcess(true);
  }

  private static RemoteTopic<String> openTopic(LockstepClient client) {
    return client.getChannels().openTopic("events", TopicOptions.DEFAULTS);
  }

  private static void putEvents(RemoteTopic<String> topic, int startIndex, int endIndex) {
    List<CompletableFuture<?>> puts = new ArrayList<>();
    for (int index = startIndex; index < endIndex; index++) {
      puts.add(
          topic.putAsync(index + " " + PADDING, PutOptions.DEFAULTS.withKey(index % KEY_COUNT)));
    }
    puts.forEach(CompletableFuture::join);
  }

  private static void assertEvents(RemoteChannel<String> subscription, int count)
      throws InterruptedException {
    List<Integer> indexes = new ArrayList<>();
    while (indexes.size() < count) {
      for (Delivery<String> delivery : subscription.takeBatch(KEY_COUNT, Duration.ofMinutes(1))) {
        indexes.add(
            Integer.valueOf(delivery.getValue().substring(0, delivery.getValue().indexOf(' '))));
        var unused = delivery.ackAsync();
      }
    }
    assertThat(indexes.stream().collect(Collectors.groupingBy(index -> index % KEY_COUNT)))
        .isEqualTo(
            IntStream.range(0, count)
                .boxed()
                .collect(Collectors.groupingBy(index -> index % KEY_COUNT)));
    assertThat(subscription.poll()).isNull();
  }

  private static List<Path> listSegments(LocalCluster cluster, int nodeId) {
    try (Stream<Path> files = Files.list(cluster.getDataDirectory(nodeId))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith("topic-"))
          .sorted()
          .toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }

  private static void rebuildServer(LocalCluster cluster, int nodeId) throws IOException {
    cluster.kill(nodeId);
    FileTrees.deleteRecursively(cluster.getDataDirectory(nodeId));
    cluster.restart(nodeId);
    cluster.awaitHealthy();
  }

  private static void assertLagIsReported(LocalCluster cluster, int count) throws IOException {
    String servers = cluster.getServerList();
    assertThat(runCommand("inspect", "topics", "--servers", servers).requireOutput())
        .contains("events: 2 of 2 partitions, " + count + " values")
        .containsPattern(count + " +\\d+ +0 +\\d+ s +0  export");
    assertThat(runCommand("inspect", "list", "--servers", servers).requireOutput())
        .doesNotContain("export");
    assertThat(runCommand("status", "--servers", servers).requireOutput())
        .contains("inspect topics");
    double lagCount = 0;
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      URI metrics = URI.create("http://" + cluster.findHttpAddress(nodeId) + "/metrics");
      try (InputStream input = metrics.toURL().openStream()) {
        String prefix =
            "lockstep_subscription_lag_values{subscription=\"export\",topic=\"events\"} ";
        lagCount +=
            new String(input.readAllBytes(), UTF_8)
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .sum();
      }
    }
    assertThat(lagCount).isEqualTo(count);
  }

  /** Returns a cluster whose snapshots list 1,000 events, which its WAL no longer has. */
  private LocalCluster startWithBacklog() throws IOException {
    Path backup = directory.resolve("cluster.backup");
    try (LocalCluster cluster = LocalCluster.start(createOptions("original"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      openTopic(client).subscribe("stopped");
      putEvents(openTopic(client), 0, 1000);
      runCommand("backup", "--servers", cluster.getServerList(), "--output", backup)
          .requireOutput();
    }
    return LocalCluster.start(createOptions("restored").setBackup(BackupFile.verify(backup)));
  }

  @Test
  void aBacklogSurvivesARestoreAndTheLossOfEveryDiskInTurn() throws Exception {
    try (LocalCluster cluster = startWithBacklog();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        putEvents(openTopic(client), 1000 + 100 * nodeId, 1100 + 100 * nodeId);
        rebuildServer(cluster, nodeId);
      }
      assertEvents(openTopic(client).subscribe("stopped", StartPosition.LATEST), 1300);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void subscriptionsKeepTheirPositionsWithAnotherShardCount(int shardCount) throws Exception {
    Path backup = directory.resolve("resharded.backup");
    try (LocalCluster cluster = LocalCluster.start(createOptions("original"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<String> current = openTopic(client).subscribe("current");
      RemoteChannel<String> holding = openTopic(client).subscribe("holding");
      putEvents(openTopic(client), 0, 1000);
      assertEvents(current, 1000);
      assertThat(holding.takeBatch(10, Duration.ofMinutes(1))).isNotEmpty();
      runCommand("backup", "--servers", cluster.getServerList(), "--output", backup)
          .requireOutput();
    }
    try (LocalCluster cluster =
            LocalCluster.start(
                createOptions("restored")
                    .setShardCount(shardCount)
                    .setBackup(BackupFile.verify(backup)));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteTopic<String> topic = openTopic(client);
      assertThat(topic.getPartitionCount()).isEqualTo(2);
      putEvents(topic, 1000, 1100);
      rebuildServer(cluster, 0);
      assertThat(topic.subscribe("current").getStatistics().bufferedCount()).isEqualTo(100);
      assertEvents(topic.subscribe("holding", StartPosition.LATEST), 1100);
      assertEvents(topic.subscribe("new"), 1100);
    }
  }

  @Test
  void aDamagedAndAMissingFileAreFetchedAgain() throws Exception {
    try (LocalCluster cluster = startWithBacklog()) {
      cluster.awaitHealthy();
      cluster.kill(0);
      List<Path> segments = listSegments(cluster, 0);
      assertThat(segments).hasSize(2);
      byte[] flipped = Files.readAllBytes(segments.get(0));
      byte[] deleted = Files.readAllBytes(segments.get(1));
      byte[] damaged = flipped.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(segments.get(0), damaged);
      Files.delete(segments.get(1));
      cluster.restart(0);

      waitUntil(() -> Arrays.equals(Files.readAllBytes(segments.get(0)), flipped));
      waitUntil(
          () ->
              Files.exists(segments.get(1))
                  && Arrays.equals(Files.readAllBytes(segments.get(1)), deleted));
    }
  }

  @Test
  void aBackupWaitsForTheRepairOfTruncatedFiles() throws Exception {
    Path backup = directory.resolve("repaired.backup");
    try (LocalCluster cluster = LocalCluster.start(createOptions("damaged"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      putEvents(openTopic(client), 0, 3000);
      cluster.awaitHealthy();
      // Of two shards with different leaders, at least one has its leader among these nodes.
      for (int nodeId = 0; nodeId < 2; nodeId++) {
        for (Path segment : listSegments(cluster, nodeId)) {
          Files.write(segment, new byte[0]);
        }
      }
      runCommand("backup", "--servers", cluster.getServerList(), "--output", backup)
          .requireOutput();
    }
    try (LocalCluster cluster =
            LocalCluster.start(createOptions("restored").setBackup(BackupFile.verify(backup)));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      assertEvents(openTopic(client).subscribe("reader"), 3000);
    }
  }

  @Test
  void droppingALostBlockLeavesAnExplicitGapAndAllowsBackupsAndRebuilds() throws Exception {
    try (LocalCluster cluster = startWithBacklog();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      String servers = cluster.getServerList();
      cluster.awaitHealthy();
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        Files.delete(listSegments(cluster, nodeId).get(0));
      }
      // The rebuild finds the damage, and cannot finish.
      cluster.kill(2);
      FileTrees.deleteRecursively(cluster.getDataDirectory(2));
      cluster.restart(2);
      waitUntil(
          () -> runCommand("status", "--servers", servers).output().contains("drop-lost-blocks"));
      RemoteChannel<String> subscription = openTopic(client).subscribe("stopped");
      String plan =
          runCommand("drop-lost-blocks", "--servers", servers, "--dry-run").requireOutput();
      assertThat(subscription.getStatistics().bufferedCount()).isEqualTo(1000);

      runCommand("drop-lost-blocks", "--servers", servers, "--accept-data-loss").requireOutput();
      long missedCount =
          catchThrowableOfType(LaggedException.class, subscription::getStatistics).getMissedCount();
      assertThat(plan)
          .contains("would delete " + missedCount + " values of partition 0 of topic \"events\"");
      cluster.awaitHealthy();
      runCommand("backup", "--servers", servers, "--output", directory.resolve("later.backup"))
          .requireOutput();
      subscription.seek(StartPosition.EARLIEST);
      for (long index = missedCount; index < 1000; index++) {
        subscription.take().ack();
      }
      assertThat(subscription.poll()).isNull();
    }
  }

  @Test
  void aJavaTransactionPutsAndAcknowledgesOnlyIfItCommits() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(createOptions("transactions"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      ChannelHandle topic = openTopic(client);
      RemoteChannel<String> subscription = openTopic(client).subscribe("billing");
      AtomHandle<Long> counter = client.atom("counter");
      counter.create(0L);
      for (int index = 0; index < 100; index++) {
        client.transact(
            () -> {
              long number = counter.update(count -> count + 1) - 1;
              return topic.putInTransaction(
                  number + " ", PutOptions.DEFAULTS.withKey(number % KEY_COUNT));
            });
      }
      assertThatThrownBy(
              () ->
                  client.transact(
                      () -> {
                        topic.putInTransaction("100 ");
                        throw new IllegalStateException("aborted");
                      }))
          .hasMessageContaining("aborted");
      assertEvents(subscription, 100);

      subscription.seek(StartPosition.EARLIEST);
      ChannelHandle source = subscription;
      DeliveryHandle<?> delivery = subscription.take();
      client.transact(
          () -> {
            source.acknowledge(delivery);
            return topic.putInTransaction("next", PutOptions.DEFAULTS.withKey(counter));
          });
      assertThat(subscription.getStatistics().heldCount()).isZero();
      assertThat(subscription.getStatistics().bufferedCount()).isEqualTo(100);
    }
  }

  @Test
  void theBudgetRefusesOnlyTopicPutsAndNamesTheSubscriptionThatLags() throws Exception {
    LocalClusterOptions options =
        createOptions("limited").setProperty("max-topic-size", "4MiB").enableHttp();
    try (LocalCluster cluster = LocalCluster.start(options);
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteTopic<String> topic = openTopic(client);
      RemoteChannel<String> export = topic.subscribe("export");
      int[] count = {0};
      assertThatThrownBy(
              () -> {
                while (true) {
                  topic.put(
                      count[0] + " " + PADDING, PutOptions.DEFAULTS.withKey(count[0] % KEY_COUNT));
                  count[0]++;
                }
              })
          .isInstanceOfSatisfying(
              LockstepException.class,
              error -> assertThat(error.getType()).isEqualTo(ErrorType.LIMIT_EXCEEDED))
          .hasMessageContaining("subscription \"export\" of topic \"events\" lags");
      assertThat(count[0]).isGreaterThan(300);
      assertLagIsReported(cluster, count[0]);
      ChannelHandle handle = topic;
      assertThatThrownBy(() -> client.transact(() -> handle.putInTransaction("refused")))
          .hasMessageContaining("subscription \"export\"");
      assertThat(
              client
                  .getChannels()
                  .openChannel("other", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1))
                  .put(PADDING))
          .isTrue();

      assertEvents(export, count[0]);
      waitUntil(
          () ->
              topic
                  .putAsync("accepted", PutOptions.DEFAULTS)
                  .handle((unused, error) -> error == null)
                  .join());
      topic.delete();
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        int node = nodeId;
        waitUntil(() -> listSegments(cluster, node).isEmpty());
      }
    }
  }
}
