package lockstep.cli;

import static java.util.Objects.requireNonNull;
import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import lockstep.admin.client.Polling;
import lockstep.client.LockstepClient;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.channel.StartPosition;
import lockstep.client.channel.TopicOptions;
import lockstep.handle.LaggedException;
import lockstep.handle.PutOptions;
import lockstep.local.FileTrees;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.recovery.BackupFile;
import lockstep.storage.TopicBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's commands verify the files of topics, and keep every value that some copy has. */
@Timeout(300)
class DamagedTopicTest {
  private static final int VALUE_COUNT = 300;
  private static final String PADDING = " " + "x".repeat(10_000);

  @TempDir Path directory;

  private LocalClusterOptions createOptions(String name, int nodeCount) {
    return new LocalClusterOptions(directory.resolve(name))
        .setNodeCount(nodeCount)
        .setShardCount(1)
        .setInProcess(true);
  }

  private static RemoteTopic<String> openTopic(LockstepClient client) {
    return client.getChannels().openTopic("events", TopicOptions.DEFAULTS);
  }

  /** Returns a cluster whose snapshot lists one segment, which its WAL cannot write again. */
  private LocalCluster startWithBacklog(int nodeCount) throws IOException {
    try (LocalCluster cluster = LocalCluster.start(createOptions("original", 1));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteTopic<String> topic = openTopic(client);
      topic.subscribe("reader");
      LongStream.range(0, VALUE_COUNT)
          .mapToObj(offset -> topic.putAsync(offset + PADDING, PutOptions.DEFAULTS))
          .toList()
          .forEach(CompletableFuture::join);
      return restoreCopy(cluster, "restored", nodeCount);
    }
  }

  private LocalCluster restoreCopy(LocalCluster source, String name, int nodeCount)
      throws IOException {
    Path file = directory.resolve(name + ".backup");
    runCommand("backup", "--servers", source.getServerList(), "--output", file).requireOutput();
    try (BackupFile backup = BackupFile.verify(file)) {
      LocalCluster cluster = LocalCluster.start(createOptions(name, nodeCount).setBackup(backup));
      cluster.awaitHealthy();
      return cluster;
    }
  }

  private static Path findSegment(LocalCluster cluster, int nodeId) throws IOException {
    return findFile(cluster, nodeId, "topic-");
  }

  private static Path findFile(LocalCluster cluster, int nodeId, String prefix) throws IOException {
    try (Stream<Path> files = Files.list(cluster.getDataDirectory(nodeId))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .findFirst()
          .orElseThrow();
    }
  }

  private static List<TopicBlock> readBlocks(Path segment) throws IOException {
    List<TopicBlock> blocks = new ArrayList<>();
    try (InputStream input = Files.newInputStream(segment)) {
      for (TopicBlock.Encoded block; (block = TopicBlock.Encoded.read(input)) != null; ) {
        blocks.add(block.decode());
      }
    }
    return blocks;
  }

