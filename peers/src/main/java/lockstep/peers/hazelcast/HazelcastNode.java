package lockstep.peers.hazelcast;

import com.hazelcast.config.Config;
import com.hazelcast.config.NetworkConfig;
import com.hazelcast.core.Hazelcast;
import java.util.List;
import lockstep.peers.run.DaemonThreads;
import lockstep.peers.run.NodeArguments;
import lockstep.peers.run.Servers;

/** A member of a Hazelcast CP subsystem. The open-source edition keeps its log in memory only. */
public final class HazelcastNode {
  static final String CLUSTER_NAME = "peers";

  private HazelcastNode() {}

  static List<String> formatAddresses(List<Integer> ports) {
    return ports.stream().map(port -> Servers.HOST + ":" + port).toList();
  }

  public static void main(String[] commandLine) {
    DaemonThreads.haltWithParent();
    NodeArguments arguments = NodeArguments.parse(commandLine);
    Config config =
        new Config()
            .setClusterName(CLUSTER_NAME)
            .setProperty("hazelcast.phone.home.enabled", "false")
            .setProperty("hazelcast.socket.bind.any", "false")
            .setProperty("hazelcast.local.localAddress", Servers.HOST)
            .setProperty("hazelcast.wait.seconds.before.join", "0");
    NetworkConfig network = config.getNetworkConfig();
    network
        .setPort(arguments.ports().get(arguments.node()))
        .setPortAutoIncrement(false)
        .setReuseAddress(true);
    network.getInterfaces().setEnabled(true).addInterface(Servers.HOST);
    network.getJoin().getMulticastConfig().setEnabled(false);
    network.getJoin().getAutoDetectionConfig().setEnabled(false);
    network
        .getJoin()
        .getTcpIpConfig()
        .setEnabled(true)
        .setMembers(formatAddresses(arguments.ports()));
    Increment.registerFactory(config.getSerializationConfig());
    config
        .getCPSubsystemConfig()
        .setCPMemberCount(Servers.SERVER_COUNT)
        .setGroupSize(Servers.SERVER_COUNT)
        .getRaftAlgorithmConfig()
        .setUncommittedEntryCountToRejectNewAppends(4096)
        .setAppendRequestMaxEntryCount(1024)
        .setCommitIndexAdvanceCountToSnapshot(100_000);
    Hazelcast.newHazelcastInstance(config);
  }
}
