package lockstep.shard.leader.watch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.access.Permission;
import lockstep.shard.leader.session.LeaderSession;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.LeaderMemory;
import lockstep.shard.leader.term.Term;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.WatchTable;
import lockstep.shard.session.SessionTable;

/**
 * Sends watch events. Those of a session that reads too slowly wait in its {@link WatchBacklog}, so
 * that it delays no writer. When the resume buffer drops an event, each session that may still need
 * it keeps it.
 */
public final class WatchStreams implements WatchTable.Listener {
  private final Term term;
  private final ObjectTable objectTable;
  private final WatchTable watchTable;
  private final SessionGateway gateway;
  private final MemoryAccount account;
  private final WatchConfirmations confirmations;
  private final IdentityHashMap<WatchTable.Event, Integer> referenceCounts =
      new IdentityHashMap<>();
  private final Map<LeaderSession, WatchBacklog> backlogs = new LinkedHashMap<>();

  /** The evicted events that a session was sent and has not confirmed. They may have been lost. */
  private final Map<LeaderSession, WatchBacklog> unconfirmedEvents = new LinkedHashMap<>();

  private final List<EventWaiter> waiters = new ArrayList<>();

  /** An action that waits until {@code session} has been sent {@code version} of {@code name}. */
  private record EventWaiter(
      LeaderSession session, ObjectName name, long version, Runnable action) {}

  public WatchStreams(
      Term term,
      SessionTable sessionTable,
      ObjectTable objectTable,
      WatchTable watchTable,
      SessionGateway gateway) {
    this.term = term;
    this.objectTable = objectTable;
    this.watchTable = watchTable;
    this.gateway = gateway;
    account = term.memory.watchEvents;
    confirmations = new WatchConfirmations(term, sessionTable, watchTable);
  }

  public void confirmEvents(ClientEndpoint client, List<WatchPosition> positions) {
    LeaderSession session = gateway.findAttachedSession(client);
    if (session == null) {
      return;
    }
    confirmations.confirmPositions(session.getId(), positions);
    WatchBacklog unconfirmed = unconfirmedEvents.get(session);
    if (unconfirmed != null) {
      unconfirmed.retainEvents(event -> isUnconfirmed(session, event));
    }
  }

  private boolean isUnconfirmed(LeaderSession session, WatchTable.Event event) {
    return event.version() <= session.watchVersions.getOrDefault(event.name(), 0L)
        && event.version() > confirmations.getConfirmedVersion(session.getId(), event.name());
  }

  public void resumeWatches(LeaderSession session, List<WatchPosition> positions) {
    confirmations.confirmPositions(session.getId(), positions);
    for (WatchPosition position : positions) {
      session.watchVersions.put(position.name(), position.version());
    }
    endDeniedWatches(session);
    List<WatchTable.Event> queuedEvents = new ArrayList<>();
    for (Map<LeaderSession, WatchBacklog> source : List.of(unconfirmedEvents, backlogs)) {
      WatchBacklog previous = source.remove(session);
      if (previous != null) {
        queuedEvents.addAll(previous.getEvents());
        previous.clear();
      }
    }
    queuedEvents.sort(Comparator.comparingLong(WatchTable.Event::version));
    sendMissedEvents(session, session.watchVersions, queuedEvents);
  }

  /** Starts the events of {@code name} after {@code version}; 0 means that the watch failed. */
  public void startWatch(LeaderSession session, ObjectName name, long version) {
    if (version != 0
        && session.isAttached
        && !tryDenyWatch(session, name)
        && session.watchVersions.putIfAbsent(name, version) == null) {
      sendMissedEvents(session, Map.of(name, version), List.of());
    }
  }

  /**
   * Ends the watches that {@code session} may not have. Only those in {@link
   * LeaderSession#watchVersions} get events, and each is checked when it enters that map.
   */
  public void endDeniedWatches(LeaderSession session) {
    if (term.access.hasProtectedNames()) {
      session.watchVersions.keySet().removeIf(name -> tryDenyWatch(session, name));
    }
  }

  private boolean tryDenyWatch(LeaderSession session, ObjectName name) {
    Result.Failed denial =
        term.access.findDenial(session.session.getPrincipal(), name, Permission.READ.mask);
    if (denial != null) {
      gateway.sendMessage(
          session, new ServerMessage.WatchDenied(term.shard, session.getId(), name, denial));
    }
    return denial != null;
  }

  @Override
  public void onWrite(WatchTable.Event event, LongSet sessionIds) {
    if (event.value() == null) {
      confirmations.recordDeletion(event, sessionIds);
    }
    for (LongIterator iterator = sessionIds.iterator(); iterator.hasNext(); ) {
      LeaderSession session = gateway.findSession(iterator.nextLong());
      if (session == null
          || !session.isConnected()
          || (session.isAttached && !session.watchVersions.containsKey(event.name()))) {
        continue;
      }
      if (canSend(session) && !backlogs.containsKey(session)) {
        sendEvent(session, event, /* isCatchUp= */ false);
      } else {
        WatchBacklog backlog = getBacklog(session);
        backlog.addEvent(event);
        if (sendBacklog(session, backlog)) {
          backlogs.remove(session);
        }
      }
    }
    limitBacklogs();
  }

  @Override
  public void onEviction(WatchTable.Event event, LongSet sessionIds) {
    for (LongIterator iterator = sessionIds.iterator(); iterator.hasNext(); ) {
      LeaderSession session = gateway.findSession(iterator.nextLong());
      if (session != null && !session.isConnected()) {
        getBacklog(session).addEvent(event);
      } else if (session != null && isUnconfirmed(session, event)) {
        unconfirmedEvents
            .computeIfAbsent(session, unused -> new WatchBacklog(account, referenceCounts))
            .addEvent(event);
      }
    }
  }

