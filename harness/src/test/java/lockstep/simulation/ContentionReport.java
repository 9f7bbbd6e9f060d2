package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import lockstep.simulation.contention.ContentionCommand;
import picocli.CommandLine;

/** The output of {@code simulate contention}. Its figures are those of the last second. */
record ContentionReport(List<String> lines) {
  static ContentionReport runSimulation(String options) {
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new ContentionCommand())
            .setOut(new PrintWriter(output, true))
            .execute(options.split(" ", -1));
    assertThat(exitCode).isZero();
    ContentionReport report = new ContentionReport(output.toString().lines().toList());
    assertThat(report.getColumn(3)).as("unfinished transactions in %s", output).isZero();
    return report;
  }

  double getMedianMillis() {
    return getColumn(4);
  }

  double getP99Millis() {
    return getColumn(5);
  }

  double getCost(String label) {
    String line = lines.stream().filter(text -> text.contains(label)).findFirst().orElseThrow();
    return Double.parseDouble(line.replace(label, "").trim().split(" ", -1)[0]);
  }

  private double getColumn(int index) {
    return Double.parseDouble(lines.get(lines.size() - 1).trim().split(" +", -1)[index]);
  }
}
