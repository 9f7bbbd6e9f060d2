package lockstep.fault;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomFaultsScenarioTest {
  @ParameterizedTest
  @ValueSource(strings = {"random-faults --seed 1 --duration-s 15", "churn --duration-s 30"})
  void passesScenario(String arguments, @TempDir Path workDirectory) {
    VerifyRun.assertScenarioPasses(workDirectory, arguments);
  }
}
