package lockstep.sandbox;

import static lockstep.sandbox.SandboxFixture.getFailure;
import static lockstep.sandbox.SandboxFixture.getResult;
import static lockstep.sandbox.SandboxFixture.loadVar;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import lockstep.function.verifier.VarAllowlist;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Classifies every public function of the built-in namespaces as working or refused. */
class BuiltInVarTest {
  private static final String NAMESPACE = "lockstep.sandbox.built-in-cases";

  /** {@link AllowedFunctionTest} covers these. */
  private static final String SHIPPED_AS_APPLICATION_CODE =
      "clojure.core/(ancestors|descendants|isa\\?|parents)";

  private final SandboxFixture sandbox = new SandboxFixture(SandboxFixture.UNTIMED_LIMITS);

  @Test
  @SuppressWarnings("unchecked")
  void everyPublicVarIsEitherAllowedOrRefused() {
    IFn listPublicNames = loadVar(NAMESPACE, "list-public-names");
    Set<String> classifiedNames = new HashSet<>(VarAllowlist.getAllowedNames());
    assertThat(classifiedNames).doesNotContainAnyElementsOf(VarAllowlist.getRefusedNames());
    classifiedNames.addAll(VarAllowlist.getRefusedNames());
    assertThat((List<String>) listPublicNames.invoke())
        .containsExactlyInAnyOrderElementsOf(classifiedNames);
  }

  @TestFactory
  Stream<DynamicTest> allowedVarReturnsTheLocalResult() {
    return VarAllowlist.getAllowedNames().stream()
        .sorted()
        .map(name -> dynamicTest(name, () -> compareResults(name)));
  }

  private void compareResults(String name) {
    IFn createCase = loadVar(NAMESPACE, "create-case");
    IFn function = (IFn) createCase.invoke(name);
    assertThat(function).as("a call of %s", name).isNotNull();
    assertThat(getResult(sandbox.run(function))).as(name).isEqualTo(function.invoke());
  }

  @TestFactory
  Stream<DynamicTest> refusedVarFailsWithAReason() {
    return VarAllowlist.getRefusedNames().stream()
        .filter(name -> !name.matches(SHIPPED_AS_APPLICATION_CODE))
        .sorted()
        .map(name -> dynamicTest(name, () -> checkRefusal(name)));
  }

  private void checkRefusal(String name) {
    Object function = Clojure.var("clojure.core", "constantly").invoke(Clojure.var(name));
    Result.Failed failure = getFailure(sandbox.run(function));
    assertThat(failure.kind()).isEqualTo(FailureKind.FUNCTION_REJECTED);
    assertThat(failure.message()).startsWith(name + " is refused because ");
  }
}
