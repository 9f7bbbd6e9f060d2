package lockstep.peer;

import java.util.List;
import lockstep.cluster.Route;
import lockstep.peer.ControlMessage.Observation;

/** What the control connections need from their node, and report to it, on the control loop. */
public interface PeerEvents {
  long getSyncedPosition();

  RestartProver getProver();

  List<Route> getRoutes();

  ControlMessage.TopicReport createTopicReport();

  /** Returns whether this node's disk is consistent with {@code observation}. */
  boolean checkObservation(int observerNodeId, Observation observation);

  /** {@link Peer#isAlive} has changed. */
  void handleLivenessChange(Peer peer);

  /** Handles any message but a ping or its answer. */
  void handleMessage(int sourceNodeId, ControlMessage message);

  /** Replaces {@link #handleMessage} for routes whose sender has restarted since it sent them. */
  void handleLateRoutes(List<Route> routes);
}
