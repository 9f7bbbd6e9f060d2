package lockstep.sandbox;

import static lockstep.sandbox.SandboxFixture.getFailure;
import static lockstep.sandbox.SandboxFixture.getResult;
import static lockstep.sandbox.SandboxFixture.loadVar;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class RefusedFunctionTest {
  private static final String NAMESPACE = "lockstep.sandbox.refused-cases";

  /** Lower limits than the defaults keep this class short. */
  private final SandboxFixture sandbox =
      new SandboxFixture(new SandboxLimits(5_000_000, 1000, 256 << 20, 1024));

  @TestFactory
  Stream<DynamicTest> stopsFunctionsAtALimit() {
    return createTests("limit-cases", FailureKind.LIMIT_EXCEEDED);
  }

  @TestFactory
  Stream<DynamicTest> rejectsSideEffects() {
    return createTests("rejection-cases", FailureKind.FUNCTION_REJECTED);
  }

  private Stream<DynamicTest> createTests(String varName, FailureKind expectedKind) {
    List<List<Object>> cases = loadVar(NAMESPACE, varName);
    return cases.stream()
        .map(
            row ->
                dynamicTest(
                    (String) row.get(0),
                    () -> {
                      Result.Failed failure = getFailure(sandbox.run(row.get(1)));
                      assertThat(failure.message())
                          .as("%s", row.get(0))
                          .containsPattern((Pattern) row.get(2));
                      assertThat(failure.kind()).as(failure.message()).isEqualTo(expectedKind);
                      assertThat(getResult(sandbox.run(loadVar(NAMESPACE, "check-shared-state"))))
                          .isEqualTo(true);
                    }));
  }
}
