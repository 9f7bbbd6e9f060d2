package lockstep.protocol;

import lockstep.transport.Connection;

/** Bounds that clients and servers must agree on. */
public final class Limits {

  public static final int MAX_SHARD_COUNT = 1024;
  public static final int MAX_NAME_BYTES = 512;

  /** Characters in the name that a client gives itself. */
  public static final int MAX_CLIENT_NAME_LENGTH = 128;

  /** Largest encoded value of an atom, a ref, a channel element or a result. */
  public static final int MAX_VALUE_BYTES = 4 << 20;

  /** Largest encoded call: captured values and arguments. Holds two values, for a comparison. */
  public static final int MAX_CALL_BYTES = 2 * MAX_VALUE_BYTES + (1 << 20);

  /** Largest {@link CallResult}, which holds two values for {@code swap-vals!}. */
  public static final int MAX_RESULT_BYTES = MAX_CALL_BYTES;

  public static final int MAX_BUNDLE_BYTES = 8 << 20;

  /** Largest sum of the values that one transaction reads, and of those that it writes and puts. */
  public static final int MAX_TRANSACTION_BYTES = 16 << 20;

  public static final int MAX_TRANSACTION_KEYS = 2048;
  public static final int MAX_TRANSACTION_PUTS = 1024;
  public static final int MAX_FRAME_BYTES = Connection.MAX_FRAME_BYTES;

  /** Requests of one session that are unanswered or whose result the client has not released. */
  public static final int MAX_UNRELEASED_REQUESTS = 16_384;

  /** Retained result bytes of one session above which the shard delays admission. */
  public static final int MAX_RETAINED_RESULT_BYTES = 16 << 20;

  /** Size of the results that a client has received, at which it releases them without delay. */
  public static final int RELEASE_THRESHOLD_BYTES = 32 << 10;

  /** Encoded size of one session's unanswered requests above which the client holds new ones. */
  public static final int MAX_UNANSWERED_REQUEST_BYTES = 16 << 20;

  /**
   * Unanswered requests of one session for which {@link Operation#canPark} holds. It is below
   * {@link #MAX_UNRELEASED_REQUESTS}, so that the requests that unpark them are still admitted.
   */
  public static final int MAX_PARKED_REQUESTS = 8192;

  /** Largest sum of one session's demand and unacknowledged deliveries on a shard. */
  public static final int MAX_HELD_DELIVERIES = 1 << 20;

  /** Watches of one session on a shard. */
  public static final int MAX_WATCHES = 65_536;

  /** Elements of any list in a {@link ClientMessage}. */
  public static final int MAX_CLIENT_LIST_LENGTH = 2 * MAX_WATCHES;

  /** The shards below this number can be pools, to which busy keys move. */
  public static final int MAX_POOL_COUNT = 8;

  /** The instants of which snapshots can be open. Concurrent callers share one. */
  public static final int MAX_CUT_COUNT = 256;

  public static final long MAX_SNAPSHOT_TTL_MILLIS = 3_600_000;

  private Limits() {}

  /** Throws {@link IllegalArgumentException} if {@code name} is too long for a client. */
  public static void requireClientName(String name) {
    if (name.length() > MAX_CLIENT_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "the name of a client has at most %d characters, not %d"
              .formatted(MAX_CLIENT_NAME_LENGTH, name.length()));
    }
  }

  /** Throws if two limits contradict each other. A server calls it at its start. */
  public static void checkRelations() {
    requireBelow("two values", 2L * MAX_VALUE_BYTES, "MAX_RESULT_BYTES", MAX_RESULT_BYTES);
    requireBelow(
        "MAX_VALUE_BYTES", MAX_VALUE_BYTES, "MAX_TRANSACTION_BYTES", MAX_TRANSACTION_BYTES);
    requireBelow(
        "MAX_CALL_BYTES",
        MAX_CALL_BYTES,
        "MAX_UNANSWERED_REQUEST_BYTES",
        MAX_UNANSWERED_REQUEST_BYTES);
    requireBelow(
        "a call with its bundle",
        MAX_CALL_BYTES + MAX_BUNDLE_BYTES,
        "MAX_FRAME_BYTES",
        MAX_FRAME_BYTES);
    requireBelow(
        "a transaction's writes and result",
        MAX_TRANSACTION_BYTES + MAX_RESULT_BYTES,
        "MAX_FRAME_BYTES",
        MAX_FRAME_BYTES);
    requireBelow(
        "RELEASE_THRESHOLD_BYTES",
        RELEASE_THRESHOLD_BYTES,
        "MAX_RETAINED_RESULT_BYTES",
        MAX_RETAINED_RESULT_BYTES);
    requireBelow(
        "MAX_PARKED_REQUESTS",
        MAX_PARKED_REQUESTS,
        "MAX_UNRELEASED_REQUESTS",
        MAX_UNRELEASED_REQUESTS);
    requireBelow(
        "MAX_TRANSACTION_KEYS",
        MAX_TRANSACTION_KEYS,
        "MAX_CLIENT_LIST_LENGTH",
        MAX_CLIENT_LIST_LENGTH);
  }

  /** Throws unless the limit {@code lowerName} is below the limit {@code upperName}. */
  public static void requireBelow(String lowerName, long lower, String upperName, long upper) {
    if (lower >= upper) {
      throw new IllegalStateException(
          "expected %s (%d) < %s (%d)".formatted(lowerName, lower, upperName, upper));
    }
  }
}
