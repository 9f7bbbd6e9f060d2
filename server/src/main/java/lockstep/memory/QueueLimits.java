package lockstep.memory;

import lockstep.protocol.Limits;

/**
 * The bounds of the queues that a request and its reply pass through in a server. A server has the
 * {@link #DEFAULTS}, and the simulator scales them down. They decide what a leader does, never how
 * a command is applied.
 *
 * @param targetEntryBytes size at which an entry is closed after an input, so that its replication
 *     overlaps further work
 * @param fullEntryBytes size at which an entry is closed within an input. It also bounds the time
 *     that one input keeps the loop.
 * @param maxEntryBytes size of an entry that one frame can still carry. No leader may close a
 *     larger one.
 * @param maxHeldBytes size of held outputs and uncommitted entries above which inputs wait
 * @param maxUnsyncedBytes size of the node's unsynced log above which inputs wait
 * @param maxOutboxCommands outbox length at which new attempts for its link are parked
 * @param maxOutboxBytes outbox size at which no attempt for its link runs
 * @param maxResentBytes size of the commands that one gap report resends. A leader holds a copy of
 *     each message until it may send it.
 * @param maxRemoteBytes size of the values that a transaction may read from other shards
 * @param clientOverloadBytes waiting output of a forwarded client above which its further messages
 *     are not handled
 * @param maxUnreleasedCount requests of one session that are unanswered or have retained results
 * @param minGrowthBytes size by which the log may grow per tick, however full the heap is
 */
public record QueueLimits(
    int targetEntryBytes,
    int fullEntryBytes,
    int maxEntryBytes,
    int maxHeldBytes,
    int maxUnsyncedBytes,
    int maxOutboxCommands,
    int maxOutboxBytes,
    int maxResentBytes,
    int maxRemoteBytes,
    int clientOverloadBytes,
    int maxUnreleasedCount,
    int minGrowthBytes) {
  public static final QueueLimits DEFAULTS =
      new QueueLimits(
          /* targetEntryBytes= */ 64 << 10,
          /* fullEntryBytes= */ 4 << 20,
          /* maxEntryBytes= */ Limits.MAX_FRAME_BYTES - (4 << 20),
          /* maxHeldBytes= */ 32 << 20,
          /* maxUnsyncedBytes= */ 256 << 20,
          /* maxOutboxCommands= */ 32_768,
          /* maxOutboxBytes= */ 64 << 20,
          /* maxResentBytes= */ 4 << 20,
          /* maxRemoteBytes= */ Limits.MAX_TRANSACTION_BYTES,
          /* clientOverloadBytes= */ 32 << 20,
          /* maxUnreleasedCount= */ Limits.MAX_UNRELEASED_REQUESTS,
          /* minGrowthBytes= */ 1 << 20);

  /** Unread input above which a loop, which must be stuck, loses the messages that may be lost. */
  public static final long MAX_LOOP_INPUT_BYTES = 64L << 20;

  /**
   * Waiting output of a forwarded client above which it is disconnected; it then attaches again.
   */
  public static final long MAX_CLIENT_OUTPUT_BYTES = 256L << 20;

  /** Unsent bytes at which a connection is closed; Raft, the links and clients then resend. */
  public static final long MAX_PEER_OUTPUT_BYTES = 256L << 20;

  /** Throws if two limits contradict each other. A server calls it at its start. */
  public static void checkRelations() {
    // One message must not fill a queue.
    Limits.requireBelow(
        "MAX_FRAME_BYTES", Limits.MAX_FRAME_BYTES, "MAX_PEER_OUTPUT_BYTES", MAX_PEER_OUTPUT_BYTES);
    Limits.requireBelow(
        "MAX_RESULT_BYTES",
        Limits.MAX_RESULT_BYTES,
        "clientOverloadBytes",
        DEFAULTS.clientOverloadBytes);
    Limits.requireBelow(
        "MAX_TRANSACTION_BYTES",
        Limits.MAX_TRANSACTION_BYTES,
        "maxHeldBytes",
        DEFAULTS.maxHeldBytes);
    // Back-pressure must start before messages are dropped.
    Limits.requireBelow(
        "clientOverloadBytes",
        DEFAULTS.clientOverloadBytes,
        "MAX_CLIENT_OUTPUT_BYTES",
        MAX_CLIENT_OUTPUT_BYTES);
    // One shard must not block the whole node.
    Limits.requireBelow(
        "maxHeldBytes", DEFAULTS.maxHeldBytes, "maxUnsyncedBytes", DEFAULTS.maxUnsyncedBytes);
  }
}
