package lockstep.fault.client;

import lockstep.wire.Tag;

/** What a client process reads from its standard input. It answers each with one line. */
public sealed interface ClientCommand {
  /** Connects a new client, with an operation timeout of {@code timeoutMillis}. */
  @Tag(0)
  record Start(int clientId, String servers, int timeoutMillis, Activity activity)
      implements ClientCommand {}

  /** Acts on a client that has been started. */
  @Tag(1)
  record Control(int clientId, Action action) implements ClientCommand {}

  /** The actions of {@link Control}. */
  enum Action {
    /** Waits until a holding worker has as many tasks as its concurrency allows. */
    AWAIT_HELD,
    /** Makes a holding worker process its tasks, and waits for their outcomes. */
    RELEASE,
    /** Makes a load send no further operation. */
    STOP,
    /** Answered with the result of {@link Driver#runAudit}. */
    AUDIT,
    /**
     * Waits for the operations in flight, resolves the unknown outcomes and closes the client.
     * Answered with the number of those outcomes.
     */
    FINISH
  }
}
