package lockstep.benchmark;

import static java.util.Objects.requireNonNullElse;
import static lockstep.benchmark.BenchCommand.requireOption;

import lockstep.benchmark.operation.AuditedOperation;
import lockstep.benchmark.operation.ChannelRoundTrip;
import lockstep.benchmark.operation.CounterIncrement;
import lockstep.benchmark.operation.KeyUpdate;
import lockstep.benchmark.operation.OperationWorkload;
import lockstep.benchmark.operation.TopicRoundTrip;
import lockstep.benchmark.operation.TransactionalPut;
import lockstep.benchmark.operation.Transfer;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Workload;
import lockstep.protocol.TopicSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The subcommands of {@code bench} that measure a single operation. */
abstract class OperationCommand extends WorkloadCommand {
  private static final int DEFAULT_IN_FLIGHT_COUNT = 1024;

  @Option(
      names = "--in-flight",
      paramLabel = "N",
      description = "Operations in flight, closed loop (default 1,024 without --rate).")
  @Nullable Integer inFlightCount;

  @Option(names = "--clients", paramLabel = "N", description = "Clients (default 4).")
  int clientCount = 4;

  @Option(
      names = "--timeout-ms",
      paramLabel = "T",
      description =
          "The clients' timeout. Writes that reach it are counted, and do not end the run.")
  @Nullable Integer timeoutMillis;

  abstract AuditedOperation createOperation(RunContext context);

  void validateOperationOptions() {}

  @Override
  LoadSettings createLoadSettings() {
    requireOption(run.rate == null || inFlightCount == null, "use --rate or --in-flight, not both");
    requireOption(timeoutMillis == null || timeoutMillis >= 1, "--timeout-ms must be at least 1");
    validateOperationOptions();
    int effectiveCount = inFlightCount == null ? DEFAULT_IN_FLIGHT_COUNT : inFlightCount;
    inFlightCount = run.rate == null ? effectiveCount : null;
    return run.createLoadSettings(0, effectiveCount, clientCount);
  }

  @Override
  Workload createWorkload(RunContext context) {
    return new OperationWorkload(context, createOperation(context), timeoutMillis);
  }

  @Command(name = "hot-counter", description = "Swap one counter.")
  static final class HotCounterCommand extends OperationCommand {
    @Override
    AuditedOperation createOperation(RunContext context) {
      return new CounterIncrement(context);
    }
  }

  @Command(name = "zipf", description = "Swap atoms chosen by a Zipf distribution.")
  static final class ZipfCommand extends OperationCommand {
    private static final int MAX_VALUE_BYTES = 1 << 20;

    @Option(names = "--keys", paramLabel = "N", description = "Atoms (default 100,000).")
    int keyCount = 100_000;

    @Option(names = "--exponent", paramLabel = "S", description = "0 is uniform (default 0.99).")
    double exponent = 0.99;

    @Option(names = "--value-bytes", paramLabel = "N", description = "Atom size (default 200).")
    int valueBytes = 200;

    @Override
    void validateOperationOptions() {
      requireOption(keyCount >= 1, "--keys must be at least 1");
      requireOption(exponent >= 0, "--exponent must not be negative");
      requireOption(
          valueBytes >= KeyUpdate.OVERHEAD_BYTES && valueBytes <= MAX_VALUE_BYTES,
          "--value-bytes must be " + KeyUpdate.OVERHEAD_BYTES + " to " + MAX_VALUE_BYTES);
    }

    @Override
    AuditedOperation createOperation(RunContext context) {
      return new KeyUpdate(context, keyCount, exponent, valueBytes);
    }
  }

  @Command(name = "transfer", description = "Move an amount between two refs in a transaction.")
  static final class TransferCommand extends OperationCommand {
    @Option(names = "--refs", paramLabel = "N", description = "Refs (default 50,000).")
    int refCount = 50_000;

    @Option(
        names = "--pattern",
        description = "uniform (default), zipf, hub (one ref in every transfer) or pair (two).")
    Transfer.Pattern pattern = Transfer.Pattern.UNIFORM;

    @Override
    void validateOperationOptions() {
      requireOption(refCount >= 2, "--refs must be at least 2");
    }

    @Override
    AuditedOperation createOperation(RunContext context) {
      return new Transfer(context, pattern, refCount);
    }
  }

  @Command(name = "put", description = "Swap an atom and put on channels in a transaction.")
  static final class PutCommand extends OperationCommand {
    @Option(names = "--keys", paramLabel = "N", description = "Atoms (default 500).")
    int keyCount = 500;

    @Option(
        names = "--pattern",
        description =
            "one (of 16 channels, the default), four (of 64) or loop (1 of 16 in a doseq).")
    TransactionalPut.Pattern pattern = TransactionalPut.Pattern.ONE;

    @Override
    void validateOperationOptions() {
      requireOption(keyCount >= 1, "--keys must be at least 1");
    }

    @Override
    AuditedOperation createOperation(RunContext context) {
      return new TransactionalPut(context, pattern, keyCount);
    }
  }

  @Command(name = "channel", description = "Put, take and acknowledge 200 bytes on one channel.")
  static final class ChannelCommand extends OperationCommand {
    @Override
    AuditedOperation createOperation(RunContext context) {
      return new ChannelRoundTrip(context);
    }
  }

  /** {@code bench topic}. */
  @Command(
      name = "topic",
      description = "Put 200 bytes on a topic, and handle them in each subscription.")
  static final class TopicCommand extends OperationCommand {
    @Option(
        names = "--subscriptions",
        paramLabel = "N",
        description = "Running subscriptions (default 3).")
    int subscriptionCount = 3;

    @Option(
        names = "--stopped",
        paramLabel = "N",
        description = "Further subscriptions, which catch up from disk after the load (default 0).")
    int stoppedCount;

    @Option(
        names = "--partitions",
        paramLabel = "N",
        description = "Default: the number of shards.")
    @Nullable Integer partitionCount;

    @Override
    void validateOperationOptions() {
      requireOption(
          subscriptionCount >= 0 && stoppedCount >= 0,
          "--subscriptions and --stopped must not be negative");
      TopicSettings.requirePartitionCount(requireNonNullElse(partitionCount, 1));
    }

    @Override
    AuditedOperation createOperation(RunContext context) {
      return new TopicRoundTrip(
          context, new TopicRoundTrip.Settings(subscriptionCount, stoppedCount, partitionCount));
    }
  }
}
