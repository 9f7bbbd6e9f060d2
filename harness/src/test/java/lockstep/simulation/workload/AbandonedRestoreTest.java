package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.client.AdminConnection;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterLayout;
import lockstep.cluster.ClusterDescriptor;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.CommandProcess;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import org.junit.jupiter.api.Test;

class AbandonedRestoreTest {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(10);

  /** The write and the cleanup are background tasks, which run in either order. */
  @Test
  void uploadWhoseConnectionClosesLeavesNoFile() throws IOException {
    Scheduler scheduler = new Scheduler(1, null);
    SimulatedNetwork network = new SimulatedNetwork(scheduler, MILLISECOND, 64 << 10);
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, network, ClusterProfile.drawProfile(scheduler), 30 * SECOND);
    cluster.startServers();
    SimulatedServer server = cluster.getServers().get(0);

    try (ClusterAdmin admin =
        CommandProcess.startAdmin(scheduler, network, cluster.getAddresses(), 600 * SECOND)) {
      ClusterDescriptor descriptor = admin.planNewCluster(new ClusterLayout(1, 3));
      for (int attempt = 0; attempt < 20; attempt++) {
        AdminConnection connection = admin.connect(server.getOptions().listenAddress());
        connection.startStep(new RecoveryRequest.BeginRestore(descriptor), STEP_TIMEOUT).await();
        Runnable resumeTasks = server.holdBackgroundTasks();
        connection.startStep(new RecoveryRequest.Upload(0, new byte[] {1}), STEP_TIMEOUT);
        scheduler.runFor(100 * MILLISECOND);
        connection.close();
        scheduler.runFor(100 * MILLISECOND);
        resumeTasks.run();
        scheduler.runFor(SECOND);

        assertThat(server.getDisk().listFileNames()).noneMatch(name -> name.endsWith(".tmp"));
      }
    }
  }
}
