package lockstep.memory;

import lockstep.protocol.Limits;

/** The bounds of the queues that a request and its reply pass through in a server. */
public final class QueueLimits {
  /** Unread input above which a loop, which must be stuck, loses the messages that may be lost. */
  public static final long MAX_LOOP_INPUT_BYTES = 64L << 20;

  /** Waiting output of a forwarded client above which its further messages are not handled. */
  public static final long CLIENT_OVERLOAD_BYTES = 32L << 20;

  /** The same, above which the client is disconnected; it then attaches again. */
  public static final long MAX_CLIENT_OUTPUT_BYTES = 256L << 20;

  /** Unsent bytes at which a connection is closed; Raft, the links and clients then resend. */
  public static final long MAX_PEER_OUTPUT_BYTES = 256L << 20;

  /** Size of held outputs and uncommitted entries above which inputs wait. */
  public static final long MAX_HELD_BYTES = 32L << 20;

  /** Size of the node's unsynced log above which inputs wait. */
  public static final long MAX_UNSYNCED_BYTES = 256L << 20;

  /** Size of a log entry that one frame can still carry. No leader may close a larger one. */
  public static final int MAX_REPLICATED_ENTRY_BYTES = Limits.MAX_FRAME_BYTES - (4 << 20);

  private QueueLimits() {}

  /** Throws if two limits contradict each other. A server calls it at its start. */
  public static void checkRelations() {
    // One message must not fill a queue.
    Limits.requireBelow(
        "MAX_FRAME_BYTES", Limits.MAX_FRAME_BYTES, "MAX_PEER_OUTPUT_BYTES", MAX_PEER_OUTPUT_BYTES);
    Limits.requireBelow(
        "MAX_RESULT_BYTES",
        Limits.MAX_RESULT_BYTES,
        "CLIENT_OVERLOAD_BYTES",
        CLIENT_OVERLOAD_BYTES);
    Limits.requireBelow(
        "MAX_TRANSACTION_BYTES", Limits.MAX_TRANSACTION_BYTES, "MAX_HELD_BYTES", MAX_HELD_BYTES);
    // Back-pressure must start before messages are dropped.
    Limits.requireBelow(
        "CLIENT_OVERLOAD_BYTES",
        CLIENT_OVERLOAD_BYTES,
        "MAX_CLIENT_OUTPUT_BYTES",
        MAX_CLIENT_OUTPUT_BYTES);
    // One shard must not block the whole node.
    Limits.requireBelow("MAX_HELD_BYTES", MAX_HELD_BYTES, "MAX_UNSYNCED_BYTES", MAX_UNSYNCED_BYTES);
  }
}
