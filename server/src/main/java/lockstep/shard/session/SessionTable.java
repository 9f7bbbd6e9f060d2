package lockstep.shard.session;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.Result;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** The sessions of a shard. */
public final class SessionTable {
  /** Observes results as they are produced. It must not change the state. */
  public interface Listener {
    Listener NONE = (session, sequence, result) -> {};

    void onCompleted(Session session, long sequence, Result result);
  }

  private record SessionImage(
      long id,
      SessionNonce nonce,
      String principal,
      long nextSequence,
      long releasedBelow,
      long silenceMillis,
      String clientName,
      List<Long> pending) {}

  private record ResultImage(long sequence, Result result) {}

  private static final int SESSION_OVERHEAD_BYTES = 1024;
  private static final Codec<Long> ID_CODEC = Codec.of(Long.class);
  private static final Codec<SessionImage> SESSION_CODEC = Codec.of(SessionImage.class);
  private static final Codec<ResultImage> RESULT_CODEC = Codec.of(ResultImage.class);

  private final Long2ObjectLinkedOpenHashMap<Session> sessions =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Map<SessionNonce, Session> sessionsByNonce = new HashMap<>();
  private long lastSessionId;
  private final SessionTotals totals = new SessionTotals();
  private Listener listener = Listener.NONE;

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public Collection<Session> getSessions() {
    return sessions.values();
  }

  public @Nullable Session findSession(SessionNonce nonce) {
    return sessionsByNonce.get(nonce);
  }

  public @Nullable Session findSession(long id) {
    return sessions.get(id);
  }

  public Session getSession(long id) {
    Session session = sessions.get(id);
    if (session == null) {
      throw new IllegalStateException("session " + id + " does not exist");
    }
    return session;
  }

  public void openSession(SessionNonce nonce) {
    addSession(new Session(++lastSessionId, nonce, totals));
  }

  /** Skips the session ids up to {@code id}. */
  public void advanceIds(long id) {
    lastSessionId = Math.max(lastSessionId, id);
  }

  private void addSession(Session session) {
    sessions.put(session.getId(), session);
    sessionsByNonce.put(session.getNonce(), session);
  }

  /** Cancels the pending requests of {@code session} and removes it. */
  public void closeSession(Session session) {
    for (long sequence : session.copySequences(PendingRequest.class)) {
      // Cancelling one request can complete a later one.
      PendingRequest request = session.findPendingRequest(sequence);
      if (request != null) {
        request.cancel();
      }
    }
    session.clearRequests();
    sessions.remove(session.getId());
    sessionsByNonce.remove(session.getNonce());
  }

  /** Sets the result of request {@code sequence}, which is pending or the next one. */
  public void completeRequest(Session session, long sequence, Result result) {
    session.claimSequence(sequence);
    session.retainResult(sequence, result);
    listener.onCompleted(session, sequence, result);
  }

  /** Cancels request {@code sequence} if it is pending, and sets its result. */
  public void rejectRequest(Session session, long sequence, Result result) {
    PendingRequest request = session.findPendingRequest(sequence);
    if (request != null) {
      request.cancel();
    }
    completeRequest(session, sequence, result);
  }

  /** Returns the memory of all sessions but {@code excludedCount}, without their results. */
  public long estimateSessionBytes(int excludedCount) {
    return (long) SESSION_OVERHEAD_BYTES * (sessions.size() - excludedCount);
  }

  /** Returns the memory of the retained results, in constant time. */
  public long getRetainedBytes() {
    return totals.retainedBytes;
  }

  public long countRetainedResults() {
    return totals.resultCount;
  }

  public int countDeferredRequests() {
    return totals.deferredCount;
  }

  public long countBytes() {
    return totals.retainedBytes + totals.parkedBytes;
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.add(ID_CODEC, lastSessionId);
    List<SessionImage> images = new ArrayList<>();
    for (Session session : sessions.values()) {
      images.add(
          new SessionImage(
              session.getId(),
              session.getNonce(),
              session.getPrincipal(),
              session.nextSequence,
              session.releasedBelow,
              session.getSilenceMillis(),
              session.getClientName(),
              LongArrayList.wrap(session.copySequences(PendingRequest.class))));
    }
    snapshot.addAll(SESSION_CODEC, images);
    for (Session session : sessions.values()) {
      List<ResultImage> results = new ArrayList<>();
      for (long sequence : session.copySequences(Result.class)) {
        results.add(new ResultImage(sequence, requireNonNull(session.findResult(sequence))));
      }
      snapshot.addAll(RESULT_CODEC, results);
    }
  }

  /** Restores every pending request as deferred; the tables that own one replace it. */
  public void restore(SnapshotReader snapshot) throws IOException {
    lastSessionId = snapshot.read(ID_CODEC);
    for (SessionImage image : snapshot.readAll(SESSION_CODEC)) {
      Session session = new Session(image.id(), image.nonce(), totals);
      session.setPrincipal(image.principal());
      session.nextSequence = image.nextSequence();
      session.releasedBelow = image.releasedBelow();
      session.setSilenceMillis(image.silenceMillis());
      session.setClientName(image.clientName());
      for (long sequence : image.pending()) {
        session.addPending(sequence, PendingRequest.DEFERRED);
      }
      for (ResultImage result : snapshot.readAll(RESULT_CODEC)) {
        session.retainResult(result.sequence(), result.result());
      }
      addSession(session);
    }
  }
}
