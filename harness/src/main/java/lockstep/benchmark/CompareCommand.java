package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import lockstep.benchmark.feature.FeatureComparison;
import lockstep.benchmark.feature.FeatureResult;
import lockstep.benchmark.report.BenchmarkResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bench compare}. */
@Command(name = "compare", description = "Compare two outputs of `features --json` by row.")
@SuppressWarnings("NullAway.Init") // Injected by picocli.
final class CompareCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "BASELINE", description = "One or more runs.")
  Path baselineFile;

  @Parameters(index = "1", paramLabel = "CANDIDATE", description = "One or more runs.")
  Path candidateFile;

  @Option(
      names = "--tolerance-percent",
      paramLabel = "P",
      description = "The loss of throughput that a row may have (default 10).")
  double tolerancePercent = 10;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    BenchCommand.validateUsage(
        spec,
        () ->
            requireOption(
                tolerancePercent >= 0 && tolerancePercent <= 100,
                "--tolerance-percent must be 0 to 100"));
    FeatureComparison comparison =
        new FeatureComparison(
            readResults(baselineFile), readResults(candidateFile), tolerancePercent / 100);
    int regressionCount = comparison.findRegressions().size();
    spec.commandLine()
        .getOut()
        .printf("%s%nrows slower or missing: %d%n", comparison.formatTable(), regressionCount);
    return regressionCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private List<FeatureResult> readResults(Path file) {
    try {
      List<FeatureResult> results =
          Files.readAllLines(file).stream()
              .filter(line -> line.startsWith("{\"feature\":"))
              .map(line -> BenchmarkResult.GSON.fromJson(line, FeatureResult.class))
              .toList();
      if (results.isEmpty()) {
        throw new ParameterException(
            spec.commandLine(), file + " has no row of `bench features --json`");
      }
      return results;
    } catch (IOException | JsonParseException e) {
      throw new ParameterException(spec.commandLine(), "cannot read " + file + ": " + e, e);
    }
  }
}
