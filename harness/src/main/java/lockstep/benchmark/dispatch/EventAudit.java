package lockstep.benchmark.dispatch;

import clojure.lang.Keyword;
import java.util.BitSet;
import java.util.Map;
import lockstep.benchmark.workload.Violations;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.RemoteChannel;
import lockstep.protocol.ChannelStatistics;

/** Checks that each task has published exactly one event, with the charge that it has applied. */
final class EventAudit {
  private static final int PREFETCH = 16_384;
  private static final int POLL_INTERVAL_MILLIS = 100;
  private static final Keyword TASK = Keyword.intern("task");
  private static final Keyword CHARGE = Keyword.intern("charge");

  private final DispatchPlan plan;
  private final Violations violations;
  private final BitSet publishedTasks = new BitSet();

  EventAudit(DispatchPlan plan, Violations violations) {
    this.plan = plan;
    this.violations = violations;
  }

  /** Consumes all events of {@code subscription}. */
  void checkEvents(RemoteChannel<Map<Keyword, Object>> subscription) throws InterruptedException {
    try (ChannelConsumer consumer =
        subscription.consume(
            delivery -> {
              addEvent(delivery.getValue(), delivery.getDeliveryCount() > 1);
              return null;
            },
            ConsumerOptions.DEFAULTS.withPrefetch(PREFETCH))) {
      ChannelStatistics statistics;
      do {
        Thread.sleep(POLL_INTERVAL_MILLIS);
        statistics = subscription.getStatistics();
      } while (statistics.bufferedCount() + statistics.heldCount() > 0);
    }
    reportMissingEvents();
  }

  private synchronized void addEvent(Map<Keyword, Object> event, boolean isRedelivery) {
    if (!(event.get(TASK) instanceof Long id) || id < 0 || id >= plan.getTaskCount()) {
      violations.add("event %s belongs to no task", event);
      return;
    }
    Task task = plan.createTask(id.intValue());
    if (publishedTasks.get(task.id()) && !isRedelivery) {
      violations.add("task %d has two events", id);
    } else if (!Long.valueOf(task.computeCharge()).equals(event.get(CHARGE))) {
      violations.add("event %s should have the charge %d", event, task.computeCharge());
    }
    publishedTasks.set(task.id());
  }

  private synchronized void reportMissingEvents() {
    for (int id = publishedTasks.nextClearBit(0);
        id < plan.getTaskCount();
        id = publishedTasks.nextClearBit(id + 1)) {
      violations.add("task %d has no event", id);
    }
  }
}
