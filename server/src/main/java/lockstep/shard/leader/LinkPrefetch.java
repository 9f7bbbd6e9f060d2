package lockstep.shard.leader;

import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkInput;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.transaction.coordinator.AttemptPrefetch;
import lockstep.shard.leader.transaction.participant.ParticipantLeader;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.object.RecordPrefetch;

/**
 * Loads the state that a batch of link messages will use. It was last used a commit ago, and has
 * left the CPU cache; in a short loop over the batch the processor overlaps those misses.
 */
final class LinkPrefetch {
  private final ObjectTable objectTable;
  private final AttemptPrefetch attempts;
  private final ParticipantLeader participant;
  private final RecordPrefetch records = new RecordPrefetch();

  /** Java has no prefetch instruction, and the JIT removes a load whose result is unused. */
  @SuppressWarnings("unused")
  private int unusedResult;

  LinkPrefetch(ObjectTable objectTable, AttemptPrefetch attempts, ParticipantLeader participant) {
    this.objectTable = objectTable;
    this.attempts = attempts;
    this.participant = participant;
  }

  void loadState(List<LinkInput> inputs) {
    for (int index = 0; index < inputs.size(); index++) {
      addNames(inputs.get(index).message());
    }
    int sum = 0;
    for (int index = 0; index < inputs.size(); index++) {
      LinkInput input = inputs.get(index);
      if (input.message() instanceof LinkMessage.Deliver deliver) {
        sum += participant.prefetchAttempt(input.source(), deliver.command().attemptId());
      } else if (input.message() instanceof LinkMessage.Granted granted) {
        attempts.addAttempt(granted.attemptId());
      }
    }
    unusedResult = sum + attempts.loadAttempts(records);
    records.loadObjects(objectTable);
  }

  private void addNames(LinkMessage message) {
    if (message instanceof LinkMessage.Propose propose) {
      List<ObjectName> keys = propose.proposal().footprint().keys();
      for (int index = 0; index < keys.size() && !records.isFull(); index++) {
        records.addName(keys.get(index));
      }
    } else if (message instanceof LinkMessage.Deliver deliver) {
      LinkCommand.Decision decision = deliver.command().asDecision();
      List<ObjectWrite> writes = decision == null ? List.of() : decision.apply().effects().writes();
      for (int index = 0; index < writes.size() && !records.isFull(); index++) {
        records.addName(writes.get(index).name());
      }
    }
  }
}
