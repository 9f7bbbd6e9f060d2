package lockstep.client.core;

import lockstep.protocol.Result;

/** Receives the outcome of one request. Exactly one method is called, once, on the event loop. */
public interface ResultHandler {
  /** The shard answered. {@code result} is never {@link Result.NotApplied}. */
  void handleResult(Result result);

  void handleFailure(RequestFailure failure);
}
