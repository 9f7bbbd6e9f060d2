package lockstep.shard.leader.watch;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.ObjectName;
import lockstep.shard.leader.term.LeaderMemory;
import lockstep.shard.object.WatchTable;
import org.jspecify.annotations.Nullable;

/** The watch events that one session has yet to be sent. */
final class WatchBacklog {

  private static final int REFERENCE_BYTES = 8;

  private final MemoryAccount account;

  /** The number of a shard's backlogs that hold each event, whose memory is counted once. */
  private final IdentityHashMap<WatchTable.Event, Integer> referenceCounts;

  private final ArrayDeque<WatchTable.Event> events = new ArrayDeque<>();

  /** The watches that have lost events, and get one event with the current value instead. */
  private final Set<ObjectName> staleNames = new LinkedHashSet<>();

  private long eventBytes;

  WatchBacklog(MemoryAccount account, IdentityHashMap<WatchTable.Event, Integer> referenceCounts) {
    this.referenceCounts = referenceCounts;
    this.account = account;
  }

  boolean isEmpty() {
    return events.isEmpty() && staleNames.isEmpty();
  }

  long getEventBytes() {
    return eventBytes;
  }

  List<WatchTable.Event> getEvents() {
    return List.copyOf(events);
  }

  void addEvent(WatchTable.Event event) {
    if (staleNames.contains(event.name())) {
      return;
    }
    events.add(event);
    eventBytes += event.countBytes();
    account.addBytes(
        REFERENCE_BYTES
            + (referenceCounts.merge(event, 1, Integer::sum) == 1 ? event.estimateHeapBytes() : 0));
    if (events.size() > WatchTable.MAX_BUFFERED_EVENTS
        || eventBytes > WatchTable.MAX_BUFFERED_BYTES) {
      collapseEvents();
    }
  }

  WatchTable.@Nullable Event pollEvent() {
    WatchTable.Event event = events.poll();
    if (event != null) {
      releaseEvent(event);
    }
    return event;
  }

  private void releaseEvent(WatchTable.Event event) {
    eventBytes -= event.countBytes();
    int referenceCount = requireNonNull(referenceCounts.get(event));
    if (referenceCount == 1) {
      referenceCounts.remove(event);
    } else {
      referenceCounts.put(event, referenceCount - 1);
    }
    account.addBytes(-REFERENCE_BYTES - (referenceCount == 1 ? event.estimateHeapBytes() : 0));
  }

  void markStale(ObjectName name) {
    if (staleNames.add(name)) {
      account.addBytes(LeaderMemory.WATCH_POSITION_BYTES + name.getBytes().length);
    }
  }

  @Nullable ObjectName pollStaleName() {
    if (staleNames.isEmpty()) {
      return null;
    }
    ObjectName name = staleNames.iterator().next();
    staleNames.remove(name);
    account.addBytes(-LeaderMemory.WATCH_POSITION_BYTES - name.getBytes().length);
    return name;
  }

  /** Frees the events, and marks their watches as stale. */
  void collapseEvents() {
    for (WatchTable.Event event = pollEvent(); event != null; event = pollEvent()) {
      markStale(event.name());
    }
  }

  /** Keeps only the events that {@code filter} accepts, and no stale name. */
  void retainEvents(Predicate<WatchTable.Event> filter) {
    for (int count = events.size(); count > 0; count--) {
      WatchTable.Event event = events.removeFirst();
      if (filter.test(event)) {
        events.addLast(event);
      } else {
        releaseEvent(event);
      }
    }
    while (!staleNames.isEmpty()) {
      pollStaleName();
    }
  }

  void clear() {
    retainEvents(event -> false);
  }
}
