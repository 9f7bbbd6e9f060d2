package lockstep.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.admin.client.Polling;
import lockstep.testing.StuckKeys;
import lockstep.testing.TestCluster;
import lockstep.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks the document that Chromium builds from the status page. */
@Timeout(240)
class StatusPageTest {
  @TempDir Path directory;

  private String renderPage(Address address) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=1000",
                "--dump-dom",
                "http://" + address + "/"));
    if (System.getProperty("user.name").equals("root")) {
      command.add(1, "--no-sandbox");
    }
    try {
      return Programs.runProgram(directory, "", command);
    } catch (InterruptedException interrupted) {
      throw new AssertionError(interrupted);
    }
  }

  @Test
  void showsNodesShardsChartsAndNamesAsText() throws IOException {
    Programs.requireProgram("chromium", "chromium");
    try (TestCluster cluster =
        TestCluster.start(options -> options.enableHttp().setNodeCount(2).setReplicaCount(1))) {
      assertThat(renderPage(cluster.findHttpAddress(0)))
          .contains(
              "2 of 2 nodes up, 8 of 8 shards with a leader.",
              "<td>" + cluster.getAddresses().get(1) + "</td>",
              "<td>leader</td>",
              "<section id=\"stuck\" hidden");

      Address address =
          cluster.findHttpAddress(
              StuckKeys.makeKeyStuck(cluster, "<img src=x><script>alert(1)</script>&amp;"));
      Polling.waitUntil(
          "the first sample",
          Duration.ofSeconds(60),
          () -> renderPage(address).contains("<path") ? null : "there is no chart");
      assertThat(renderPage(address))
          .contains(
              "1 of 2 nodes up, 4 of 8 shards with a leader.",
              "<td>down</td>",
              "<td>none</td>",
              "commit p99")
          .contains("&lt;img src=x&gt;&lt;script&gt;alert(1)&lt;/script&gt;&amp;amp;</li>")
          .containsPattern("<path d=\"M[\\d.]+ [\\d.]+h0")
          .doesNotContain("<img", "NaN", "undefined");
    }
  }
}
