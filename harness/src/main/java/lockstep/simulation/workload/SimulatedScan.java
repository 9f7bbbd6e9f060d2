package lockstep.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lockstep.client.core.PageHandler;
import lockstep.client.core.PageRequest;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ScanCursor;
import lockstep.protocol.ScanPage;

/** Reads the pages of one scan in turn. A scan that times out ends with no result. */
final class SimulatedScan implements PageHandler {
  private final ClientContext context;
  private final Consumer<List<ScanPage.Entry>> onComplete;
  private final Predicate<RequestFailure> failureFilter;
  private final long id;
  private final long timeout;
  private final List<ScanPage.Entry> entries = new ArrayList<>();
  private PageRequest request;

  private SimulatedScan(
      ClientContext context,
      String prefix,
      long cutId,
      Consumer<List<ScanPage.Entry>> onComplete,
      Predicate<RequestFailure> failureFilter) {
    this.context = context;
    this.failureFilter = failureFilter;
    this.onComplete = onComplete;
    id = context.history.takeId();
    timeout = context.drawTimeout();
    request = new PageRequest(0, prefix.getBytes(UTF_8), true, ScanCursor.START, cutId);
  }

  /** Does nothing before the client's first connection. */
  static void start(
      ClientContext context, String prefix, Consumer<List<ScanPage.Entry>> onComplete) {
    start(context, prefix, ClientMessage.Query.NO_CUT, onComplete, failure -> false);
  }

  /** {@code failureFilter} returns true for a failure that the caller has handled. */
  static void start(
      ClientContext context,
      String prefix,
      long cutId,
      Consumer<List<ScanPage.Entry>> onComplete,
      Predicate<RequestFailure> failureFilter) {
    if (context.core.getShardCount() > 0) {
      SimulatedScan scan = new SimulatedScan(context, prefix, cutId, onComplete, failureFilter);
      scan.readPage(scan.request);
    }
  }

  private void readPage(PageRequest nextRequest) {
    request = nextRequest;
    context.pendingOperations.put(id, request);
    context.core.readPage(request, timeout, this);
  }

  @Override
  public void handlePage(ScanPage page) {
    entries.addAll(page.entries());
    if (!page.isLast()) {
      readPage(request.withCursor(page.end()));
    } else if (request.shard() + 1 < context.core.getShardCount()) {
      readPage(
          new PageRequest(
              request.shard() + 1, request.prefix(), true, ScanCursor.START, request.cutId()));
    } else {
      context.finishOperation(id);
      onComplete.accept(entries);
    }
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    context.finishOperation(id);
    // A scan of all names overlaps the prefix that AccessWorkload protects.
    if (!failureFilter.test(failure)
        && (failure.kind() != RequestFailure.Kind.FORBIDDEN || request.prefix().length > 0)) {
      context.checkFailure(failure, timeout);
    }
  }
}
