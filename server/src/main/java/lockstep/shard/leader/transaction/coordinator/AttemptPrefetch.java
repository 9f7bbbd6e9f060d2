package lockstep.shard.leader.transaction.coordinator;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.shard.object.RecordPrefetch;

/** A batch of attempts that may be about to run. It has no effect on them. */
public final class AttemptPrefetch {
  /** A larger attempt would be read again for each of its grants. */
  private static final int MAX_NAME_COUNT = 16;

  private final Sequencer sequencer;
  private final List<Attempt> attempts = new ArrayList<>();

  public AttemptPrefetch(Sequencer sequencer) {
    this.sequencer = sequencer;
  }

  public void addAttempt(long attemptId) {
    Attempt attempt = sequencer.findAttempt(attemptId);
    if (attempt != null) {
      attempts.add(attempt);
    }
  }

  /**
   * Reads a field of each object that a run of the attempts uses, adds their local keys to {@code
   * records}, and empties the batch. Returns a number that the caller must store.
   */
  public int loadAttempts(RecordPrefetch records) {
    int sum = 0;
    for (int index = 0; index < attempts.size(); index++) {
      Attempt attempt = attempts.get(index);
      sum += attempt.parts.length + attempt.job.forwardNumber() + attempt.footprint.countNames();
    }
    for (int index = 0; index < attempts.size(); index++) {
      Attempt attempt = attempts.get(index);
      if (attempt.footprint.countNames() <= MAX_NAME_COUNT) {
        sum += loadAttempt(attempt, records);
      }
    }
    attempts.clear();
    return sum;
  }

  private static int loadAttempt(Attempt attempt, RecordPrefetch records) {
    int sum = attempt.prefetchNodes() + attempt.job.call().payload().length;
    if (attempt.localRequest != null && attempt.localRequest.getPredecessor() != null) {
      sum++;
    }
    for (Attempt.Part part : attempt.parts) {
      for (RemoteObjects.Entry entry : part.objects) {
        sum += entry.name.getBytes().length;
      }
    }
    List<ObjectName> keys = attempt.localPart.keys();
    for (int index = 0; index < keys.size(); index++) {
      records.addName(keys.get(index));
    }
    return sum;
  }
}
