package lockstep.test;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import java.util.Map;

/** Runs clojure.test from JUnit. Every module compiles this class with its own tests. */
public final class ClojureTests {
  private ClojureTests() {}

  /** Fails unless the tests of {@code namespaceName} make an assertion, and all of them pass. */
  public static void runNamespace(String namespaceName) {
    Object namespace = Clojure.read(namespaceName);
    Clojure.var("clojure.core/require").invoke(Clojure.read("clojure.test"), namespace);
    Map<?, ?> summary = (Map<?, ?>) Clojure.var("clojure.test/run-tests").invoke(namespace);
    assertThat(summary.get(Clojure.read(":fail"))).as("failures; see the output").isEqualTo(0L);
    assertThat(summary.get(Clojure.read(":error"))).as("errors; see the output").isEqualTo(0L);
    assertThat((Long) summary.get(Clojure.read(":pass"))).as("passed assertions").isPositive();
  }
}
