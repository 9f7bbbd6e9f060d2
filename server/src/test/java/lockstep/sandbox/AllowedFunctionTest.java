package lockstep.sandbox;

import static lockstep.sandbox.SandboxFixture.getResult;
import static lockstep.sandbox.SandboxFixture.loadVar;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import clojure.lang.IFn;
import clojure.lang.Util;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class AllowedFunctionTest {
  private static final String NAMESPACE = "lockstep.sandbox.allowed-cases";

  private final SandboxFixture sandbox = new SandboxFixture(SandboxFixture.UNTIMED_LIMITS);

  @TestFactory
  Stream<DynamicTest> returnsTheLocalResult() {
    List<List<Object>> cases = loadVar(NAMESPACE, "function-cases");
    return cases.stream()
        .map(
            row ->
                dynamicTest(
                    (String) row.get(0),
                    () ->
                        SandboxFixture.runWithServerStack(
                            () -> compareResults((String) row.get(0), (IFn) row.get(1)))));
  }

  private void compareResults(String source, IFn function) {
    assertThat(getResult(sandbox.run(function))).as("%s", source).isEqualTo(function.invoke());
  }

  @TestFactory
  Stream<DynamicTest> processesLargeValuesWithinTheStepAndAllocationLimits() {
    List<List<Object>> cases = loadVar(NAMESPACE, "large-value-cases");
    return cases.stream().map(row -> dynamicTest((String) row.get(0), () -> compareSwaps(row)));
  }

  private void compareSwaps(List<Object> row) {
    Object value = ((IFn) row.get(1)).invoke();
    IFn function = (IFn) row.get(2);
    Object expected = function.invoke(value);
    assertThat(
            Math.max(
                SandboxFixture.CODEC.encode(value).length,
                SandboxFixture.CODEC.encode(expected).length))
        .isGreaterThan(3 << 20);
    Object actual = getResult(sandbox.evaluate(SandboxFixture.encodeSwap(function), value));
    assertThat(Util.equiv(actual, expected)).isTrue();
  }
}
