package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.Namespace;
import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import lockstep.recovery.ClusterBackup;
import lockstep.test.ClojureTests;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the code in the manual. */
@Timeout(300)
class DocumentationTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```(\\w*)\n(.*?)```");
  private static final Pattern SERVER_LIST = Pattern.compile("\"127\\.0\\.0\\.1:7400[^\"]*\"");
  private static final Pattern KILL_COMMAND = Pattern.compile("kill -9 .*node-(\\d+)\\.pid");
  private static final String BACKUP_NAME = "monday.backup";
  private static final String RESULT_MARKER = ";=>";

  /** A line that ends in {@code ;=> value} states the result of the form that ends on it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "README.md",
        "docs/tutorial.md",
        "docs/recipes.md",
        "docs/clojure.md",
        "docs/function-shipping.md",
        "docs/channels.md",
        "docs/snapshots.md",
        "docs/topics.md"
      })
  void codeGivesTheStatedResults(String page, @TempDir Path directory) throws Exception {
    Namespace namespace = Namespace.findOrCreate(Symbol.intern("manual" + page.hashCode()));
    Var.pushThreadBindings(RT.map(RT.CURRENT_NS, namespace));
    try (TestCluster cluster = TestCluster.start()) {
      evaluateCode("(clojure.core/refer-clojure)");
      int resultCount = 0;
      Path backup = directory.resolve(BACKUP_NAME);
      for (MatchResult block : findMatches(CODE_BLOCK, Files.readString(ROOT.resolve(page)))) {
        if (block.group(1).equals("clojure")) {
          String servers = '"' + cluster.getServerList() + '"';
          String code = block.group(2).replace(BACKUP_NAME, backup.toString());
          resultCount += checkResults(SERVER_LIST.matcher(code).replaceAll(servers));
        } else if (block.group(2).contains("--output " + BACKUP_NAME)) {
          ClusterBackup.writeBackup(cluster.getAdmin(), backup);
        }
        for (MatchResult kill : findMatches(KILL_COMMAND, block.group(2))) {
          cluster.kill(Integer.parseInt(kill.group(1)));
        }
      }
      evaluateCode("(.close client)");
      assertThat(resultCount).as("stated results").isPositive();
    } finally {
      Var.popThreadBindings();
    }
  }

  @Test
  void recipesHandleTheirFailures() {
    ClojureTests.runNamespace("lockstep.project.recipe-test");
  }

  /** Evaluates {@code code}, and returns the number of results that it states. */
  private static int checkResults(String code) {
    int resultCount = 0;
    StringBuilder forms = new StringBuilder();
    for (String line : code.lines().toList()) {
      forms.append(line).append('\n');
      int markerIndex = line.indexOf(RESULT_MARKER);
      if (markerIndex >= 0) {
        Object expected = Clojure.read(line.substring(markerIndex + RESULT_MARKER.length()));
        assertThat(evaluateCode(forms.toString())).as(line).isEqualTo(expected);
        forms.setLength(0);
        resultCount++;
      }
    }
    evaluateCode(forms.toString());
    return resultCount;
  }

  private static Object evaluateCode(String code) {
    return Clojure.var("clojure.core", "load-string").invoke(code);
  }

  private static List<MatchResult> findMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().toList();
  }
}
