package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import lockstep.simulation.contention.ContentionCommand;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Latencies here are in virtual time, so they do not depend on the machine. */
class ContentionTest {
  @ParameterizedTest
  @ValueSource(strings = {"HUB", "PAIR", "ZIPF"})
  void hotKeyTakesManyTransactionsPerRoundTrip(String pattern) {
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new ContentionCommand())
            .setOut(new PrintWriter(output, true))
            .execute(
                "--check-logs",
                "--pattern",
                pattern,
                "--rates",
                "2000,2000,2000",
                "--shards",
                "16",
                "--clients",
                "50");
    assertThat(exitCode).isZero();
    String[] lastSecond = output.toString().lines().toList().get(3).trim().split(" +", -1);
    assertThat(lastSecond[3]).as("unfinished transactions in %s", output).isEqualTo("0");
    assertThat(Double.parseDouble(lastSecond[5])).as("p99 in %s", output).isLessThan(50);
  }
}
