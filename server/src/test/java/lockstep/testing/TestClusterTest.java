package lockstep.testing;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TestClusterTest {
  @Test
  @Timeout(300)
  void passesTheClojureTests() {
    Object namespace = Clojure.read("lockstep.testing-test");
    Clojure.var("clojure.core", "require").invoke(namespace);
    Object summary = Clojure.var("clojure.test", "run-tests").invoke(namespace);
    assertThat(Clojure.var("clojure.test", "successful?").invoke(summary))
        .as("%s", summary)
        .isEqualTo(true);
  }
}
