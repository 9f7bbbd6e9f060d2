package lockstep.benchmark;

import picocli.CommandLine.Command;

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
      OperationCommand.ChannelCommand.class,
      FeaturesCommand.class,
    })
public final class BenchCommand {
  /** Throws the exception that {@link WorkloadCommand} reports as bad usage. */
  static void requireOption(boolean isValid, String message) {
    if (!isValid) {
      throw new IllegalArgumentException(message);
    }
  }
}
