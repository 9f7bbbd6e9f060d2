package lockstep.protocol;

import java.util.List;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** What a client sends after its {@link Handshake}. A frame holds one or more messages. */
public sealed interface ClientMessage {
  /**
   * Answered with {@link ServerMessage.HeartbeatReply}. Any frame keeps alive the sessions that are
   * attached to its connection; this one is for connections that are otherwise idle.
   */
  @Tag(0)
  record Heartbeat() implements ClientMessage {}

  /** A message for the leader of a shard. Any node accepts it, and forwards it if necessary. */
  sealed interface ShardMessage extends ClientMessage {
    int shard();

    /** Returns this if it is a {@link Query}; see {@link Operation#asChannelOperation}. */
    default @Nullable Query asQuery() {
      return null;
    }
  }

  /** A message whose sender may stop waiting. Its times affect only whether it is refused. */
  interface Timed {
    /** The {@link #remainingMillis} of a message without a deadline. */
    long NO_DEADLINE = 0;

    /** Returns when it was sent, on the client's own clock, which only measures queueing. */
    long sentMillis();

    /** Returns how long after sending it the client stops waiting. */
    long remainingMillis();

    /** Returns whether to refuse it instead of waiting for another shard that is unreachable. */
    boolean failsFast();

    default boolean hasDeadline() {
      return remainingMillis() != NO_DEADLINE;
    }
  }

  /**
   * Binds a session to this connection until the connection or the leader's term ends, and opens
   * the session if necessary. The other session messages refer to the session bound on their
   * connection and shard, and may follow without waiting for the answer.
   *
   * <p>The leader answers {@link ServerMessage.Attached} or {@link ServerMessage.SessionExpired}.
   * After {@code Attached} it sends again the deliveries numbered above {@code lastDeliveryNumber}
   * that the session still holds, each {@link ServerMessage.ChannelDrained} that applies, and the
   * watch events after {@code watches}. The client sends all its unanswered requests again, in
   * order: a new leader needs that copy to resume a transaction, because calls are not logged. It
   * also repeats the {@link Release} of every range that {@code releaseBelow} does not cover, since
   * a release can be lost.
   *
   * @param attachId increases with each attach of this client and shard; the leader ignores an
   *     attach that is older than the session's current binding
   * @param nonce random; makes opening idempotent, and proves ownership of the session
   * @param sessionId 0 to open a session. A client sends no request until it knows the id, so that
   *     a request is never sent on two sessions.
   * @param receipt the latest one that this client has from the shard
   * @param clientName what a new session shows as the holder of its deliveries, or empty
   */
  @Tag(1)
  record Attach(
      int shard,
      long attachId,
      SessionNonce nonce,
      long sessionId,
      CommitReceipt receipt,
      long lastDeliveryNumber,
      List<WatchPosition> watches,
      String clientName)
      implements ShardMessage {
    public Attach {
      Limits.requireClientName(clientName);
    }

    public Attach(
        int shard,
        long attachId,
        SessionNonce nonce,
        long sessionId,
        CommitReceipt receipt,
        long lastDeliveryNumber,
        List<WatchPosition> watches) {
      this(shard, attachId, nonce, sessionId, receipt, lastDeliveryNumber, watches, "");
    }
  }

  /**
   * Asks for {@code operation}; answered with {@link ServerMessage.Reply}. Sequence numbers start
   * at 1, are contiguous, and are admitted in order. A duplicate gets the retained result, or
   * nothing if it is still running or was released. A request that cannot be admitted (a gap, no
   * bound session, a missing bundle) gets {@link ServerMessage.Detached}.
   *
   * @param sessionId the request is dropped if another session is bound, which a delayed {@link
   *     Attach} may have opened. 0 matches any, and suits only a request that is never resent.
   * @param releaseBelow releases the results of all lower sequence numbers
   * @param precedingPut the sequence number of a put that this request must not overtake, or 0. If
   *     the shard refused that put or no longer knows its result, the result is {@link
   *     Result.NotApplied}.
   */
  @Tag(2)
  record Request(
      int shard,
      long sessionId,
      long sequence,
      long releaseBelow,
      long precedingPut,
      long sentMillis,
      long remainingMillis,
      boolean failsFast,
      Operation operation)
      implements ShardMessage, Timed {
    public Request(
        int shard,
        long sessionId,
        long sequence,
        long releaseBelow,
        long precedingPut,
        Operation operation) {
      this(
          shard, sessionId, sequence, releaseBelow, precedingPut, 0, NO_DEADLINE, false, operation);
    }
  }

  /** Frees the retained results in {@code ranges}. Not answered. */
  @Tag(3)
  record Release(int shard, List<SequenceRange> ranges) implements ShardMessage {}

