package lockstep.shard.leader;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.ObjectName;
import lockstep.shard.object.WatchTable;
import org.jspecify.annotations.Nullable;

/** The watch events that one session has yet to be sent. */
final class WatchBacklog {
  /** The memory of a watch position, or of a watch that is marked as stale. */
  static final int POSITION_BYTES = 128;

  private static final int MAX_EVENT_COUNT = 65_536;
  private static final long MAX_EVENT_BYTES = 32L << 20;
  private static final int REFERENCE_BYTES = 8;

  /** An event in any number of backlogs, whose memory is counted once. */
  static final class SharedEvent {
    private final WatchTable.Event event;
    private int referenceCount;

    SharedEvent(WatchTable.Event event) {
      this.event = event;
    }
  }

  private final MemoryAccount account;
  private final ArrayDeque<SharedEvent> events = new ArrayDeque<>();

  /** The watches that have lost events, and get one event with the current value instead. */
  private final Set<ObjectName> staleNames = new LinkedHashSet<>();

  private long eventBytes;

  WatchBacklog(MemoryAccount account) {
    this.account = account;
  }

  boolean isEmpty() {
    return events.isEmpty() && staleNames.isEmpty();
  }

  long getEventBytes() {
    return eventBytes;
  }

  List<WatchTable.Event> getEvents() {
    return events.stream().map(shared -> shared.event).toList();
  }

  void addEvent(SharedEvent shared) {
    if (staleNames.contains(shared.event.name())) {
      return;
    }
    events.add(shared);
    eventBytes += shared.event.countBytes();
    account.addBytes(
        REFERENCE_BYTES + (shared.referenceCount++ == 0 ? shared.event.estimateHeapBytes() : 0));
    if (events.size() > MAX_EVENT_COUNT || eventBytes > MAX_EVENT_BYTES) {
      collapseEvents();
    }
  }

  WatchTable.@Nullable Event pollEvent() {
    SharedEvent shared = events.poll();
    if (shared == null) {
      return null;
    }
    eventBytes -= shared.event.countBytes();
    account.addBytes(
        -REFERENCE_BYTES - (--shared.referenceCount == 0 ? shared.event.estimateHeapBytes() : 0));
    return shared.event;
  }

  void markStale(ObjectName name) {
    if (staleNames.add(name)) {
      account.addBytes(POSITION_BYTES + name.getBytes().length);
    }
  }

  @Nullable ObjectName pollStaleName() {
    if (staleNames.isEmpty()) {
      return null;
    }
    ObjectName name = staleNames.iterator().next();
    staleNames.remove(name);
    account.addBytes(-POSITION_BYTES - name.getBytes().length);
    return name;
  }

  /** Frees the events, and marks their watches as stale. */
  void collapseEvents() {
    for (WatchTable.Event event = pollEvent(); event != null; event = pollEvent()) {
      markStale(event.name());
    }
  }

  void clear() {
    collapseEvents();
    while (!staleNames.isEmpty()) {
      pollStaleName();
    }
  }
}
