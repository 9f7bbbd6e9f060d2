package lockstep.client.core;

import lockstep.client.session.FailureHandler;
import lockstep.protocol.ScanPage;

/** Receives one page of a scan. Exactly one method is called, once, on the event loop. */
public interface PageHandler extends FailureHandler {
  void handlePage(ScanPage page);
}
