package lockstep.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.cluster.ClusterDescriptor;
import lockstep.protocol.ObjectName;
import lockstep.shard.inspection.ShardQuery;
import lockstep.testing.TestCluster;
import lockstep.transport.CredentialRole;
import lockstep.transport.NettyNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class MonitorClientTest {
  @Test
  void nodeCredentialReadsTheStatusButNoValues() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1).enableTls());
        MonitorClient client =
            new MonitorClient(
                NettyNetwork.create(
                    cluster.getCredentialFile(CredentialRole.NODE), CredentialRole.NODE))) {
      ClusterDescriptor descriptor = cluster.awaitHealthy().descriptor();
      Polling.waitUntil(
          "a status",
          Duration.ofSeconds(60),
          () -> client.fetchStatus(descriptor).join().isHealthy() ? null : "it is unhealthy");
      AdminRequest inspect =
          new AdminRequest.Inspect(0, new ShardQuery.DescribeName(ObjectName.of("a")));
      Polling.waitUntil(
          "a refusal",
          Duration.ofSeconds(60),
          () -> {
            AdminReply reply =
                client
                    .askNodes(descriptor, nodeId -> true, inspect, AdminReply.class)
                    .join()
                    .get(0);
            assertThat(reply).isInstanceOf(AdminReply.Refused.class);
            return reply.equals(new AdminReply.Refused("Inspect needs the role administrator"))
                ? null
                : reply.toString();
          });
    }
  }
}