  /**
   * Stands in for request {@code sequence}, whether or not that has arrived, and is admitted in the
   * same order. The {@link ServerMessage.Reply} has the request's result if it took effect, and
   * otherwise {@link Result.NotApplied}.
   */
  @Tag(4)
  record Abandon(int shard, long sequence) implements ShardMessage {}

  /** Ends the session and its takers. Answered with {@link ServerMessage.SessionExpired}. */
  @Tag(5)
  record CloseSession(int shard) implements ShardMessage {}

  /**
   * Supplies the code for the requests that follow on this connection. Idempotent, not answered: if
   * the bundle is refused, those requests fail with {@code FUNCTION_REJECTED}.
   */
  @Tag(6)
  record InstallBundle(int shard, byte[] bundle) implements ShardMessage {}

  /** Changes nothing and needs no session, so a client repeats it on each new leader. */
  sealed interface Query extends ShardMessage, Timed {
    /** The {@link #cutId} of a query of the live state. */
    long NO_CUT = 0;

    long readId();

    CommitReceipt receipt();

    /**
     * Returns the cut of the snapshot to read. A shard that lacks it answers {@link
     * ServerMessage.SnapshotLost}.
     */
    default long cutId() {
      return NO_CUT;
    }

    @Override
    default Query asQuery() {
      return this;
    }
  }

  /**
   * A linearizable read; needs no session. Answered with {@link ServerMessage.ReadReply}, unless
   * the leader's term ends or the deadline passes first.
   */
  @Tag(7)
  record Read(
      int shard,
      long readId,
      CommitReceipt receipt,
      long sentMillis,
      long remainingMillis,
      boolean failsFast,
      ObjectName name,
      long cutId)
      implements Query {
    public Read(
        int shard,
        long readId,
        CommitReceipt receipt,
        long sentMillis,
        long remainingMillis,
        boolean failsFast,
        ObjectName name) {
      this(shard, readId, receipt, sentMillis, remainingMillis, failsFast, name, NO_CUT);
    }

    public Read(int shard, long readId, CommitReceipt receipt, ObjectName name) {
      this(shard, readId, receipt, 0, NO_DEADLINE, false, name);
    }
  }

  /**
   * Reads the next atoms and refs after {@code cursor} whose names start with the UTF-8 {@code
   * prefix}, each as a {@link Read} would. Answered with {@link ServerMessage.ScanReply}, or
   * refused like a read. The shard keeps no state between pages.
   */
  @Tag(70)
  record Scan(
      int shard,
      long readId,
      CommitReceipt receipt,
      long sentMillis,
      long remainingMillis,
      boolean failsFast,
      byte[] prefix,
      ScanCursor cursor,
      boolean includesValues,
      long cutId)
      implements Query {
    public Scan {
      if (prefix.length > Limits.MAX_NAME_BYTES) {
        throw new IllegalArgumentException(
            "a prefix has at most " + Limits.MAX_NAME_BYTES + " bytes, not " + prefix.length);
      }
    }
  }

  /**
   * Asks for a cut of all shards that is later than this message. Answered with {@link
   * ServerMessage.SnapshotOpened}, or refused like a read.
   *
   * @param holderId random; each shard keeps the cut until {@link CloseSnapshot} has that id, or
   *     {@code ttlMillis} have passed
   */
  @Tag(240)
  record OpenSnapshot(
      long readId,
      CommitReceipt receipt,
      long sentMillis,
      long remainingMillis,
      boolean failsFast,
      long holderId,
      long ttlMillis)
      implements Query {
    /** The shard whose leader drives the cuts. */
    public static final int SHARD = 0;

    public OpenSnapshot {
      checkTtl(ttlMillis);
    }

    public static void checkTtl(long ttlMillis) {
      if (ttlMillis < 1 || ttlMillis > Limits.MAX_SNAPSHOT_TTL_MILLIS) {
        throw new IllegalArgumentException(
            "the TTL of a snapshot is from 1 to %d ms, not %d"
                .formatted(Limits.MAX_SNAPSHOT_TTL_MILLIS, ttlMillis));
      }
    }

    @Override
    public int shard() {
      return SHARD;
    }
  }

  /** Frees a shard's part of a snapshot. Answered with an empty {@link ServerMessage.ReadReply}. */
  @Tag(241)
  record CloseSnapshot(
      int shard,
      long readId,
      CommitReceipt receipt,
      long sentMillis,
      long remainingMillis,
      boolean failsFast,
      long holderId)
      implements Query {}

  /** Lets the shard drop the watch events up to {@code positions}. Not answered. */
  @Tag(40)
  record ConfirmEvents(int shard, List<WatchPosition> positions) implements ShardMessage {}

  /** 128 random bits. */
  record SessionNonce(long high, long low) {}

  /** The sequence numbers from {@code start}, inclusive, to {@code end}, exclusive. */
  record SequenceRange(long start, long end) {}

  /** The last version of a watched object that the client has seen. */
  record WatchPosition(ObjectName name, long version) {}
}
