package lockstep.cli;

import java.io.IOException;
import java.security.Security;
import java.util.Map;
import lockstep.wire.FormatVersion;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** Entry point of the {@code bin/lockstep} commands that run and administer servers. */
@Command(
    name = "lockstep",
    description = "Clojure atoms, refs and channels that keep their meaning across machines.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      DevCommand.class,
      ServerCommand.class,
      InitCommand.class,
      StatusCommand.class,
      LocateCommand.class,
      InspectCommand.class,
      MoveLeaderCommand.class,
      MoveKeyCommand.class,
      CertificatesCommand.class,
      GrantCommand.class,
      RevokeCommand.class,
      QuotaCommand.class,
      AccessCommand.class,
      NodeCommand.class,
      UpgradeCommand.class,
      BackupCommand.class,
      ForceCommand.class,
      DropLostBlocksCommand.class,
      AdoptCommand.class,
    },
    footer = {
      "  classpath     Print the client's class path.",
      "  repl          Start a Clojure REPL with the client loaded.",
      "  demo          Run the dispatch job while a server and a worker are killed.",
      "  bench         Measure a workload.",
      "  verify        Run fault scenarios on real processes and check the history.",
      "  simulate      Run the seeded simulator.",
      "",
      "Run 'lockstep COMMAND --help' for a command's options."
    })
public final class Main {
  private static final Map<String, String> LOG_DEFAULTS =
      Map.of(
          "showDateTime", "true",
          "dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
          "showThreadName", "false",
          "showShortLogName", "true");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean isHelpRequested;

  @Option(
      names = "--version",
      versionHelp = true,
      description = "Print the release and the protocol versions that it supports.")
  boolean isVersionRequested;

  private Main() {}

  /** Returns the parser and executor of the commands. */
  static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new Main());
    commandLine
        .getCommandSpec()
        .version(
            "lockstep %s, protocol version %s"
                .formatted(FormatVersion.getRelease(), FormatVersion.SUPPORTED));
    return commandLine
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Main::reportUsageError)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    command.getErr().println("error: " + error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    command
        .getErr()
        .printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  /**
   * Prints an expected failure as one message. Any other is a defect, and keeps its stack trace.
   */
  private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    boolean isUsageError = failure instanceof IllegalArgumentException;
    if (!isUsageError && !(failure instanceof IOException)) {
      throw failure;
    }
    command.getErr().println("error: " + failure.getMessage());
    return isUsageError ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  public static void main(String[] arguments) {
    LOG_DEFAULTS.forEach(
        (key, value) -> System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + key, value));
    // The code shared with the client logs through the JDK, whose default is two lines per record.
    System.getProperties()
        .putIfAbsent(
            "java.util.logging.SimpleFormatter.format",
            "%1$tFT%1$tT.%1$tL%1$tz %4$s %3$s - %5$s%6$s%n");
    // A restarted server may have a new IP address, and the JDK caches lookups for 30 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    System.exit(StandardStreams.executeCommand(Main::createCommandLine, arguments));
  }
}
