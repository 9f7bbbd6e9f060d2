package lockstep.fault.client;

import clojure.lang.IFn;
import lockstep.benchmark.workload.ClojureApi;

/** Runs an {@link Activity.RunWorkQueue}, which the history does not include. */
final class WorkQueueDriver implements Driver {
  private static final int TASK_CHANNEL = -1;
  private static final int DEAD_LETTER_CHANNEL = -2;

  private final Object queue;

  WorkQueueDriver(RecordingClient client) {
    queue =
        loadFunction("start-queue!")
            .invoke(client.getChannel(TASK_CHANNEL), client.getChannel(DEAD_LETTER_CHANNEL));
  }

  private static IFn loadFunction(String name) {
    return ClojureApi.loadFunction("lockstep.fault.work-queue", name);
  }

  @Override
  public void stop() {
    loadFunction("stop-producer!").invoke(queue);
  }

  @Override
  public int runAudit() {
    return ((Number) loadFunction("audit-queue!").invoke(queue)).intValue();
  }
}
