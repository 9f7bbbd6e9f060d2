package lockstep.peers.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.UUID;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;

/** A PostgreSQL primary and its synchronous standby, which share the cores of all three servers. */
final class PostgresCluster {
  private static final String ROLE = "benchmark";

  /** PostgreSQL refuses to run as root, so root runs it as this user. */
  private static final String UNPRIVILEGED_USER = "nobody";

  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  /** Receives one row of a query. */
  interface RowConsumer {
    void accept(ResultSet row) throws SQLException;
  }

  private final Servers servers;
  private final RunSettings.Postgres settings;
  private final List<Integer> ports;
  private final String password = UUID.randomUUID().toString();

  PostgresCluster(Servers servers, RunSettings.Postgres settings) throws IOException {
    this.servers = servers;
    this.settings = settings;
    ports = Servers.findFreePorts(2);
  }

  /** Starts both servers, and runs the SQL resource {@code schemaName}. */
  void start(String schemaName) throws Exception {
    Path directory = servers.getDirectory();
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED_USER));
    }
    Files.writeString(directory.resolve("password"), password);
    runCommand(
        createCommand(
            "initdb",
            "-D",
            "primary",
            "-U",
            ROLE,
            "--pwfile=password",
            "--auth=scram-sha-256",
            "--no-locale",
            "--no-sync",
            "--wal-segsize=64"));
    StringBuilder configuration = new StringBuilder(readResource("postgresql.conf"));
    settings
        .parameters()
        .forEach((name, value) -> configuration.append(name + " = '" + value + "'\n"));
    Files.writeString(
        directory.resolve("primary/postgresql.conf"), configuration, StandardOpenOption.APPEND);
    // The copy of a cluster that is shut down is a valid base backup.
    runCommand(List.of("cp", "-a", "primary", "standby"));
    Files.createFile(directory.resolve("standby/standby.signal"));
    Files.writeString(
        directory.resolve("standby/postgresql.conf"),
        "primary_conninfo = 'host=%s port=%d user=%s password=%s'%n"
            .formatted(Servers.HOST, ports.get(0), ROLE, password),
        StandardOpenOption.APPEND);
    startServer("primary", ports.get(0));
    servers.retryDuringStart(this::connect).close();
    startServer("standby", ports.get(1));
    awaitStandby();
    execute(readResource(schemaName));
  }

  private void startServer(String dataDirectory, int port) throws IOException {
    // SIGKILL would leave the shared memory segments of PostgreSQL behind; SIGQUIT does not.
    servers.startOnAllCores(
        createCommand("postgres", "-D", dataDirectory, "-h", Servers.HOST, "-p", "" + port));
    servers.runBeforeStop(
        () -> runCommand(createCommand("pg_ctl", "stop", "-D", dataDirectory, "-m", "immediate")));
  }

  /** Updates the statistics and writes out the loaded data, so that neither affects the run. */
  void finishLoading() throws Exception {
    execute("VACUUM ANALYZE");
    awaitStandby();
    runCommand(List.of("sync", "-f", "."));
  }

  /** Waits until the standby is synchronous and has replayed all that is written so far. */
  void awaitStandby() throws Exception {
    List<String> positions = new ArrayList<>();
    query("SELECT pg_current_wal_flush_lsn()", row -> positions.add(row.getString(1)));
    String sql =
        "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync' AND replay_lsn >= '"
            + positions.get(0)
            + "'";
    servers.retryDuringStart(
        () -> {
          if (queryNumber(sql) != 1) {
            throw new SQLException("no synchronous standby has reached " + positions.get(0));
          }
          return true;
        });
  }

  Connection connect() throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", ROLE);
    properties.setProperty("password", password);
    properties.setProperty("sslmode", "disable");
    properties.setProperty("prepareThreshold", "1");
    return DriverManager.getConnection(
        "jdbc:postgresql://" + Servers.HOST + ":" + ports.get(0) + "/postgres", properties);
  }

  void execute(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  void query(String sql, RowConsumer consumer) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        consumer.accept(rows);
      }
    }
  }

  long queryNumber(String sql) throws SQLException {
    List<Long> numbers = new ArrayList<>();
    query(sql, row -> numbers.add(row.getLong(1)));
    return numbers.get(0);
  }

  private List<String> createCommand(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=65534", "--clear-groups"));
    }
    command.add(Path.of(settings.programDirectory(), program).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  private void runCommand(List<String> command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command)
            .directory(servers.getDirectory().toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output.strip());
    }
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(PostgresCluster.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
