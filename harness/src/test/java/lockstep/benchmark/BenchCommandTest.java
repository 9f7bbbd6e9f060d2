package lockstep.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lockstep.admin.client.Polling;
import lockstep.admin.client.ShardAdmin;
import lockstep.client.ClientFaults;
import lockstep.client.LockstepClient;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the workloads briefly, one after another on one cluster. */
class BenchCommandTest {
  private static final String SMALL_DISPATCH =
      "dispatch --rate 50 --scale 0.0002 --clients 8 --worker-processes 1";

  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  private BenchRun runBench(String arguments, String... pathArguments) {
    return runBench(cluster, arguments, pathArguments);
  }

  private BenchRun runBench(TestCluster target, String arguments, String... pathArguments) {
    return BenchRun.execute(
        arguments + " --warmup-s 0 --duration-s 1 --json --servers " + target.getServerList(),
        Stream.concat(Stream.of("--work-dir=" + directory), Stream.of(pathArguments))
            .toArray(String[]::new));
  }

  @Test
  void resultStatesSizeOfGivenCluster() throws IOException {
    JsonObject settings =
        runBench("hot-counter --rate 10 --nodes 9 --shards 99")
            .assertExitCode(0)
            .parseResult()
            .getAsJsonObject("settings");
    assertThat(settings.get("nodes").getAsInt()).isEqualTo(cluster.getNodeCount());
    assertThat(settings.get("shards").getAsInt()).isEqualTo(cluster.getStatus().shards().size());
  }

