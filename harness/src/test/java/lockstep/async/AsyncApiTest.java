package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the Clojure tests of channels, each namespace on its own cluster. */
class AsyncApiTest {
  @ParameterizedTest
  @ValueSource(strings = {"port", "consume", "outage", "differential"})
  void passesClojureTests(String subject) {
    Object namespace = Clojure.read("lockstep.async." + subject + "-test");
    Clojure.var("clojure.core/require").invoke(namespace);
    Map<?, ?> summary = (Map<?, ?>) Clojure.var("clojure.test/run-tests").invoke(namespace);
    assertThat((Long) summary.get(Clojure.read(":pass"))).as("passed assertions").isPositive();
    assertThat(summary.get(Clojure.read(":fail"))).as("failures; see the output").isEqualTo(0L);
    assertThat(summary.get(Clojure.read(":error"))).as("errors; see the output").isEqualTo(0L);
  }
}