  @Override
  public void onSkip(ObjectName name, LongSet sessionIds) {
    for (LongIterator iterator = sessionIds.iterator(); iterator.hasNext(); ) {
      LeaderSession session = gateway.findSession(iterator.nextLong());
      if (session != null && session.isConnected()) {
        WatchBacklog backlog = getBacklog(session);
        backlog.markStale(name);
        if (sendBacklog(session, backlog)) {
          backlogs.remove(session);
        }
      }
    }
  }

  /** Returns whether events of {@code name} wait in the backlog of {@code client}. */
  public boolean hasQueuedEvents(ClientEndpoint client, ObjectName name) {
    LeaderSession session = backlogs.isEmpty() ? null : gateway.findSession(client);
    return session != null && isUnsent(session, name, getLatestVersion(session, name));
  }

  /** Runs {@code action} in the tick that follows the events of {@link #hasQueuedEvents}. */
  public void runAfterQueuedEvents(ClientEndpoint client, ObjectName name, Runnable action) {
    LeaderSession session = requireNonNull(gateway.findSession(client));
    waiters.add(new EventWaiter(session, name, getLatestVersion(session, name), action));
  }

  /** The last event of a deleted object follows every version. */
  private long getLatestVersion(LeaderSession session, ObjectName name) {
    long version = watchTable.getVersion(session.getId(), name);
    return version == 0 ? Long.MAX_VALUE : version;
  }

  private boolean isUnsent(LeaderSession session, ObjectName name, long version) {
    return session.isConnected()
        && backlogs.containsKey(session)
        && session.watchVersions.getOrDefault(name, version) < version;
  }

  public void handleTick() {
    backlogs.entrySet().removeIf(entry -> sendBacklog(entry.getKey(), entry.getValue()));
    unconfirmedEvents.forEach(this::clearIfSessionEnded);
    unconfirmedEvents.values().removeIf(WatchBacklog::isEmpty);
    limitBacklogs();
    List<EventWaiter> previousWaiters = List.copyOf(waiters);
    waiters.clear();
    for (EventWaiter waiter : previousWaiters) {
      if (isUnsent(waiter.session, waiter.name, waiter.version)) {
        waiters.add(waiter);
      } else {
        waiter.action.run();
      }
    }

    term.scheduleHistoryTrim();
  }

  private WatchBacklog getBacklog(LeaderSession session) {
    return backlogs.computeIfAbsent(session, unused -> new WatchBacklog(account, referenceCounts));
  }

  private static boolean canSend(LeaderSession session) {
    return session.isAttached
        && session.isConnected()
        && !requireNonNull(session.client).isCongested();
  }

  /** Collapses the longest backlogs until the shard is within its share of the memory. */
  private void limitBacklogs() {
    if (!isOverShare()) {
      return;
    }
    List<WatchBacklog> longestFirst =
        Stream.concat(backlogs.values().stream(), unconfirmedEvents.values().stream())
            .sorted(Comparator.comparingLong(WatchBacklog::getEventBytes).reversed())
            .toList();
    for (int index = 0; index < longestFirst.size() && isOverShare(); index++) {
      longestFirst.get(index).collapseEvents();
    }
  }

  private boolean isOverShare() {
    return LeaderMemory.exceedsWatchShare(account);
  }

  private void sendMissedEvents(
      LeaderSession session, Map<ObjectName, Long> versions, List<WatchTable.Event> queuedEvents) {
    WatchTable.MissedEvents missed =
        watchTable.findEventsAfter(session.getId(), versions, queuedEvents);
    WatchBacklog backlog = getBacklog(session);
    for (WatchTable.Event event : missed.events()) {
      backlog.addEvent(event);
      sendBacklog(session, backlog);
    }
    missed.staleNames().forEach(backlog::markStale);
    if (sendBacklog(session, backlog)) {
      backlogs.remove(session);
    }
    limitBacklogs();
  }

  /** Sends what the client has room for, and returns whether {@code backlog} is then empty. */
  private boolean sendBacklog(LeaderSession session, WatchBacklog backlog) {
    clearIfSessionEnded(session, backlog);
    while (!backlog.isEmpty() && canSend(session)) {
      ObjectName staleName = backlog.pollStaleName();
      if (staleName != null) {
        sendCurrentValue(session, staleName);
        continue;
      }
      WatchTable.Event event = requireNonNull(backlog.pollEvent());
      Long version = session.watchVersions.get(event.name());
      // Any other event belongs to a watch that has ended or has skipped it.
      if (version != null && version == event.previousVersion()) {
        sendEvent(session, event, /* isCatchUp= */ false);
      }
    }
    return backlog.isEmpty();
  }

  private void clearIfSessionEnded(LeaderSession session, WatchBacklog backlog) {
    if (gateway.findSession(session.getId()) == null) {
      backlog.clear();
    }
  }

  private void sendCurrentValue(LeaderSession session, ObjectName name) {
    Long version = session.watchVersions.get(name);
    if (version != null && watchTable.isBehind(session.getId(), name, version)) {
      sendEvent(
          session,
          watchTable.createCatchUpEvent(session.getId(), name, version, objectTable),
          /* isCatchUp= */ true);
    }
  }

  private void sendEvent(LeaderSession session, WatchTable.Event event, boolean isCatchUp) {
    if (event.value() == null) {
      session.watchVersions.remove(event.name());
    } else {
      session.watchVersions.put(event.name(), event.version());
    }
    gateway.sendMessage(
        session,
        new ServerMessage.WatchEvent(
            term.shard, session.getId(), event.name(), event.version(), event.value(), isCatchUp));
  }
}
