package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.ValueListing;
import org.jspecify.annotations.Nullable;

/** Runs an operation on the handle of a topic or a subscription, by one request per partition. */
final class FanOut implements Cancellable {
  private final List<Cancellable> requests = new ArrayList<>();
  private final ResultHandler handler;
  private final boolean isRead;
  private final Operation.@Nullable PeekValues peek;

  // Guarded by this object's monitor, because a closed client answers on the calling thread.
  private int pendingCount;
  private ChannelStatistics statistics = new ChannelStatistics(0, 0, 0, 0, 0);
  private ValueListing listing = ValueListing.EMPTY;
  private long missedCount;
  private Result.@Nullable Failed refusal;
  private @Nullable RequestFailure failure;
  private boolean mayHaveEffect;

  FanOut(
      ClientCore core,
      Operation.ChannelOperation operation,
      List<ObjectName> parts,
      long timeoutNanos,
      ResultHandler handler) {
    this.handler = handler;
    isRead = operation.isChannelRead();
    peek = operation instanceof Operation.PeekValues values ? values : null;
    pendingCount = parts.size();
    if (parts.isEmpty()) {
      handler.handleResult(new Result.Done());
    }
    for (ObjectName part : parts) {
      requests.add(core.submit(createPart(operation, part), null, timeoutNanos, new PartHandler()));
    }
  }

  static List<ObjectName> listParts(TopicName handle) {
    return handle.kind() == TopicName.Kind.TOPIC ? handle.listPartitions() : handle.listFeeds();
  }

  private static Operation createPart(Operation operation, ObjectName part) {
    if (operation instanceof Operation.UseTopic use) {
      return new Operation.UseTopic(part, use.request());
    }
    return operation instanceof Operation.PeekValues values
        ? new Operation.PeekValues(part, values.state(), values.limit())
        : new Operation.GetStatistics(part);
  }

  static boolean isNeeded(Operation operation) {
    if (operation instanceof Operation.UseTopic use) {
      TopicName.Kind kind = TopicName.findKind(use.channel());
      return kind == TopicName.Kind.TOPIC || kind == TopicName.Kind.SUBSCRIPTION;
    }
    return operation.isChannelRead()
        && TopicName.isSubscription(((Operation.ChannelOperation) operation).channel());
  }

  @Override
  public void cancel() {
    requests.forEach(Cancellable::cancel);
  }

  private final class PartHandler implements ResultHandler {
    @Override
    public void handleResult(Result result) {
      addResult(result);
      finishPart();
    }

    @Override
    public void handleFailure(RequestFailure partFailure) {
      addFailure(partFailure);
      finishPart();
    }
  }

  private synchronized void addResult(Result result) {
    if (result instanceof Result.Statistics part) {
      statistics = statistics.addStatistics(part.statistics());
    } else if (result instanceof Result.Peeked part) {
      listing = listing.mergeListing(part.listing(), requireNonNull(peek).limit());
    } else if (result instanceof Result.Lagged lagged) {
      missedCount += lagged.missedCount();
    } else if (result instanceof Result.Failed failed) {
      refusal = failed;
    } else {
      mayHaveEffect = true;
    }
  }

  private synchronized void addFailure(RequestFailure partFailure) {
    failure = partFailure;
    mayHaveEffect |= !isRead && partFailure.resolution() != null;
  }

  private void finishPart() {
    synchronized (this) {
      if (--pendingCount > 0) {
        return;
      }
    }
    if (refusal != null && mayHaveEffect) {
      handler.handleFailure(createPartialFailure(refusal.message()));
    } else if (refusal != null) {
      handler.handleResult(refusal);
    } else if (missedCount > 0) {
      handler.handleResult(new Result.Lagged(missedCount));
    } else if (failure != null) {
      handler.handleFailure(
          mayHaveEffect ? createPartialFailure(failure.message()) : removeResolution(failure));
    } else if (peek != null) {
      handler.handleResult(new Result.Peeked(listing));
    } else {
      handler.handleResult(isRead ? new Result.Statistics(statistics) : new Result.Done());
    }
  }

  static RequestFailure removeResolution(RequestFailure failure) {
    return failure.resolution() == null
        ? failure
        : RequestFailure.createUnavailable(failure.message());
  }

  static RequestFailure createPartialFailure(String cause) {
    String message = "it may have reached only some partitions, so repeat it: " + cause;
    return new RequestFailure(
        RequestFailure.Kind.OUTCOME_UNKNOWN,
        message,
        CompletableFuture.failedFuture(new IllegalStateException(message)));
  }
}
