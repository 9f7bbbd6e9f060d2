package lockstep.fault;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipScenarioTest {
  @ParameterizedTest
  @ValueSource(strings = {"membership --duration-s 30"})
  void passesScenario(String arguments, @TempDir Path workDirectory) {
    VerifyRun.assertScenarioPasses(workDirectory, arguments);
  }
}
