package lockstep.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lockstep.client.LockstepClient;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.channel.TopicOptions;
import lockstep.protocol.ChannelBuffer;
import lockstep.testing.StuckKeys;
import lockstep.testing.TestCluster;
import lockstep.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks what an open status page shows in Chromium, at the width of a phone. */
@Timeout(300)
class StatusPageTest {
  private static final String MARKUP = "<img src=x><script>alert(1)</script>&amp;";
  private static final int PHONE_WIDTH = 360;

  @TempDir Path directory;

  private static void openPage(Browser browser, Address address) {
    browser.sendCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", PHONE_WIDTH, "height", 740, "deviceScaleFactor", 1, "mobile", true));
    browser.sendCommand("Page.navigate", Map.of("url", "http://" + address + "/"));
  }

  private static void assertWellFormed(Browser browser) {
    assertThat(browser.evaluateScript("document.body.innerHTML"))
        .doesNotContain("<img", "<script", "NaN", "undefined", "null");
    assertThat(browser.evaluateScript("document.documentElement.scrollWidth"))
        .isEqualTo(Integer.toString(PHONE_WIDTH));
  }

  private static void readRepeatedly(LockstepClient client, String name) {
    Stream.generate(() -> client.atom(name).getValueAsync())
        .limit(100)
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Test
  void showsTheLoadOfOtherNodesAndNamesAsText() throws IOException {
    try (Browser browser = new Browser(directory);
        TestCluster cluster =
            TestCluster.start(options -> options.enableHttp().setNodeCount(2).setReplicaCount(1))) {
      // This node has no replica of the objects below.
      openPage(browser, cluster.findHttpAddress(1 - cluster.findLeader("{a}")));
      try (LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
        ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10);
        client.getChannels().openChannel("{a}", buffer).put(1L);
        RemoteChannel<Long> largest = client.getChannels().openChannel("{a}" + MARKUP, buffer);
        List.of(1L, 2L, 3L).forEach(largest::put);
        browser.awaitText(
            "#backlogs", Pattern.quote(MARKUP) + "\\s+3\\s+0\\s+0\\s[^{]+\\{a}\\s+1\\s");

        String busyName = "{a}" + "x".repeat(100) + MARKUP;
        client.atom(busyName).create(0L);
        browser.awaitText("#keys", Pattern.quote(busyName), () -> readRepeatedly(client, busyName));
        browser.awaitText("#rates", "reads [1-9]", () -> readRepeatedly(client, busyName));
        assertWellFormed(browser);
      }

      int survivor = StuckKeys.makeKeyStuck(cluster, MARKUP);
      openPage(browser, cluster.findHttpAddress(survivor));
      browser.awaitText("#stuck-keys", Pattern.quote(MARKUP));
      browser.awaitText(".coverage", "only 4 of 8 shards");
      assertWellFormed(browser);
    }
  }

  @Test
  void showsTheLagOfEachSubscription() throws IOException, InterruptedException {
    try (Browser browser = new Browser(directory);
        TestCluster cluster = TestCluster.start(options -> options.enableHttp());
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteTopic<Long> topic = client.getChannels().openTopic("events", TopicOptions.DEFAULTS);
      RemoteChannel<Long> subscription = topic.subscribe(MARKUP);
      topic.subscribe("export");
      List.of(1L, 2L, 3L).forEach(topic::put);
      subscription.take().ack();

      openPage(browser, cluster.findHttpAddress(0));
      browser.awaitText("#subscriptions", "events\\s+export\\s+3\\s");
      browser.awaitText("#subscriptions", "events\\s+" + Pattern.quote(MARKUP) + "\\s+2\\s");
      assertWellFormed(browser);
    }
  }

  @Test
  void showsTheMonitoredChannelsOfAllNodes() throws IOException, InterruptedException {
    try (Browser browser = new Browser(directory);
        TestCluster cluster =
            TestCluster.start(
                options ->
                    options
                        .enableHttp()
                        .setProperty("monitored-channels", "tasks*, events/billing"));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteTopic<Long> topic = client.getChannels().openTopic("events", TopicOptions.DEFAULTS);
      topic.subscribe("billing");
      RemoteChannel<Long> tasks =
          client
              .getChannels()
              .openChannel("tasks" + MARKUP, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 30));
      for (long value = 0; value < 30; value++) {
        topic.put(value);
        tasks.put(value);
      }
      tasks.take();

      openPage(browser, cluster.findHttpAddress(0));
      browser.awaitText("#monitored-channels", "events/billing\\s+30\\s+\\d+ s\\s+0\\s");
      browser.awaitText(
          "#monitored-channels", Pattern.quote(MARKUP) + "\\s+29\\s+\\d+ s\\s+1\\s+\\d+ s");
      assertWellFormed(browser);
    }
  }

  @Test
  void reportsAnUnansweredRequestADownServerAndALostMajority() throws IOException {
    try (Browser browser = new Browser(directory);
        TestCluster cluster = TestCluster.start(options -> options.enableHttp())) {
      openPage(browser, cluster.findHttpAddress(0));
      browser.awaitText(
          "#health.healthy",
          "Healthy\\s+3 of 3 nodes up, 8 of 8 shards with a leader, 8 with all replicas");

      // Chromium holds each intercepted request until it is told to continue.
      browser.sendCommand("Fetch.enable", Map.of());
      browser.awaitText("#stale", "No current status\\s+The server at \\S+ does not answer");
      browser.awaitText("#age", "Updated ([7-9]|\\d\\d) s ago");
      assertThat(browser.readText("body")).doesNotContain("Healthy");
      browser.sendCommand("Fetch.disable", Map.of());
      browser.awaitText("#health.healthy", "Healthy");
      browser.awaitText("#rates", "requests 0");

      cluster.kill(2);
      browser.awaitText(
          "#health.warning",
          "(?s)Unhealthy.*Node 2 at "
              + cluster.getAddresses().get(2)
              + " is down.*8 shards have a replica that is missing");

      cluster.kill(1);
      browser.awaitText(
          "#health.outage",
          "(?s)8 of 8 shards have no majority without the replicas of nodes \\[1, 2].*lockstep force --servers "
              + cluster.getAddresses().get(0)
              + " --dry-run");
      browser.awaitText("#rates", "requests –");
      assertWellFormed(browser);
      long segmentCount = countChartSegments(browser);

      cluster.restart(1);
      browser.awaitText("#rates", "requests 0");
      assertThat(segmentCount).isPositive().isLessThan(countChartSegments(browser));
    }
  }

  private static long countChartSegments(Browser browser) {
    return browser
        .evaluateScript("document.querySelector('#rates path').getAttribute('d')")
        .chars()
        .filter(command -> command == 'M')
        .count();
  }
}
