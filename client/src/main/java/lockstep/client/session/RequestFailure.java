package lockstep.client.session;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * Why a request has no result.
 *
 * @param message the cause; it does not name the object
 * @param resolution present exactly for {@code OUTCOME_UNKNOWN}. It completes on the event loop
 *     with the request's result or {@link Result.NotApplied} once the shard answers, and
 *     exceptionally if the session ends first.
 * @param missedCount for {@code LAGGED}, the values that the subscription has missed
 * @param denial present exactly for {@code FORBIDDEN} and for a {@link #createShortage shortage}
 */
public record RequestFailure(
    Kind kind,
    String message,
    @Nullable CompletableFuture<Result> resolution,
    long missedCount,
    Result.@Nullable Failed denial) {
  public static final RequestFailure CLIENT_CLOSED = createUnavailable("the client is closed");

  /** Whether the request may have taken effect. */
  public enum Kind {
    /** Definitely not applied: timed out, cancelled, or the client is closed. */
    UNAVAILABLE,
    /** Definitely not applied: the request is too large, or too many are pending. */
    LIMIT_EXCEEDED,
    /** Definitely not applied: a fail-fast operation needs a shard that has no leader. */
    SHARD_UNREACHABLE,
    /** Definitely not applied: the servers keep refusing this client, so waiting is futile. */
    CLIENT_REFUSED,
    /** A take found that its subscription has missed values. */
    LAGGED,
    /** A shard no longer has the cut that a read names. */
    SNAPSHOT_LOST,
    /** Definitely not applied: the client lacks a permission. */
    FORBIDDEN,
    OUTCOME_UNKNOWN
  }

  public RequestFailure(Kind kind, String message, @Nullable CompletableFuture<Result> resolution) {
    this(kind, message, resolution, 0, null);
  }

  public static RequestFailure createLagged(long missedCount) {
    return new RequestFailure(
        Kind.LAGGED, "the subscription has missed values", null, missedCount, null);
  }

  public static RequestFailure createSnapshotLost(int shard) {
    String message =
        "shard "
            + shard
            + " no longer has the snapshot: it has expired, a server has evicted it at a limit,"
            + " or a shard's leader has restarted or is a new replica; take a new snapshot";
    return new RequestFailure(Kind.SNAPSHOT_LOST, message, null);
  }

  public static RequestFailure createUnavailable(String message) {
    return new RequestFailure(Kind.UNAVAILABLE, message, null);
  }

  public static RequestFailure createUnreachable(int shard) {
    String message =
        "it depends on shard "
            + shard
            + ", which has no reachable leader; `lockstep status` shows which servers are down";
    return new RequestFailure(Kind.SHARD_UNREACHABLE, message, null);
  }

  public static RequestFailure createLimitExceeded(String message) {
    return new RequestFailure(Kind.LIMIT_EXCEEDED, message, null);
  }

  /** Returns a {@code LIMIT_EXCEEDED} for a request that can succeed later as it is. */
  public static RequestFailure createShortage(String message) {
    return new RequestFailure(
        Kind.LIMIT_EXCEEDED, message, null, 0, Result.Failed.createShortage(message));
  }

  /** Converts a shard's refusal of a read, a take or a watch. */
  public static RequestFailure createRefused(Result.Failed refusal) {
    return refusal.kind() == FailureKind.FORBIDDEN
        ? new RequestFailure(Kind.FORBIDDEN, refusal.message(), null, 0, refusal)
        : refusal.isShortage()
            ? createShortage(refusal.message())
            : createLimitExceeded(refusal.message());
  }

  /** Returns this failure with what {@code mapper} makes of its resolution, if it has one. */
  public RequestFailure mapResolution(UnaryOperator<CompletableFuture<Result>> mapper) {
    return resolution == null ? this : new RequestFailure(kind, message, mapper.apply(resolution));
  }
}
