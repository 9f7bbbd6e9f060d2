package lockstep.client.core;

import lockstep.client.session.FailureHandler;

/** Receives the cut of a new snapshot. Exactly one method is called, once, on the event loop. */
public interface CutHandler extends FailureHandler {
  void handleCut(long cutId);
}
