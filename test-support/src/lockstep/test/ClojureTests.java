package lockstep.test;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.RT;
import java.io.StringWriter;
import java.util.Map;

/** Runs clojure.test from JUnit. Every module compiles this class with its own tests. */
public final class ClojureTests {
  private static final int MAX_MESSAGE_LINE_COUNT = 24;
  private static final int MAX_MESSAGE_LINE_LENGTH = 600;

  private ClojureTests() {}

  /**
   * Fails unless the tests of {@code namespaceName} make an assertion, and all of them pass. The
   * message has the first failed assertions, and the standard output has the whole report.
   */
  public static void runNamespace(String namespaceName) {
    Object namespace = Clojure.read(namespaceName);
    Clojure.var("clojure.core/require").invoke(Clojure.read("clojure.test"), namespace);
    StringWriter report = new StringWriter();
    Map<?, ?> summary;
    try {
      summary =
          (Map<?, ?>)
              Clojure.var("clojure.core/with-bindings*")
                  .invoke(
                      RT.map(Clojure.var("clojure.test/*test-out*"), report),
                      Clojure.var("clojure.test/run-tests"),
                      namespace);
    } finally {
      System.out.print(report);
    }
    if (!Clojure.var("clojure.test/successful?").invoke(summary).equals(true)) {
      throw new AssertionError(abbreviateReport(report.toString()));
    }
    assertThat((Long) summary.get(Clojure.read(":pass"))).as("passed assertions").isPositive();
  }

  /** Drops the stack frames of {@code report}, and truncates it. */
  private static String abbreviateReport(String report) {
    return report
        .lines()
        .filter(line -> !line.isBlank() && !line.matches(" (at|  ) \\S+ \\(\\S*:-?\\d+\\)"))
        .limit(MAX_MESSAGE_LINE_COUNT)
        .map(line -> line.substring(0, Math.min(line.length(), MAX_MESSAGE_LINE_LENGTH)))
        .collect(joining("\n"));
  }
}
