package lockstep.benchmark;

import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** {@code bin/lockstep bench}. Results of different commits are compared, so keep it stable. */
@Command(
    name = "bench",
    description = "Measure a workload, and audit its effects.",
    synopsisSubcommandLabel = "WORKLOAD",
    commandListHeading = "Workloads:%n",
    subcommands = {
      DispatchCommand.class,
      OperationCommand.HotCounterCommand.class,
      OperationCommand.ZipfCommand.class,
      OperationCommand.TransferCommand.class,
      OperationCommand.PutCommand.class,
      OperationCommand.ChannelCommand.class,
      OperationCommand.TopicCommand.class,
      FeaturesCommand.class,
      CompareCommand.class,
      FloorServerCommand.class,
      UsageCommand.class,
    })
public final class BenchCommand {
  /** Runs {@code validation}, and reports a failed {@link #requireOption} as bad usage. */
  static void validateUsage(CommandSpec spec, Runnable validation) {
    try {
      validation.run();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  /** Throws the exception that a command reports as bad usage. */
  static void requireOption(boolean isValid, String message) {
    if (!isValid) {
      throw new IllegalArgumentException(message);
    }
  }
}
