package lockstep.simulation.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import lockstep.admin.AdminRequest;
import lockstep.admin.RecoveryRequest;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Placement;
import lockstep.shard.state.ShardState;

/** The requests that give a simulated server its replicas of a backup. */
final class RestoreRequests {
  private RestoreRequests() {}

  static List<AdminRequest> createRequests(
      ClusterDescriptor descriptor, int nodeId, List<ShardState> states) {
    List<RecoveryRequest> requests = new ArrayList<>();
    requests.add(new RecoveryRequest.BeginRestore(descriptor));
    for (ShardState state : states) {
      if (Placement.getInitialMembership(descriptor, state.shard).members().stream()
          .anyMatch(member -> member.nodeId() == nodeId)) {
        byte[] position = new CheckedStateMachine.LogPosition(0, state.shard + 1).encode();
        for (byte[] data : List.of(position, encodeState(state), new byte[0])) {
          requests.add(new RecoveryRequest.Upload(state.shard, data));
        }
      }
    }
    return requests.stream().<AdminRequest>map(AdminRequest.Recover::new).toList();
  }

  private static byte[] encodeState(ShardState state) {
    try {
      return state.captureSnapshot().openStream().readAllBytes();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
