package lockstep.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyCommandTest {
  @Test
  void refusesAnUnknownScenario(@TempDir Path workDirectory) {
    VerifyRun run = VerifyRun.executeCommand(workDirectory, "hot-counter cold-counter");
    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(run.log()).contains("unknown scenario \"cold-counter\"", "lost-majority");
    assertThat(run.output()).isEmpty();
  }
}