  /** Overwrites the header of each of {@code blocks}, so that it no longer locates the next. */
  private static void damageBlocks(Path segment, TopicBlock... blocks) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      for (TopicBlock block : blocks) {
        file.seek(block.position());
        file.write(new byte[TopicBlock.HEADER_BYTES]);
      }
    }
  }

  /** Requires a lag of the values of {@code lostBlocks}, and then all other values in order. */
  private static void assertOnlyLoss(LocalCluster cluster, TopicBlock... lostBlocks)
      throws InterruptedException {
    List<Long> expected = new ArrayList<>(LongStream.range(0, VALUE_COUNT).boxed().toList());
    for (TopicBlock block : lostBlocks) {
      long firstOffset = block.firstOffset();
      expected.removeIf(
          offset -> offset >= firstOffset && offset < firstOffset + block.values().size());
    }
    try (LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<String> subscription = openTopic(client).subscribe("reader");
      if (lostBlocks.length > 0) {
        assertThat(
                catchThrowableOfType(LaggedException.class, subscription::getStatistics)
                    .getMissedCount())
            .isEqualTo(VALUE_COUNT - expected.size());
        subscription.seek(StartPosition.EARLIEST);
      }
      List<Long> offsets = new ArrayList<>();
      for (Delivery<String> delivery; (delivery = subscription.poll()) != null; delivery.ack()) {
        offsets.add(Long.valueOf(delivery.getValue().replace(PADDING, "")));
      }
      assertThat(offsets).isEqualTo(expected);
    }
  }

  private static String waitForOutput(String text, Object... command) throws IOException {
    List<String> outputs = new ArrayList<>();
    Polling.waitUntil(
        text,
        Duration.ofMinutes(2),
        () -> {
          outputs.add(0, runCommand(command).output());
          return outputs.get(0).contains(text) ? null : outputs.get(0);
        });
    return outputs.get(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "truncated", "damaged"})
  void adoptRefusesACopyWithAnIncompleteFile(String damage) throws IOException {
    try (LocalCluster cluster = startWithBacklog(1)) {
      cluster.kill(0);
      Path segment = findSegment(cluster, 0);
      Directories.replaceByCopy(cluster.getDataDirectory(0));
      byte[] content = Files.readAllBytes(segment);
      TopicBlock block = readBlocks(segment).get(5);
      switch (damage) {
        case "missing" -> Files.delete(segment);
        case "truncated" -> Files.write(segment, Arrays.copyOf(content, block.position()));
        default -> damageBlocks(segment, block);
      }
      runCommand("adopt", cluster.getDataDirectory(0))
          .assertFailure(1, requireNonNull(segment.getFileName()).toString());

      Files.write(segment, content);
      runCommand("adopt", cluster.getDataDirectory(0)).requireOutput();
    }
  }

  /** Two quarantines survive, of which either can be chosen, or a replica and a quarantine. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void forceLosesOnlyTheBlocksThatNoCopyHas(int quarantineCount) throws Exception {
    try (LocalCluster cluster = startWithBacklog(3)) {
      List<TopicBlock> blocks = readBlocks(findSegment(cluster, 0));
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.kill(nodeId);
      }
      damageBlocks(findSegment(cluster, 0), blocks.get(2), blocks.get(9), blocks.get(10));
      damageBlocks(findSegment(cluster, 1), blocks.get(0), blocks.get(10), blocks.get(11));
      for (int nodeId = 0; nodeId < 2; nodeId++) {
        if (nodeId < quarantineCount) {
          Directories.replaceByCopy(cluster.getDataDirectory(nodeId));
        }
        cluster.restart(nodeId);
      }
      String servers = cluster.getServerList();

      String plan = waitForOutput("CONTINUES FROM", "force", "--servers", servers, "--dry-run");
      runCommand("force", "--servers", servers, "--accept-data-loss").requireOutput();

      assertOnlyLoss(cluster, blocks.get(10));
      assertThat(plan)
          .contains("- " + blocks.get(10).values().size() + " values of partition 0 of topic");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void dropLosesOnlyTheBlocksThatNoCopyHas(int nodeCount) throws Exception {
    try (LocalCluster cluster = startWithBacklog(nodeCount)) {
      List<TopicBlock> blocks = readBlocks(findSegment(cluster, 0));
      TopicBlock[] lostBlocks = {blocks.get(0), blocks.get(7), blocks.get(blocks.size() - 1)};
      for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
        cluster.kill(nodeId);
        damageBlocks(findSegment(cluster, nodeId), lostBlocks);
        if (nodeCount > 1) {
          damageBlocks(findSegment(cluster, nodeId), blocks.get(8 + nodeId % 2));
        }
      }
      for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
        cluster.restart(nodeId);
      }
      String servers = cluster.getServerList();
      String status = waitForOutput("drop-lost-blocks", "status", "--servers", servers);

      runCommand("drop-lost-blocks", "--servers", servers, "--accept-data-loss").requireOutput();

      for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
        cluster.restart(nodeId);
      }
      cluster.awaitHealthy();
      try (LocalCluster restored = restoreCopy(cluster, "later", 1)) {
        assertOnlyLoss(restored, lostBlocks);
      }
      assertOnlyLoss(cluster, lostBlocks);
      assertThat(status).startsWith("UNHEALTHY");
    }
  }

  /** Stops all servers, damages one block on node 0, and returns that block. */
  private static TopicBlock killServersAndDamageBlock(LocalCluster cluster) throws IOException {
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      cluster.kill(nodeId);
    }
    TopicBlock block = readBlocks(findSegment(cluster, 0)).get(5);
    damageBlocks(findSegment(cluster, 0), block);
    return block;
  }

  private static void runForce(LocalCluster cluster) throws IOException {
    waitForOutput("CONTINUES FROM", "force", "--servers", cluster.getServerList(), "--dry-run");
    runCommand("force", "--servers", cluster.getServerList(), "--accept-data-loss").requireOutput();
  }

  @Test
  void forceReportsTheGapAfterACrashBeforeItsSnapshot() throws Exception {
    try (LocalCluster cluster = startWithBacklog(3)) {
      TopicBlock lostBlock = killServersAndDamageBlock(cluster);
      cluster.restart(0);
      String servers = cluster.getServerList();
      waitForOutput("CONTINUES FROM", "force", "--servers", servers, "--dry-run");
      // A directory with the name of the first temporary snapshot file halts the server.
      Path blockedFile = Path.of(findFile(cluster, 0, "snapshot-") + "-1.tmp");
      Files.createDirectories(blockedFile.resolve("child"));
      assertThat(runCommand("force", "--servers", servers, "--accept-data-loss").exitCode())
          .isOne();
      FileTrees.deleteRecursively(blockedFile);
      cluster.restart(0);

      runForce(cluster);

      assertOnlyLoss(cluster, lostBlock);
    }
  }

  @Test
  void unchosenFileLosesOnlyTheDamagedBlocks() throws Exception {
    try (LocalCluster cluster = startWithBacklog(3)) {
      TopicBlock lostBlock = killServersAndDamageBlock(cluster);
      cluster.restart(1);
      runForce(cluster);
      cluster.restart(0);
      waitForOutput("unchosen-*", "status", "--servers", cluster.getServerList());

      try (BackupFile backup = BackupFile.verify(findFile(cluster, 0, "unchosen-"));
          LocalCluster restored = LocalCluster.start(createOptions("saved", 1).setBackup(backup))) {
        assertOnlyLoss(restored, lostBlock);
      }
    }
  }

  @Test
  void forceFromAQuarantineCopiesNoFile() throws Exception {
    try (LocalCluster cluster = startWithBacklog(1)) {
      cluster.kill(0);
      Directories.replaceByCopy(cluster.getDataDirectory(0));
      Path original = Files.createLink(directory.resolve("original.link"), findSegment(cluster, 0));
      cluster.restart(0);
      String servers = cluster.getServerList();

      waitForOutput("the quarantine on", "force", "--servers", servers, "--dry-run");
      runCommand("force", "--servers", servers, "--accept-data-loss").requireOutput();

      assertThat(Files.isSameFile(original, findSegment(cluster, 0))).isTrue();
      assertOnlyLoss(cluster);
    }
  }
}
