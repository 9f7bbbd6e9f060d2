package lockstep.peers;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.peers.run.Row;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bin/peers}. */
final class ComparisonOptions {
  private static final String CORE_LIST_PATTERN = "\\d+(-\\d+)?(,\\d+(-\\d+)?)*";
  private static final int MAX_IN_FLIGHT_COUNT = 16_384;

  /** Exceeds the time of the fault plus the slowest peer's election timeout. */
  private static final double MIN_FAILOVER_DURATION_S = 4;

  @Option(
      names = "--rows",
      split = ",",
      paramLabel = "ROW",
      description = "Of ${COMPLETION-CANDIDATES} (default: all).")
  List<Row> rows = List.of(Row.values());

  @Option(
      names = "--peers",
      split = ",",
      paramLabel = "PEER",
      description = "Of ${COMPLETION-CANDIDATES} (default: all).")
  List<PeerKind> peers = List.of(PeerKind.values());

  @Option(names = "--best", description = "Run only the first of each row's peers.")
  boolean usesBestPeerOnly;

  @Option(names = "--skip-lockstep", description = "Run only the peers, to tune them.")
  boolean skipsLockstep;

  @Option(names = "--rounds", paramLabel = "N", description = "Runs of each system (default 3).")
  int roundCount = 3;

  @Option(names = "--warmup-s", paramLabel = "T", description = "Unmeasured time (default 20).")
  double warmupS = 20;

  @Option(
      names = "--native-warmup-s",
      paramLabel = "T",
      description = "The same for NATS and PostgreSQL (default: --warmup-s).")
  @Nullable Double nativeWarmupS;

  @Option(names = "--duration-s", paramLabel = "T", description = "Measured time (default 10).")
  double durationS = 10;

  @Option(
      names = "--in-flight",
      paramLabel = "ROW=N",
      split = ",",
      description = "Overrides a row's operations in flight, on both sides.")
  Map<Row, Integer> inFlightCounts = new LinkedHashMap<>();

  @Option(names = "--scale", paramLabel = "F", description = "Data size of dispatch (default 1).")
  double scale = 1;

  @Option(
      names = "--server-cores",
      paramLabel = "CORES",
      split = "/",
      description = "Default: 8-11/12-15/16-19.")
  List<String> serverCores = List.of("8-11", "12-15", "16-19");

  @Option(names = "--client-cores", paramLabel = "CORES", description = "Default: 20-31.")
  String clientCores = "20-31";

  @Option(names = "--lockstep", paramLabel = "FILE", hidden = true)
  String lockstepProgram = "bin/lockstep";

  @Option(
      names = "--lockstep-option",
      paramLabel = "OPTION",
      description = "Repeatable; passed to lockstep bench.")
  List<String> lockstepOptions = new ArrayList<>();

  @Option(
      names = "--nats-server",
      paramLabel = "FILE",
      description = "Default: /usr/sbin/nats-server.")
  Path natsServerProgram = Path.of("/usr/sbin/nats-server");

  @Option(
      names = "--nats-streams",
      paramLabel = "N",
      description = "The streams that share the values of the row topic (default 3).")
  int natsStreamCount = 3;

  @Option(
      names = "--postgres-bin",
      paramLabel = "DIR",
      description = "Has initdb, postgres and pg_ctl (default: /usr/lib/postgresql/15/bin).")
  Path postgresDirectory = Path.of("/usr/lib/postgresql/15/bin");

  @Option(
      names = "--postgres-connections",
      paramLabel = "N",
      description = "Overrides the tuned value.")
  int postgresConnectionCount;

  @Option(names = "--postgres-batch", paramLabel = "N", description = "Overrides the tuned value.")
  int postgresBatchSize;

  @Option(names = "--postgres-parameter", paramLabel = "NAME=VALUE", description = "Repeatable.")
  Map<String, String> postgresParameters = new LinkedHashMap<>();

  @Option(names = "--work-dir", paramLabel = "DIR", description = "Parent of the temporary files.")
  Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep-files", description = "Keep each run's JSON, logs and data.")
  boolean keepsFiles;

  /** Throws {@link IllegalArgumentException} if an option is invalid or a program is missing. */
  void validate() {
    requireOption(roundCount >= 1, "--rounds must be at least 1");
    requireOption(natsStreamCount >= 1, "--nats-streams must be at least 1");
    requireOption(durationS >= 1, "--duration-s must be at least 1");
    requireOption(
        warmupS >= 0 && (nativeWarmupS == null || nativeWarmupS >= 0),
        "--warmup-s and --native-warmup-s must not be negative");
    requireOption(scale >= 0.0001 && scale <= 100, "--scale must be 0.0001 to 100");
    requireOption(
        inFlightCounts.values().stream()
            .allMatch(count -> count >= 1 && count <= MAX_IN_FLIGHT_COUNT),
        "--in-flight must be 1 to " + MAX_IN_FLIGHT_COUNT);
    requireOption(
        postgresConnectionCount >= 0 && postgresBatchSize >= 0,
        "--postgres-connections and --postgres-batch must not be negative");
    requireOption(
        serverCores.size() == Servers.SERVER_COUNT
            && serverCores.stream().allMatch(cores -> cores.matches(CORE_LIST_PATTERN)),
        "--server-cores needs a list of cores for each of 3 servers, as in 0-3/4-7/8-11");
    requireOption(
        clientCores.matches(CORE_LIST_PATTERN),
        "--client-cores needs a list of cores, as in 12-23");
    List<PeerKind> selectedPeers = rows.stream().flatMap(row -> selectPeers(row).stream()).toList();
    requireOption(!selectedPeers.isEmpty(), "none of --peers can run any of --rows");
    requireOption(
        selectedPeers.stream().noneMatch(PeerKind::isNats) || Files.isExecutable(natsServerProgram),
        natsServerProgram + " was not found: install it (see docs/peers.md) and set --nats-server");
    requireOption(
        selectedPeers.stream().noneMatch(PeerKind::isPostgres)
            || Files.isExecutable(postgresDirectory.resolve("initdb")),
        postgresDirectory
            + " has no initdb: install PostgreSQL (see docs/peers.md) and set --postgres-bin");
  }

  private static void requireOption(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  List<PeerKind> selectPeers(Row row) {
    return PeerKind.listForRow(row).stream()
        .filter(peers::contains)
        .limit(usesBestPeerOnly ? 1 : Long.MAX_VALUE)
        .toList();
  }

  RunSettings createRunSettings(Row row, long seed, boolean isNativeServer) {
    return new RunSettings(
        row,
        inFlightCounts.getOrDefault(row, row.getInFlightCount()),
        isNativeServer && nativeWarmupS != null ? nativeWarmupS : warmupS,
        row.hasFault() ? Math.max(durationS, MIN_FAILOVER_DURATION_S) : durationS,
        scale,
        seed,
        serverCores,
        workDirectory.toAbsolutePath().toString(),
        keepsFiles,
        natsServerProgram.toAbsolutePath().toString(),
        natsStreamCount,
        new RunSettings.Postgres(
            postgresDirectory.toAbsolutePath().toString(),
            postgresConnectionCount,
            postgresBatchSize,
            postgresParameters));
  }
}
