package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs the Clojure tests of atoms, refs and transactions, each namespace on its own cluster. */
class ClojureApiTest {
  @Test
  void prediction() {
    runNamespace("lockstep.objects.prediction-test");
  }

  @Test
  void atoms() {
    runNamespace("lockstep.objects.atom-test");
  }

  @Test
  void transactions() {
    runNamespace("lockstep.objects.transaction-test");
  }

  @Test
  void differential() {
    runNamespace("lockstep.objects.differential-test");
  }

  private static void runNamespace(String namespace) {
    Clojure.var("clojure.core", "require").invoke(Clojure.read(namespace));
    Map<?, ?> summary =
        (Map<?, ?>) Clojure.var("clojure.test", "run-tests").invoke(Clojure.read(namespace));
    assertThat((Long) summary.get(Clojure.read(":pass"))).as("passed assertions").isPositive();
    assertThat(summary.get(Clojure.read(":fail"))).as("failures; see the output").isEqualTo(0L);
    assertThat(summary.get(Clojure.read(":error"))).as("errors; see the output").isEqualTo(0L);
  }
}
