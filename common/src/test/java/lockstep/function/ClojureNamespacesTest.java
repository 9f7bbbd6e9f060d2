package lockstep.function;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClojureNamespacesTest {
  @ParameterizedTest
  @ValueSource(strings = {"lockstep.function.shipping-test", "lockstep.value.codec-test"})
  void passesClojureTests(String namespace) {
    Clojure.var("clojure.core/require")
        .invoke(Clojure.read("clojure.test"), Clojure.read(namespace));
    Map<?, ?> summary =
        (Map<?, ?>) Clojure.var("clojure.test/run-tests").invoke(Clojure.read(namespace));
    assertThat((Long) summary.get(Clojure.read(":pass"))).isPositive();
    assertThat(summary.get(Clojure.read(":fail"))).isEqualTo(0L);
    assertThat(summary.get(Clojure.read(":error"))).isEqualTo(0L);
  }
}
