package lockstep.fault;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DurabilityScenarioTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lost-majority --duration-s 2",
        "disk-damage",
        "kill-all --duration-s 2",
        "kill-all --duration-s 2 --direct"
      })
  void passesScenario(String arguments, @TempDir Path workDirectory) {
    VerifyRun.assertScenarioPasses(workDirectory, arguments);
  }
}
