package lockstep.fault;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EachFaultScenarioTest {
  @ParameterizedTest
  @ValueSource(strings = {"each-fault --seed 1"})
  void passesScenario(String arguments, @TempDir Path workDirectory) {
    VerifyRun.assertScenarioPasses(workDirectory, arguments);
  }
}
