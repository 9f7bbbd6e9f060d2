package lockstep.peers.raft;

import java.util.concurrent.CountDownLatch;
import lockstep.peers.run.Counters;
import lockstep.peers.run.DaemonThreads;
import lockstep.peers.run.Servers;

/**
 * Gives group {@code g} to node {@code g % 3}, from the start of a node until its first command.
 */
final class LeaderBalancer {
  private static final int POLL_INTERVAL_MILLIS = 20;

  /** One node's view of the groups. */
  interface Groups {
    /** Returns whether {@code node} leads {@code group}; if this node does, starts a transfer. */
    boolean requestLeader(int group, int node) throws Exception;
  }

  private final CountDownLatch balanced = new CountDownLatch(1);
  private volatile boolean isStopped;

  /** Returns once all groups are balanced. Transfers go on, since another node may still wait. */
  void balance(Groups groups) throws InterruptedException {
    DaemonThreads.start(
        "leader-balancer",
        () -> {
          while (!isStopped) {
            boolean isBalanced = true;
            for (int group = 0; group < Counters.GROUP_COUNT; group++) {
              isBalanced &= groups.requestLeader(group, group % Servers.SERVER_COUNT);
            }
            if (isBalanced) {
              balanced.countDown();
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
          }
        });
    balanced.await();
  }

  void stop() {
    isStopped = true;
  }
}
