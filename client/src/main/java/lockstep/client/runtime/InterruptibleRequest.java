package lockstep.client.runtime;

import java.util.concurrent.CompletableFuture;
import lockstep.client.session.CallRepeater;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** Lets a caller stop waiting for a request, whose outcome can then be resolved. Thread-safe. */
final class InterruptibleRequest implements ResultHandler {
  private final ResultHandler handler;
  private final long threadId = Thread.currentThread().getId();
  private boolean isFinished;

  /** Present once the caller was interrupted. */
  private @Nullable CompletableFuture<Result> resolution;

  InterruptibleRequest(ResultHandler handler) {
    this.handler = handler;
  }

  /** Cancels {@code request} and reports an unknown outcome, unless it has finished. */
  synchronized void interrupt(Cancellable request) {
    if (!isFinished) {
      resolution = new CompletableFuture<>();
      handler.handleFailure(ClientRuntime.createInterruptFailure(resolution));
      request.cancel();
    }
  }

  /** Returns where the outcome goes if not to the handler. */
  private synchronized @Nullable CompletableFuture<Result> markFinished() {
    isFinished = true;
    return resolution;
  }

  @Override
  public boolean failsFast() {
    return handler.failsFast();
  }

  @Override
  public boolean areKeysPredicted() {
    return handler.areKeysPredicted();
  }

  @Override
  public long getThreadId() {
    return threadId;
  }

  @Override
  public @Nullable CallRepeater getRepeater() {
    return handler.getRepeater();
  }

  @Override
  public void handleRecordedValues(RecordedValues values) {
    handler.handleRecordedValues(values);
  }

  @Override
  public void handleResult(Result result) {
    CompletableFuture<Result> target = markFinished();
    if (target == null) {
      handler.handleResult(result);
    } else {
      target.complete(result);
    }
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    CompletableFuture<Result> target = markFinished();
    CompletableFuture<Result> source = failure.resolution();
    if (target == null) {
      handler.handleFailure(failure);
    } else if (source == null) {
      target.complete(new Result.NotApplied());
    } else {
      var unused =
          source.handle(
              (result, error) ->
                  error == null ? target.complete(result) : target.completeExceptionally(error));
    }
  }
}
