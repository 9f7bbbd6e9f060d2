package lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.PersistentVector;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import lockstep.admin.client.ClusterStatus;
import lockstep.client.ClientOptions;
import lockstep.client.LockstepClient;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.channel.TopicOptions;
import lockstep.handle.PutOptions;
import lockstep.local.JavaExecutable;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.StuckKeys;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(240)
class InspectCommandTest {
  private static CommandOutcome runCommand(TestCluster cluster, Object... arguments) {
    return CommandOutcome.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--servers", cluster.getServerList()))
            .toArray());
  }

  @Test
  void commandsFollowAKeyThatHasMoved() throws IOException {
    try (TestCluster cluster = TestCluster.start();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      client.atom("moved").create("old");
      JsonObject location = runCommand(cluster, "locate", "moved", "--json").parseJson();
      assertThat(location.get("pool").isJsonNull()).isTrue();
      int home = location.get("shard").getAsInt();
      int pool = home == 0 ? 1 : 0;
      runCommand(cluster, "move-key", "moved", 8).assertFailure(2, "shard 8 is neither a pool");
      runCommand(cluster, "move-key", "moved", -1).assertFailure(2, "is neither a pool");

      assertThat(runCommand(cluster, "move-key", "moved", pool).output())
          .isEqualTo("shard " + pool + " owns moved\n");
      client.atom("moved").reset("a longer value");
      assertThat(runCommand(cluster, "inspect", "value", "moved").output())
          .isEqualTo("\"a longer value\"\n");
      assertThat(runCommand(cluster, "locate", "moved").output())
          .startsWith("shard " + home)
          .contains("; moved to shard " + pool);
      assertThat(runCommand(cluster, "status").output())
          .contains("Keys that have moved to shard " + pool + ": 1.");
      JsonObject listing = runCommand(cluster, "inspect", "list", "--json").parseJson();
      assertThat(listing.get("match_count").getAsInt()).isOne();

      runCommand(cluster, "move-key", "moved", home);
      assertThat(runCommand(cluster, "locate", "moved").output()).doesNotContain("moved");
      assertThat(runCommand(cluster, "inspect", "list", "--json").parseJson()).isEqualTo(listing);
    }
  }

  @Test
  void listsObjectsAndPrintsValuesAsText() throws IOException {
    try (TestCluster cluster = TestCluster.start();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      IntStream.range(0, 30)
          .forEach(index -> client.atom("driver/" + (10 + index)).create((long) index));
      client
          .ref("drive\u001b[2J\n")
          .create(
              PersistentVector.create(
                  Clojure.read("{:a #{1}}"), "\u001b", client.atom("driver/10")));

      JsonObject listing =
          runCommand(cluster, "inspect", "list", "driver/", "--limit", 3, "--json").parseJson();
      assertThat(listing.get("match_count").getAsInt()).isEqualTo(30);
      assertThat(listing.getAsJsonArray("objects"))
          .extracting(object -> object.getAsJsonObject().get("name").getAsString())
          .containsExactly("driver/10", "driver/11", "driver/12");
      assertThat(runCommand(cluster, "inspect", "list", "--limit", 2).output())
          .contains("drive\\u001b[2J\\u000a\n", "and 29 more")
          .doesNotContain("\u001b");
      assertThat(runCommand(cluster, "inspect", "value", "drive\u001b[2J\n").output())
          .isEqualTo("[{:a #{1}} \"\\u001b\" #lockstep/atom \"driver/10\"]\n");
      assertThat(runCommand(cluster, "inspect", "value", "driver/11", "--json").output())
          .matches(
              "\\{.name.:.driver/11.,.kind.:.atom.,.byte_count.:\\d,.has_validator.:false,.metadata.:null,.value.:.1.}\n");
      runCommand(cluster, "inspect", "value", "absent")
          .assertFailure(1, "there is no atom or ref absent");
      runCommand(cluster, "inspect", "list", "--limit", 0).assertFailure(2, "--limit 0");
    }
  }

  @Test
  void namesTheValueAndTheHolderOfAHungTaskAsText() throws Exception {
    ClientOptions options = ClientOptions.DEFAULTS.withName("billing\u001b[2J\u009b");
    try (TestCluster cluster = TestCluster.start();
        LockstepClient client = LockstepClient.connect(cluster.getServerList(), options)) {
      RemoteChannel<String> channel =
          client
              .getChannels()
              .openChannel("tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10));
      channel.put("hung\u001b", PutOptions.DEFAULTS.withKey(List.of("parcel", 7)));
      channel.put("waiting");
      channel.put("later", PutOptions.DEFAULTS.withDelay(Duration.ofDays(1)));
      channel.take();

      assertThat(
              runCommand(cluster, "inspect", "channel", "tasks", "--values")
                  .requireOutput()
                  .replaceAll("[0-9.]+ s ", "")
                  .replaceAll(" +", " ")
                  .lines())
          .containsExactly(
              "STATE AGE ATTEMPTS HOLDER KEY VALUE",
              "held 1 billing\\u001b[2J\\u009b [\"parcel\" 7] \"hung\\u001b\"",
              "buffered 0 - - \"waiting\"",
              "delayed 0 - - \"later\"");
      assertThat(runCommand(cluster, "inspect", "channel", "tasks").output())
          .contains("billing\\u001b[2J");
      CommandOutcome held =
          runCommand(
              cluster, "inspect", "channel", "tasks", "--values", "--state", "HELD", "--json");
      assertThat(held.output()).doesNotContain("\u001b", "\u009b");
      assertThat(held.parseJson().getAsJsonArray("values"))
          .extracting(row -> row.getAsJsonObject().get("holder").getAsString())
          .containsExactly(options.name());
      runCommand(cluster, "inspect", "channel", "tasks", "--limit", 1)
          .assertFailure(2, "need --values");
      runCommand(cluster, "inspect", "channel", "tasks", "--values", "--state", "stuck")
          .assertFailure(2, "not stuck");
      runCommand(cluster, "inspect", "channel", "tasks", "--values", "--limit", 1001)
          .assertFailure(2, "not 1001");
      runCommand(cluster, "inspect", "channel", "absent", "--values")
          .assertFailure(1, "there is no channel absent");
    }
  }

  @Test
  void reportsAListingThatEndsAtItsSizeLimit() throws Exception {
    try (TestCluster cluster = TestCluster.start();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<String> channel =
          client
              .getChannels()
              .openChannel("tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10));
      for (int index = 0; index < 3; index++) {
        channel.put("x".repeat(600_000));
      }

      assertThat(runCommand(cluster, "inspect", "channel", "tasks", "--values").requireOutput())
          .endsWith("The listing of buffered values ends after 1 MiB, so some may be missing.\n");
      JsonObject listing =
          runCommand(cluster, "inspect", "channel", "tasks", "--values", "--json").parseJson();
      assertThat(listing.getAsJsonArray("values")).hasSize(2);
      assertThat(listing.get("truncated_states")).hasToString("[\"buffered\"]");
      assertThat(
              runCommand(cluster, "inspect", "channel", "tasks", "--values", "--limit", 2)
                  .requireOutput())
          .doesNotContain("1 MiB");
    }
  }

  @Test
  void listsTheFilesOfASubscription() throws IOException {
    try (TestCluster cluster = TestCluster.start();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteTopic<String> topic = client.getChannels().openTopic("events", TopicOptions.DEFAULTS);
      topic.subscribe("billing");
      IntStream.range(0, 30)
          .forEach(
              index ->
                  topic.put((10 + index) + "x".repeat(30_000), PutOptions.DEFAULTS.withKey(1)));

      JsonObject listing =
          runCommand(
                  cluster,
                  "inspect",
                  "channel",
                  "events",
                  "--subscription",
                  "billing",
                  "--values",
                  "--json")
              .parseJson();
      assertThat(listing.getAsJsonArray("values"))
          .extracting(
              row ->
                  Integer.valueOf(row.getAsJsonObject().get("value").getAsString().substring(1, 3)))
          .isEqualTo(IntStream.range(10, 30).boxed().toList());
      runCommand(cluster, "inspect", "channel", "events", "--subscription", "absent", "--values")
          .assertFailure(1, "there is no subscription absent");
      runCommand(cluster, "inspect", "channel", "absent", "--subscription", "billing", "--values")
          .assertFailure(1, "of a topic absent");
    }
  }

  @Test
  void showsAChannelAndTheBusiestKeys() throws IOException {
    try (TestCluster cluster = TestCluster.start();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<Long> channel =
          client
              .getChannels()
              .openChannel("tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10));
      List.of(1L, 2L, 3L).forEach(channel::put);
      channel.poll();
      assertThat(runCommand(cluster, "inspect", "channel", "tasks").output())
          .contains("open, fixed buffer of 10: 2 buffered, 0 delayed, 1 unacknowledged")
          .containsPattern("127.0.0.1 +1 +0");
      runCommand(cluster, "inspect", "channel", "absent")
          .assertFailure(1, "there is no channel absent");

      for (int size = 0; size < 8; size++) {
        RemoteChannel<Long> other =
            client
                .getChannels()
                .openChannel(
                    "{" + size % 2 + "}" + size, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10));
        LongStream.range(0, size).forEach(other::put);
      }
      assertThat(
              runCommand(cluster, "inspect", "backlog", "--limit", 3, "--json")
                  .parseJson()
                  .getAsJsonArray("channels"))
          .extracting(row -> row.getAsJsonObject().get("name").getAsString())
          .containsExactly("{1}7", "{0}6", "{1}5");
      assertThat(runCommand(cluster, "inspect", "backlog").output())
          .containsPattern("NAME\n +7 +0 +0 +0 +\\d+ s  \\{1}7\n")
          .contains("tasks")
          .doesNotContain("{0}0");

      List<String> names =
          IntStream.range(0, 4000)
              .mapToObj(index -> index % 2 == 0 ? "{a}hot" : "{a}cold/" + index)
              .toList();
      client.atom("{a}hot").create(0L);
      names.stream()
          .map(name -> client.atom(name).getValueAsync().exceptionally(absent -> null))
          .toList()
          .forEach(CompletableFuture::join);
      assertThat(runCommand(cluster, "inspect", "busiest", "--limit", 1).output().lines())
          .hasSize(2)
          .last()
          .asString()
          .endsWith("  {a}hot");
    }
  }

  @Test
  void movesALeaderAndShowsADrainingNode() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(4))) {
      ClusterStatus.Shard shard = cluster.awaitHealthy().shards().get(0);
      int target =
          shard.replicas().stream()
              .filter(nodeId -> !nodeId.equals(shard.leader()))
              .findFirst()
              .orElseThrow();
      int outsider =
          IntStream.range(0, 4)
              .filter(nodeId -> !shard.replicas().contains(nodeId))
              .findFirst()
              .orElseThrow();
      assertThat(runCommand(cluster, "move-leader", 0, target).output())
          .isEqualTo("node " + target + " leads shard 0\n");
      assertThat(cluster.getStatus().shards().get(0).leader()).isEqualTo(target);
      runCommand(cluster, "move-leader", 0, outsider).assertFailure(2, "has no replica of shard 0");
      runCommand(cluster, "move-leader", 8, 0).assertFailure(2, "shard 8 is not in 0..7");

      assertThat(runCommand(cluster, "node", "drain", 3).exitCode()).isZero();
      assertThat(runCommand(cluster, "status").output())
          .containsPattern("node-3 +up, draining +0 +0");
    }
  }

  @Test
  void waitsForTheReplicasOfAnAddedNode() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setNodeCount(3).setShardCount(4))) {
      int nodeId = cluster.addServer();
      assertThat(runCommand(cluster, "status", "--wait-healthy-s", 120).output())
          .containsPattern("node-" + nodeId + " +up +[23] ");
    }
  }

  @Test
  void isUnhealthyWhileANodeRefusesWrites() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(
            options ->
                options
                    .setNodeCount(1)
                    .setProperty("disk-quota", "64MiB")
                    .setProperty("disk-reserve", "64MiB"))) {
      cluster
          .getAdmin()
          .awaitStatus(
              "a shortage",
              Duration.ofSeconds(60),
              status -> status.findResourcePressure(0) != null);
      assertThat(runCommand(cluster, "status").output()).startsWith("UNHEALTHY");
      runCommand(cluster, "status", "--wait-healthy-s", 1).assertFailure(1, "accepts writes");
    }
  }

  @Test
  void listsStuckKeysUntilTheirCoordinatorReturns() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setNodeCount(2).setReplicaCount(1))) {
      int survivor = StuckKeys.makeKeyStuck(cluster, "account/1");
      assertThat(runCommand(cluster, "status").output()).contains("STUCK KEYS", "\naccount/1\n");
      assertThat(runCommand(cluster, "status", "--json").parseJson().get("stuck_keys"))
          .hasToString("[\"account/1\"]");
      assertThat(runCommand(cluster, "inspect", "stuck").output()).isEqualTo("account/1\n");
      CommandOutcome partial = runCommand(cluster, "inspect", "list");
      assertThat(partial.output()).contains("account/1");
      assertThat(partial.errors()).contains("the result is incomplete");
      assertThat(partial.exitCode()).isOne();

      cluster.restart(1 - survivor);
      cluster
          .getAdmin()
          .awaitStatus(
              "no stuck key",
              Duration.ofSeconds(60),
              status -> status.isHealthy() && status.findStuckKeys().isEmpty());
    }
  }

  @Test
  void printsAnAutoAckHandle() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<Long> channel =
          client.getChannels().openChannel("tasks", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1));
      client.atom("holder").create(channel.withAutoAck());

      assertThat(runCommand(cluster, "inspect", "value", "holder").requireOutput())
          .isEqualTo("#lockstep/channel \"tasks\"\n");
    }
  }

  private static String runInAsciiLocale(String arguments) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                "sh",
                "-c",
                "exec \"$0\" -Xmx256m " + Main.class.getName() + " " + arguments,
                JavaExecutable.PATH)
            .redirectErrorStream(true);
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    process.waitFor();
    return output;
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "arguments are always UTF-8 on macOS")
  void keepsTextIntactInAnAsciiLocale() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      client.atom("Caf\u00e9").create(1L);
      String servers = " --servers " + cluster.getServerList();
      assertThat(runInAsciiLocale("inspect list --json" + servers)).contains("Caf\u00e9");
      assertThat(runInAsciiLocale("locate \"$(printf 'Caf\\303\\251')\"" + servers))
          .contains("set LC_ALL to a UTF-8 locale");
    }
  }

  @Test
  void busiestCountsAKeyThatTransactionsDiscover() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1));
        SampleClient client = new SampleClient(cluster)) {
      client.call("write-discovered-key!", 1000);
      assertThat(runCommand(cluster, "inspect", "busiest", "--limit", 1).output())
          .contains("discovered");
    }
  }
}
