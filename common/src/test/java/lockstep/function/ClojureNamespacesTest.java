package lockstep.function;

import lockstep.test.ClojureTests;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fuzz")
class ClojureNamespacesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lockstep.function.shipping-test",
        "lockstep.function.promotion-test",
        "lockstep.value.codec-test"
      })
  void passesClojureTests(String namespace) {
    ClojureTests.runNamespace(namespace);
  }
}
