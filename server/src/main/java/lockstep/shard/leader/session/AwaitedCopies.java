package lockstep.shard.leader.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.Collection;

/**
 * The requests that an earlier leader deferred. The log has only their sequence numbers, so their
 * clients send them again. A packet of those copies can be dropped, and no later request of the
 * session may then pass the gap.
 */
public final class AwaitedCopies {
  private final Long2ObjectMap<LongArrayFIFOQueue> sequencesBySession =
      new Long2ObjectOpenHashMap<>();

  /** {@code sessions} are those at the start of the term. */
  public AwaitedCopies(Collection<LeaderSession> sessions) {
    for (LeaderSession session : sessions) {
      for (long sequence : session.session.listDeferredSequences()) {
        sequencesBySession
            .computeIfAbsent(session.getId(), (long unused) -> new LongArrayFIFOQueue())
            .enqueue(sequence);
      }
    }
  }

  /** Returns whether a request of {@code session} before {@code sequence} still lacks its copy. */
  public boolean hasGapBefore(LeaderSession session, long sequence) {
    LongArrayFIFOQueue sequences =
        sequencesBySession.isEmpty() ? null : sequencesBySession.get(session.getId());
    if (sequences == null) {
      return false;
    }
    while (!sequences.isEmpty() && !session.needsCopy(sequences.firstLong())) {
      sequences.dequeueLong();
    }
    if (sequences.isEmpty()) {
      sequencesBySession.remove(session.getId());
      return false;
    }
    return sequences.firstLong() < sequence;
  }
}