  @Test
  void everyFeaturePassesItsChecks() {
    BenchRun run =
        BenchRun.execute(
            "features --jit-warmup-s 0 --warmup-s 0 --duration-s 0.1 --scale 0.01 --json"
                + " --only ^(?!beside-(?!hot-atom/)|.*1MiB) --servers "
                + cluster.getServerList(),
            "--work-dir=" + directory);
    assertThat(run.assertExitCode(0).output())
        .contains("\"feature\":\"transaction-200\",\"api\":\"java\"", "neighbour_throughput");
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hot-counter --rate 100",
        "hot-counter --in-flight 8",
        "hot-counter --in-flight 8 --reconnect-at 0.3,0.6",
        "zipf --keys 50 --rate 100",
        "hot-counter --rate 100 --timeout-ms 5000",
        "transfer --refs 20 --pattern hub --in-flight 8",
        "put --keys 20 --pattern four --in-flight 8",
        "put --keys 20 --pattern loop --in-flight 8",
        "channel --rate 100",
        "topic --rate 100 --stopped 1",
        SMALL_DISPATCH + " --snapshot-interval-s 0.2",
        SMALL_DISPATCH + " --publish captured",
        SMALL_DISPATCH + " --publish computed",
        SMALL_DISPATCH + " --backlog-mib 1",
        "dispatch --in-flight 16 --scale 0.0002 --clients 8 --worker-processes 1",
        SMALL_DISPATCH + " --mode async",
        SMALL_DISPATCH + " --mode steps --channels 3 --handler-ms 5"
      })
  void workloadPassesItsAudit(String arguments) {
    JsonObject result = runBench(arguments).assertExitCode(0).parseResult();
    assertThat(result.get("audit").getAsString()).isEqualTo("ok");
    assertThat(result.get("max_ms").getAsDouble()).isPositive();
    assertThat(result.keySet()).contains("throughput", "p50_ms", "p99_ms", "p999_ms");
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"duplicate", "loss"})
  void plantedDefectFailsAudit(String defect) {
    Path report = directory.resolve("report.html");
    BenchRun run =
        runBench(SMALL_DISPATCH + " --plant " + defect, "--report=" + report).assertExitCode(1);
    assertThat(run.parseResult().get("audit").getAsString()).containsPattern("parcel \\d+ is");
    assertThat(run.log()).containsSubsequence("AUDIT FAILED", "window");
    assertThat(report).content().contains("<h1>AUDIT FAILED");
  }

  @Test
  void missingEventFailsAudit() {
    BenchRun run = runBench(SMALL_DISPATCH + " --publish captured --plant loss").assertExitCode(1);
    assertThat(run.parseResult().get("audit").getAsString()).contains("task 1 has no event");
  }

  @Test
  void twoMachinesProduceOneResult() throws Exception {
    String arguments = SMALL_DISPATCH + " --run-id shared --machine-count 2 --machine-index ";
    CompletableFuture<BenchRun> second =
        CompletableFuture.supplyAsync(() -> runBench(arguments + 1));
    JsonObject result = runBench(arguments + 0).assertExitCode(0).parseResult();
    assertThat(second.get().assertExitCode(0).output()).isEmpty();
    assertThat(result.get("audited_task_count").getAsInt()).isEqualTo(50);
  }

  @Test
  void everyClientOfEveryMachineReconnects() throws Exception {
    // With more servers, the number of connections of a client depends on the shards that it uses.
    try (TestCluster server = TestCluster.start(options -> options.setNodeCount(1))) {
      String arguments =
          SMALL_DISPATCH
              + " --reconnect-at 0.5 --run-id reconnect --machine-count 2 --machine-index ";
      CompletableFuture<BenchRun> second =
          CompletableFuture.supplyAsync(() -> runBench(server, arguments + 1));
      JsonObject result = runBench(server, arguments + 0).assertExitCode(0).parseResult();
      second.get().assertExitCode(0);
      assertThat(result.get("audited_task_count").getAsInt()).isEqualTo(50);
      assertThat(result.get("closed_connection_count").getAsInt()).isEqualTo(8);
      assertThat(result.get("events").toString()).contains("closed all client", "calm_p99_ms");
    }
  }

  @Test
  void reconnectionClosesEveryConnectionOfAClient() throws IOException {
    try (TestCluster servers = TestCluster.start(options -> options.setShardCount(3));
        LockstepClient first = LockstepClient.connect(servers.getServerList());
        LockstepClient second = LockstepClient.connect(servers.getServerList())) {
      for (int shard = 0; shard < 3; shard++) {
        new ShardAdmin(servers.getAdmin()).moveLeader(shard, shard);
      }
      Polling.waitUntil(
          "a connection of each client to each server",
          Duration.ofMinutes(2),
          () -> {
            for (int index = 0; index < 20; index++) {
              first.atom("key/" + index).create(0L);
              second.atom("key/" + index).create(0L);
            }
            int openCount =
                servers.getStatus().nodeStatuses().values().stream()
                    .mapToInt(status -> status.health().clientCount())
                    .sum();
            return openCount == 6 ? null : openCount + " connections are open";
          });

      assertThat(ClientFaults.closeConnections(List.of(first, second))).isEqualTo(6);
    }
  }

  @Test
  void workersConnectToStartedClusterWithTls() {
    BenchRun run =
        BenchRun.execute(
            SMALL_DISPATCH + " --tls --nodes 1 --shards 2 --warmup-s 0 --duration-s 1 --json",
            "--work-dir=" + directory);
    assertThat(run.assertExitCode(0).parseResult().get("audit").getAsString()).isEqualTo("ok");
  }

  @ParameterizedTest
  @CsvSource({
    "hot-counter --rate 0, --rate must be",
    "hot-counter --timeout-ms 0, --timeout-ms must be",
    "hot-counter --rate 10 --in-flight 10, not both",
    "hot-counter --kill-worker-at 0, dispatch worker process",
    "dispatch --kill-server-at 0, cannot be used with --servers",
    "dispatch --rate 10 --in-flight 10, not both",
    "dispatch --reconnect-at 1, less than --duration-s",
    "dispatch --rebuild-server-at 0, cannot be used with --servers",
    "dispatch --slow-share 1, --slow-share must be",
    "dispatch --target-server gateway, --target-server must be",
    "zipf --target-server counter, --target-server must be",
    "dispatch --floor, use only --floor-servers",
    "dispatch --floor-servers 127.0.0.1:1, needs 3 to 256 servers",
    "dispatch --clients 2, --clients must provide",
    "zipf --round-trip-ms 5, --round-trip-ms cannot be used with --servers",
    "zipf --round-trip-ms NaN, --round-trip-ms must be 0 to 1000",
    "zipf --proxy-cores 0, --proxy-cores needs --round-trip-ms",
    "zipf --tls, use --credential FILE",
    "zipf --machine-count 2, needs --run-id",
    "zipf --report missing/report.html, does not exist"
  })
  void badUsageIsRefused(String arguments, String message) {
    assertThat(runBench(arguments).assertExitCode(2).log()).contains(message);
  }
}
