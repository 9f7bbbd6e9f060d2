package lockstep.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompareCommandTest {
  @TempDir Path directory;

  private static String formatRow(String feature, int throughput) {
    return "{\"feature\":\"%s\",\"api\":\"async\",\"throughput\":%d,\"p50_ms\":1,\"p99_ms\":2}"
        .formatted(feature, throughput);
  }

  private BenchRun compareRows(List<String> baseline, List<String> candidate) throws IOException {
    return BenchRun.execute(
        "compare",
        Files.write(directory.resolve("baseline"), baseline).toString(),
        Files.write(directory.resolve("candidate"), candidate).toString());
  }

  @Test
  void slowerAndMissingRowsFail() throws IOException {
    BenchRun run =
        compareRows(
            List.of(formatRow("swap", 100), formatRow("deref", 100), formatRow("reset", 100)),
            List.of(formatRow("swap", 89), formatRow("deref", 91)));
    assertThat(run.assertExitCode(1).output())
        .containsPattern("swap/async .* 0.89x .* SLOWER\n")
        .containsPattern("reset/async .* MISSING\n")
        .contains("rows slower or missing: 2");
  }

  @Test
  void repeatedRowHasItsMedianAndNewRowPasses() throws IOException {
    BenchRun run =
        compareRows(
            List.of(formatRow("swap", 100)),
            List.of(
                formatRow("swap", 10),
                formatRow("swap", 900),
                formatRow("swap", 120),
                formatRow("deref", 5)));
    assertThat(run.assertExitCode(0).output()).contains("1.20x", "deref/async");
  }

  @Test
  void fileWithoutRowsIsRefused() throws IOException {
    BenchRun run = compareRows(List.of("FEATURE API"), List.of(formatRow("swap", 1)));
    assertThat(run.assertExitCode(2).log()).contains("baseline has no row");
  }
}
