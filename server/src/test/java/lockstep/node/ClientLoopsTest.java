package lockstep.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import lockstep.client.LockstepClient;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ClientLoopsTest {
  private static final int CLIENT_COUNT = 48;

  @Test
  void servesTheClientsBeyondTheThreshold() throws IOException {
    List<LockstepClient> clients = new ArrayList<>();
    try (TestCluster cluster =
        TestCluster.start(
            options ->
                options.setNodeCount(1).setShardCount(4).setProperty("event-loop-count", "4"))) {
      try {
        for (int index = 0; index < CLIENT_COUNT; index++) {
          clients.add(LockstepClient.connect(cluster.getServerList()));
        }
        clients.get(0).<Long>atom("counter").create(0L);
        clients.forEach(client -> client.<Long>atom("counter").update(count -> count + 1));
        assertThat(clients)
            .allMatch(
                client -> client.<Long>atom("counter").getValueAsync().join() == CLIENT_COUNT);
      } finally {
        clients.forEach(LockstepClient::close);
      }
    }
  }
}
