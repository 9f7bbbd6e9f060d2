package lockstep.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clojure.java.api.Clojure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.client.AdminConnection;
import lockstep.admin.client.Polling;
import lockstep.admin.client.ShardAdmin;
import lockstep.client.LockstepClient;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.handle.AtomHandle;
import lockstep.handle.ChannelHandle;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.RefHandle;
import lockstep.handle.ShortageException;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class ResourceExhaustionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Just over half a heap region of 1 MiB, so that each value takes twice its size. */
  private static final String LARGE_VALUE = "x".repeat(520 << 10);

  @Test
  void refusesGrowthWhenOnlyAFollowerIsShortOfDisk() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(
            options ->
                options
                    .setShardCount(1)
                    .setProperty("disk-reserve", "16MiB")
                    .setProperty("wal-segment-size", "1MiB"))) {
      // The winner of the first election would later hand over to the preferred leader.
      new ShardAdmin(cluster.getAdmin()).moveLeader(0, 0);
      int follower = 1;
      Files.writeString(
          cluster.getConfigurationFile(follower),
          "\ndisk-quota=80MiB\n",
          StandardOpenOption.APPEND);
      cluster.restart(follower);
      cluster.awaitHealthy();
      exerciseShortage(
          cluster,
          "node " + follower + " is nearly out of disk space",
          () ->
              assertThat(measureDirectory(cluster.getDataDirectory(follower)))
                  .isLessThan(80L << 20),
          // The shortage ends if the state, room for two snapshots and the filler take under 60
          // MiB.
          stateBytes ->
              writeFiller(cluster.getDataDirectory(follower), (61L << 20) - 3 * stateBytes));
      assertThat(cluster.findLeader("any")).isNotEqualTo(follower);
    }
  }

  @Test
  void survivesAClientThatFillsASmallHeap() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(
            options ->
                options
                    .setInProcess(false)
                    .setNodeCount(1)
                    .addJvmOptions("-Xmx256m", "-XX:+UseG1GC"))) {
      exerciseShortage(cluster, "node 0 is nearly out of heap", () -> {}, stateBytes -> {});
    }
  }

  @Test
  void shortensTheLogToFitTheDisk() throws IOException {
    try (TestCluster cluster =
            TestCluster.start(
                options ->
                    options
                        .setNodeCount(1)
                        .setProperty("min-wal-size", "512MiB")
                        .setProperty("wal-segment-size", "1MiB")
                        .setProperty("disk-reserve", "16MiB")
                        .setProperty("disk-quota", "96MiB"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      AtomHandle<String> atom = client.atom("overwritten");
      atom.create("");
      for (int count = 0; count < 400; count++) {
        retryWhileRefused(() -> atom.reset(LARGE_VALUE));
        assertThat(measureDirectory(cluster.getDataDirectory(0))).isLessThan(96L << 20);
      }
    }
  }

  @Test
  void survivesConcurrentLargeWritesAndARestartWithASmallHeap() throws IOException {
    try (TestCluster cluster =
            TestCluster.start(
                options ->
                    options
                        .setInProcess(false)
                        .setShardCount(64)
                        .setProperty("min-wal-size", "512MiB")
                        .addJvmOptions("-Xmx384m", "-XX:+UseG1GC"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      List<AtomHandle<String>> atoms =
          IntStream.range(0, 640).mapToObj(index -> client.<String>atom("large/" + index)).toList();
      List<CompletableFuture<Boolean>> creations = new ArrayList<>();
      for (AtomHandle<String> atom : atoms) {
        if (creations.size() >= 64) {
          creations.get(creations.size() - 64).join();
        }
        creations.add(
            atom.createAsync(LARGE_VALUE, null)
                .exceptionally(
                    refusal -> {
                      assertThat(refusal).hasMessageContaining("nearly out of heap");
                      return false;
                    }));
      }
      assertThat(creations.stream().map(CompletableFuture::join)).contains(true, false);
      cluster.requireNoFailure(0);
      cluster.restart(0);
      cluster.awaitHealthy();
      for (int index = 0; index < atoms.size(); index++) {
        if (creations.get(index).join()) {
          assertThat(atoms.get(index).getValue()).isEqualTo(LARGE_VALUE);
        }
      }
    }
  }

  private static TestCluster startSmallServer() throws IOException {
    return TestCluster.start(
        options ->
            options
                .setInProcess(false)
                .setNodeCount(1)
                .setShardCount(1)
                .addJvmOptions("-Xmx256m", "-XX:+UseG1GC"));
  }

  @Test
  void multimethodDoesNotRetainItsDispatchValues() throws IOException {
    try (TestCluster cluster = startSmallServer();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      Object update =
          Clojure.var("clojure.core", "load-string")
              .invoke(
                  """
          (ns messages)
          (defmulti count-message identity)
          (defmethod count-message :default [_] 1)
          (fn [total] (+ total (count-message (str total (.repeat "x" 500000)))))
          """);
      AtomHandle<Long> total = client.atom("total");
      total.create(0L);
      for (long expected = 1; expected <= 700; expected++) {
        assertThat(Clojure.var("clojure.core", "swap!").invoke(total, update)).isEqualTo(expected);
      }
    }
  }

  @Test
  void capturesOfStalledBackupsDoNotExhaustTheHeap() throws IOException {
    List<AdminConnection> backups = new ArrayList<>();
    try (TestCluster cluster = startSmallServer();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      List<AtomHandle<String>> atoms =
          IntStream.range(0, 60).mapToObj(index -> client.<String>atom("large/" + index)).toList();
      for (int round = 0; round < 10; round++) {
        for (AtomHandle<String> atom : atoms) {
          if (round > 0) {
            atom.delete();
          }
          retryWhileRefused(() -> atom.create(LARGE_VALUE));
        }
        AdminConnection backup =
            cluster
                .getAdmin()
                .connect(cluster.getAdmin().getStatus().descriptor().findNode(0).address());
        backups.add(backup);
        backup
            .startStep(
                new RecoveryRequest.Pause(List.of(0), RecoveryRequest.MAX_PAUSE_MILLIS), TIMEOUT)
            .await();
        backup.startStep(new RecoveryRequest.Capture(), TIMEOUT).await();
      }
      cluster.requireNoFailure(0);
      assertThat(atoms.get(0).getValue()).isEqualTo(LARGE_VALUE);
      backups.forEach(AdminConnection::close);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void checkpointsAShardThatHasShrunk(int shardCount) throws IOException {
    try (TestCluster cluster =
            TestCluster.start(
                options ->
                    options
                        .setNodeCount(1)
                        .setShardCount(shardCount)
                        .setProperty("min-wal-size", "512MiB")
                        .setProperty("max-state-size", "32MiB"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      List<AtomHandle<String>> atoms =
          IntStream.range(0, 20).mapToObj(index -> client.<String>atom("large/" + index)).toList();
      atoms.forEach(atom -> atom.create(LARGE_VALUE));
      cluster.restart(0);
      cluster.awaitHealthy();
      atoms.forEach(AtomHandle::delete);
      Polling.waitUntil(
          "a snapshot",
          TIMEOUT,
          () ->
              cluster
                          .getDataDirectory(0)
                          .toFile()
                          .list((parent, name) -> name.startsWith("snapshot-"))
                          .length
                      > 0
                  ? null
                  : "there is none");
    }
  }

  @Test
  void readOnlyTransactionsStayWithinTheDiskQuota() throws IOException {
    try (TestCluster cluster =
            TestCluster.start(
                options ->
                    options
                        .setNodeCount(1)
                        .setShardCount(64)
                        .setProperty("wal-segment-size", "1MiB")
                        .setProperty("disk-reserve", "128MiB")
                        .setProperty("disk-quota", "160MiB"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      AtomHandle<String> document = client.atom("document");
      document.create(LARGE_VALUE);
      Path otherFile =
          Files.write(cluster.getDataDirectory(0).resolve("other"), new byte[40 << 20]);
      Polling.waitUntil(
          "a shortage",
          TIMEOUT,
          () ->
              findRefusal(() -> document.reset(LARGE_VALUE)) == null ? "a write succeeded" : null);
      for (int round = 0; round < 40; round++) {
        List<CompletableFuture<String>> reads =
            IntStream.range(0, 8)
                .mapToObj(index -> client.transactAsync(document::getValue))
                .toList();
        assertThat(reads.stream().allMatch(read -> read.join().equals(LARGE_VALUE))).isTrue();
        assertThat(measureDirectory(cluster.getDataDirectory(0))).isLessThan(160L << 20);
      }
      Files.delete(otherFile);
      retryWhileRefused(() -> client.atom("after").create(LARGE_VALUE));
    }
  }

  @Test
  void largeResultsDelayNoOtherClientDuringADiskShortage() throws IOException {
    try (TestCluster cluster =
            TestCluster.start(
                options ->
                    options
                        .setNodeCount(1)
                        .setShardCount(1)
                        .setProperty("wal-segment-size", "1MiB")
                        .setProperty("disk-reserve", "64MiB")
                        .setProperty("disk-quota", "100MiB"));
        LockstepClient worker = LockstepClient.connect(cluster.getServerList());
        LockstepClient reader = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<Long> tasks =
          worker
              .getChannels()
              .openChannel("tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10));
      LongStream.range(0, 5).forEach(tasks::put);
      AtomHandle<Long> counter = worker.atom("counter");
      counter.create(0L);
      AtomHandle<String> document = reader.atom("document");
      document.create("x".repeat(3_000_000));
      Path otherFile =
          Files.write(cluster.getDataDirectory(0).resolve("other"), new byte[70 << 20]);
      Polling.waitUntil(
          "a shortage",
          TIMEOUT,
          () -> findRefusal(() -> counter.reset(0L)) == null ? "a write succeeded" : null);

      List<CompletableFuture<String>> reads =
          IntStream.range(0, 8)
              .mapToObj(index -> reader.transactAsync(document::getValue))
              .toList();
      reads.get(0).join();
      for (int count = 0; count < 5; count++) {
        assertThat(counter.getValue()).isZero();
        tasks.poll().ack();
      }
      assertThat(reads.get(7).isDone()).isFalse();
      Files.delete(otherFile);
    }
  }

  /** Fills the cluster, checks what it still serves, frees space and expects it to recover. */
  private static void exerciseShortage(
      TestCluster cluster,
      String expectedMessage,
      Runnable checkUsage,
      LongConsumer prolongShortage)
      throws IOException {
    try (LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<Long> tasks =
          client
              .getChannels()
              .openChannel("tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10));
      // It has no taker during the shortage, so it accepts no put.
      RemoteChannel<Long> laterTasks =
          client
              .getChannels()
              .openChannel("later-tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10));
      tasks.put(1L);
      tasks.put(2L);
      RefHandle<String> result = client.ref("result");
      result.create("");

      // The first refusal can end by itself, when the log has been shortened.
      List<AtomHandle<String>> atoms = new ArrayList<>();
      long lastSuccessNanos = System.nanoTime();
      while (System.nanoTime() - lastSuccessNanos < Duration.ofSeconds(3).toNanos()) {
        AtomHandle<String> atom = client.atom("large/" + atoms.size());
        if (findRefusal(() -> atom.create(LARGE_VALUE)) == null) {
          atoms.add(atom);
          lastSuccessNanos = System.nanoTime();
        }
        checkUsage.run();
        assertThat(atoms).hasSizeLessThan(500);
      }
      assertThat(atoms).hasSizeGreaterThan(10);
      prolongShortage.accept((long) atoms.size() * LARGE_VALUE.length());
      assertThat(findRefusal(() -> client.atom("small").create(1L))).contains(expectedMessage);
      // A consumer delays a value whose handler throws this class.
      assertThatThrownBy(() -> client.atom("small").create(1L))
          .isInstanceOf(ShortageException.class);
      assertThat(findRefusal(() -> tasks.offer(3L))).contains(expectedMessage);
      assertThat(findRefusal(() -> laterTasks.putInTransaction(0L))).contains(expectedMessage);
      List<CompletableFuture<Boolean>> puts =
          LongStream.range(3, 200).mapToObj(laterTasks::putAsync).toList();
      assertThat(findRefusal(() -> atoms.get(0).reset(LARGE_VALUE + "y")))
          .contains(expectedMessage);

      assertThat(atoms.get(0).getValue()).isEqualTo(LARGE_VALUE);
      tasks.poll().ack();
      Delivery<Long> delivery = tasks.poll();
      ChannelHandle handle = tasks;
      Long value = delivery.getValue();
      client.transact(
          () -> {
            handle.acknowledge(value);
            return result.set("done");
          });
      assertThat(result.getValue()).isEqualTo("done");
      assertThat(tasks.poll()).isNull();
      assertThat(laterTasks.poll()).isNull();

      atoms.subList(1, atoms.size()).forEach(AtomHandle::delete);
      retryWhileRefused(() -> client.atom("after").create(LARGE_VALUE));
      for (long expected = 3; expected < 200; expected++) {
        Delivery<Long> next = laterTasks.takeAsync().join();
        assertThat(next.getValue()).isEqualTo(expected);
        next.ack();
      }
      assertThat(puts).allMatch(CompletableFuture::join);
      assertThat(atoms.get(0).getValue()).isEqualTo(LARGE_VALUE);
    }
  }

  /** Takes the space that a late compaction could free, which would end a shortage. */
  private static void writeFiller(Path directory, long bytes) {
    try {
      Files.write(directory.resolve("filler"), new byte[(int) Math.max(0, bytes)]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void retryWhileRefused(Runnable write) throws IOException {
    Polling.waitUntil("the shortage to end", TIMEOUT, () -> findRefusal(write));
  }

  private static String findRefusal(Runnable write) {
    try {
      write.run();
      return null;
    } catch (LockstepException refusal) {
      assertThat(refusal.getType()).as(refusal.getMessage()).isEqualTo(ErrorType.LIMIT_EXCEEDED);
      return refusal.getMessage();
    }
  }

  private static long measureDirectory(Path directory) {
    return Arrays.stream(directory.toFile().listFiles()).mapToLong(java.io.File::length).sum();
  }
}
