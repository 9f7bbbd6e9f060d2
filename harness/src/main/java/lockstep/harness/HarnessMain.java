package lockstep.harness;

import lockstep.benchmark.BenchCommand;
import lockstep.benchmark.DemoCommand;
import lockstep.cli.StandardStreams;
import lockstep.fault.VerifyCommand;
import lockstep.simulation.SimulateCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Entry point of the {@code bin/lockstep} commands that measure and check a cluster. */
@Command(
    name = "lockstep",
    subcommands = {
      SimulateCommand.class,
      DemoCommand.class,
      BenchCommand.class,
      VerifyCommand.class,
    })
public final class HarnessMain {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean isHelpRequested;

  private HarnessMain() {}

  /** Returns the parser and executor of the commands. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new HarnessMain()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  public static void main(String[] arguments) {
    System.exit(StandardStreams.executeCommand(HarnessMain::createCommandLine, arguments));
  }
}
