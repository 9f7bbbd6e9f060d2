package lockstep.fault.scenario;

import java.io.IOException;

/** A fault of one server, and what ends it. */
record FaultPhase(String name, NodeAction begin, NodeAction end) {
  interface NodeAction {
    void apply(int nodeId) throws IOException, InterruptedException;
  }
}
