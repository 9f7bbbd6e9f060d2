package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import lockstep.simulation.contention.ContentionCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** Latencies here are in virtual time, so they do not depend on the machine. */
class ContentionTest {
  @ParameterizedTest
  @ValueSource(strings = {"HUB", "PAIR", "ZIPF"})
  void hotKeyTakesManyTransactionsPerRoundTrip(String pattern) {
    assertThat(measureP99Millis("--check-logs --rates 2000,2000,2000 --pattern " + pattern))
        .isLessThan(50);
  }

  @Test
  @ExpectedToFail(
      value = "transfers among many busy keys wait while those keys change their coordinator",
      withExceptions = AssertionError.class)
  void skewedTransfersTakeUnderTenCommits() {
    assertThat(measureP99Millis("--commit-ms 15 --rates 2000,6000,6000,6000 --pattern ZIPF"))
        .isLessThan(10 * 15);
  }

  /** Returns the latency in the last second of a run with {@code options}. */
  private static double measureP99Millis(String options) {
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new ContentionCommand())
            .setOut(new PrintWriter(output, true))
            .execute(("--shards 16 --clients 50 " + options).split(" ", -1));
    assertThat(exitCode).isZero();
    List<String> lines = output.toString().lines().toList();
    String[] lastSecond = lines.get(lines.size() - 1).trim().split(" +", -1);
    assertThat(lastSecond[3]).as("unfinished transactions in %s", output).isEqualTo("0");
    return Double.parseDouble(lastSecond[5]);
  }
}
