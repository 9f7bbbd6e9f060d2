package lockstep.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import javax.net.ssl.SSLContext;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.AdminRequest;
import lockstep.admin.client.AccessAdmin;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.NodeAdmin;
import lockstep.admin.client.Polling;
import lockstep.client.LockstepClient;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.channel.TopicOptions;
import lockstep.cluster.ClusterDescriptor;
import lockstep.local.FileTrees;
import lockstep.protocol.ChannelBuffer;
import lockstep.security.CertificateAuthority;
import lockstep.server.ConfigurationFile;
import lockstep.server.ServerConfiguration;
import lockstep.testing.TestCluster;
import lockstep.transport.Address;
import lockstep.transport.CredentialFile;
import lockstep.transport.CredentialRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class HttpPortTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  /** Returns the whole response, from its status line on. */
  private static String exchange(Socket socket, String method, String path, String host)
      throws IOException {
    try (socket) {
      socket
          .getOutputStream()
          .write((method + " " + path + " HTTP/1.1\r\nHost: " + host + "\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static Socket connect(Address address) throws IOException {
    return new Socket(address.host(), address.port());
  }

  private static String fetch(Address address, String path) throws IOException {
    return exchange(connect(address), "GET", path, address.toString());
  }

  private static String awaitText(Address address, String path, String expected)
      throws IOException {
    Polling.waitUntil(
        expected,
        TIMEOUT,
        () -> {
          String response = fetch(address, path);
          return response.contains(expected) ? null : response;
        });
    return fetch(address, path);
  }

  private static TestCluster startMonitoringServer(String monitoredChannels) throws IOException {
    return TestCluster.start(
        options ->
            options
                .setNodeCount(1)
                .enableHttp()
                .setProperty("monitored-channels", monitoredChannels));
  }

  @Test
  void exportsMetricsWithoutObjectNames() throws Exception {
    try (TestCluster cluster = startMonitoringServer("listed");
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      new AccessAdmin(cluster.getAdmin()).changePolicy(policy -> policy.withQuota("", 1L << 30));
      client.getChannels().openChannel("listed", null);
      client.atom("secret-name").create(1L);
      client.atom("secret-name").getValue();
      RemoteChannel<Long> channel =
          client
              .getChannels()
              .openChannel("secret-channel", new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10));
      List.of(1L, 2L, 3L).forEach(channel::put);
      channel.poll().nack();
      channel.poll();
      String response = fetch(cluster.findHttpAddress(0), "/metrics");
      String metrics = response.substring(response.indexOf("\r\n\r\n") + 4);
      assertThat(metrics).doesNotContain("secret").doesNotContain("_duration_seconds_count 0\n");
      assertThat(metrics.lines())
          .contains(
              "lockstep_objects 1.0",
              "lockstep_reads_total 1.0",
              "lockstep_channel_backlog_values 2.0",
              "lockstep_unacknowledged_deliveries 1.0",
              "lockstep_deliveries_total 2.0",
              "lockstep_redeliveries_total 1.0",
              "lockstep_replicas{role=\"leader\"} 8.0",
              "lockstep_shortage{resource=\"disk\"} 0.0",
              "lockstep_client_connections 1.0");
      List<String> alertedNames =
          Pattern.compile("lockstep_(?!certificate)\\w+")
              .matcher(Files.readString(Path.of("../monitoring/alerts.yml")))
              .results()
              .map(match -> match.group())
              .toList();
      assertThat(alertedNames)
          .isNotEmpty()
          .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[ {]"));

      Programs.requireProgram("promtool", "prometheus");
      String ownMetrics =
          metrics
              .lines()
              .filter(line -> line.contains("lockstep_"))
              .collect(Collectors.joining("\n", "", "\n"));
      Programs.runProgram(directory, ownMetrics, List.of("promtool", "check", "metrics"));
    }
  }

  @Test
  void exportsTheUsageOfEachQuota() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1).enableHttp());
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      new AccessAdmin(cluster.getAdmin())
          .changePolicy(policy -> policy.withQuota("team/", 20_000L));
      for (int index = 0; index < 8; index++) {
        client
            .getChannels()
            .openChannel("team/" + index, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1));
      }
      Address address = cluster.findHttpAddress(0);

      awaitText(address, "/metrics", "lockstep_quota_used_bytes{prefix=\"team/\"} 8192.0");
      assertThat(fetch(address, "/metrics"))
          .contains("lockstep_quota_limit_bytes{prefix=\"team/\"} 20000.0");
    }
  }

  @Test
  void reportsTheListedChannelsAndSubscriptions() throws Exception {
    ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10);
    try (TestCluster cluster = startMonitoringServer(" tasks/* ,events/billing, absent,");
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      RemoteChannel<Long> tasks = client.getChannels().openChannel("tasks/\"a\"\n", buffer);
      List.of(1L, 2L, 3L).forEach(tasks::put);
      tasks.take();
      client.getChannels().openChannel("tasks", buffer).put(1L);
      RemoteTopic<Long> topic = client.getChannels().openTopic("events", TopicOptions.DEFAULTS);
      List.of("billing", "export").forEach(topic::subscribe);
      LongStream.range(0, 20).forEach(topic::put);
      Address address = cluster.findHttpAddress(0);

      String channelLabels = "{channel=\"tasks/\\\"a\\\"\\n\",kind=\"channel\"";
      assertThat(
              fetch(address, "/metrics")
                  .lines()
                  .filter(line -> line.matches("lockstep_monitored_channel_(values|takers).*")))
          .filteredOn(line -> !line.endsWith(" 0.0"))
          .containsExactlyInAnyOrder(
              "lockstep_monitored_channel_values" + channelLabels + ",state=\"buffered\"} 2.0",
              "lockstep_monitored_channel_values" + channelLabels + ",state=\"held\"} 1.0",
              "lockstep_monitored_channel_takers" + channelLabels + "} 1.0",
              "lockstep_monitored_channel_values{channel=\"events/billing\",kind=\"subscription\",state=\"buffered\"} 20.0");

      awaitText(address, "/metrics", "oldest_age_seconds" + channelLabels + ",state=\"held\"} ");
      assertThat(fetch(address, "/status.json"))
          .contains(
              "\"monitored_channels\":[{\"name\":\"events/billing\",\"kind\":\"subscription\",\"buffered_count\":20,");
    }
  }

  @Test
  void hasAlertRulesThatFireOnlyForTheirFaults() throws Exception {
    Programs.requireProgram("promtool", "prometheus");
    assertThat(
            Programs.runProgram(
                directory,
                "",
                List.of("promtool", "test", "rules", "../monitoring/alerts-test.yml")))
        .contains("SUCCESS");
  }

  @Test
  void staysLiveWithoutAMajorityButNotWhenFrozen() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.enableHttp())) {
      Address address = cluster.findHttpAddress(0);
      awaitText(address, "/readyz", "200 OK");
      cluster.kill(1);
      awaitText(address, "/metrics", "lockstep_peers_down 1.0");
      cluster.kill(2);
      assertThat(awaitText(address, "/readyz", "no shard has a reachable leader"))
          .startsWith("HTTP/1.1 503");
      assertThat(fetch(address, "/livez")).startsWith("HTTP/1.1 200");
      cluster.restart(1);
      awaitText(address, "/readyz", "200 OK");

      cluster.freeze(0);
      assertThat(fetch(address, "/livez"))
          .startsWith("HTTP/1.1 503")
          .contains("an event loop did not answer");
      cluster.resume(0);
      awaitText(address, "/livez", "200 OK");
    }
  }

  @Test
  void isReadyOnlyOnceItsLostReplicasVoteAgain() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            options -> options.enableHttp().setProperty("failure-timeout-ms", "2000"))) {
      cluster.awaitHealthy();
      cluster.kill(2);
      FileTrees.deleteRecursively(cluster.getDataDirectory(2));
      cluster.restart(2);
      awaitText(cluster.findHttpAddress(2), "/readyz", "200 OK");

      ClusterStatus status = cluster.getStatus();
      assertThat(status.nodeStatuses().get(2).replicas()).hasSize(8);
      // Leadership may be moving to node 2, so the longest log stands for the leader's.
      for (ClusterStatus.Shard shard : status.shards()) {
        ReplicaStatus latest =
            status.nodeStatuses().values().stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.shard() == shard.id())
                .max(Comparator.comparingLong(ReplicaStatus::lastIndex))
                .orElseThrow();
        assertThat(latest.members()).hasSize(3).allMatch(MemberStatus::isVoter);
      }
    }
  }

  @Test
  void staysReadyWhileOnlySomeShardsHaveNoLeader() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(options -> options.enableHttp().setNodeCount(2).setReplicaCount(1))) {
      Address address = cluster.findHttpAddress(0);
      cluster.kill(1);
      awaitText(address, "/metrics", "lockstep_shards_without_leader 4.0");
      assertThat(fetch(address, "/readyz")).startsWith("HTTP/1.1 200");

      assertThat(exchange(connect(address), "POST", "/", "localhost")).startsWith("HTTP/1.1 405");
      assertThat(exchange(connect(address), "GET", "/", "site.example")).startsWith("HTTP/1.1 403");
      assertThat(fetch(address, "/absent")).startsWith("HTTP/1.1 404");
      assertThat(fetch(address, "/" + "a".repeat(5000))).startsWith("HTTP/1.1 400");
    }
  }

  @Test
  void isNotReadyWhilePeersLackItsAddressOrAfterItsRemoval() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.enableHttp().setNodeCount(4));
        ClusterAdmin admin = new ClusterAdmin(cluster.getAddresses())) {
      Address address = cluster.findHttpAddress(3);
      awaitText(address, "/readyz", "200 OK");
      ClusterDescriptor.NodeDescriptor node = admin.getStatus().descriptor().findNode(3);
      // Node 2 answers at this address, and refuses connections that are meant for node 3.
      admin.sendRequest(
          cluster.getAddresses().get(0),
          new AdminRequest.UpdateNode(
              new ClusterDescriptor.NodeDescriptor(
                  3,
                  cluster.getAddresses().get(2),
                  node.zone(),
                  node.state(),
                  node.version() + 1)));
      assertThat(awaitText(address, "/readyz", "nodes [0, 1, 2] do not reach this server"))
          .startsWith("HTTP/1.1 503");

      new NodeAdmin(admin).addNode(node.address());
      awaitText(address, "/readyz", "200 OK");
      new NodeAdmin(admin).removeNode(3, TIMEOUT);
      awaitText(address, "/readyz", "HTTP/1.1 503");
    }
  }

  @Test
  void staysLiveWithMoreIdleConnectionsThanItsLimit() throws Exception {
    List<Socket> idleSockets = new ArrayList<>();
    try (TestCluster cluster = TestCluster.start(options -> options.enableHttp().setNodeCount(1))) {
      Address address = cluster.findHttpAddress(0);
      for (int count = 0; count < 200; count++) {
        idleSockets.add(connect(address));
      }
      assertThat(fetch(address, "/livez")).startsWith("HTTP/1.1 200");
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  @Test
  void needsTlsOrConsentOnAnotherAddressThanLoopback() throws IOException {
    Path file =
        Files.write(
            directory.resolve("node.properties"),
            List.of("node-id=0", "data-directory=data", "http-address=0.0.0.0:7450"));
    assertThatThrownBy(() -> ServerConfiguration.parse(ConfigurationFile.read(file)))
        .hasMessageContaining("http-address 0.0.0.0:7450 is not a loopback address");
  }

  @Test
  void refusesWrongExpiredAndMissingCredentials() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setNodeCount(1).enableHttp().enableTls())) {
      Address address = cluster.findHttpAddress(0);
      Path valid = cluster.getCredentialFile(CredentialRole.CLIENT);
      CertificateAuthority authority = CertificateAuthority.open(valid.getParent());
      SSLContext shortLived =
          createContext(
              valid,
              authority.issueCredential(
                  CredentialRole.CLIENT, "brief", Duration.ofSeconds(8), List.of()));
      assertThat(fetchSecurely(shortLived, address))
          .contains("lockstep_certificate_expiry_timestamp_seconds");

      Path foreign =
          CertificateAuthority.openOrCreate(directory)
              .issueCredential(
                  CredentialRole.CLIENT, "other", Duration.ofDays(1), List.of(authority));
      assertThat(fetchSecurely(createContext(valid, foreign), address)).doesNotContain("HTTP/");
      assertThat(fetchSecurely(createContext(valid, null), address)).doesNotContain("HTTP/");
      assertThat(fetch(address, "/metrics")).doesNotContain("HTTP/");
      // The same context resumes its TLS session, which skips the check of the handshake.
      Polling.waitUntil(
          "the credential to expire",
          TIMEOUT,
          () -> fetchSecurely(shortLived, address).contains("200 OK") ? "it is accepted" : null);
      assertThat(fetchSecurely(createContext(valid, valid), address)).contains("200 OK");
    }
  }

  private static SSLContext createContext(Path trustFile, Path credentialFile) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient().trustManager(CredentialFile.read(trustFile).authorities());
    if (credentialFile != null) {
      CredentialFile credential = CredentialFile.read(credentialFile);
      builder.keyManager(credential.privateKey(), credential.certificate());
    }
    return ((JdkSslContext) builder.build()).context();
  }

  private static String fetchSecurely(SSLContext context, Address address) {
    try {
      return exchange(
          context.getSocketFactory().createSocket(address.host(), address.port()),
          "GET",
          "/metrics",
          "localhost");
    } catch (IOException refused) {
      return refused.toString();
    }
  }
}
