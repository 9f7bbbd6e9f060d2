package lockstep.simulation.cluster;

import java.util.HashSet;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.ordering.Affinity;
import lockstep.shard.ordering.BusyKey;

/** What the leaders of a checked cluster have done outside their logs. */
public final class LeaderActivity {
  private record Delegation(ObjectName key, int coordinator) {}

  private final Set<Delegation> delegations = new HashSet<>();
  private int termCount;
  private long decisionCount;

  public int getTermCount() {
    return termCount;
  }

  /** Returns whether a shard has announced {@code coordinator} for {@code key}. */
  public boolean isDelegated(ObjectName key, int coordinator) {
    return delegations.contains(new Delegation(key, coordinator));
  }

  /** Returns how many decisions of transactions have reached the leaders of their participants. */
  public long getDecisionCount() {
    return decisionCount;
  }

  void recordTerm() {
    termCount++;
  }

  void recordMessage(LinkMessage message) {
    if (message instanceof LinkMessage.Deliver) {
      decisionCount++;
    } else if (message instanceof LinkMessage.BusyKeys busyKeys && !busyKeys.isWholeTable()) {
      for (BusyKey key : busyKeys.keys()) {
        Affinity affinity = key.affinity();
        if (affinity != null) {
          delegations.add(new Delegation(key.name(), affinity.coordinator()));
        }
      }
    }
  }
}
