package lockstep.shard.leader;

import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;
import lockstep.shard.object.WatchTable;

/** Sends watch events, and catches up the sessions that attached anew or read too slowly. */
final class WatchStreams {
  private final LeaderLog log;
  private final SessionGateway gateway;
  private final Set<LeaderSession> laggingSessions = new LinkedHashSet<>();

  WatchStreams(LeaderLog log, SessionGateway gateway) {
    this.log = log;
    this.gateway = gateway;
  }

  void resumeWatches(LeaderSession session, List<WatchPosition> positions) {
    for (WatchPosition position : positions) {
      session.watchVersions.put(position.name(), position.version());
    }
    sendMissedEvents(session, session.watchVersions);
  }

  /** Starts the events of {@code name} after {@code version}; 0 means that the watch failed. */
  void startWatch(LeaderSession session, ObjectName name, long version) {
    if (version != 0
        && session.isAttached
        && session.watchVersions.putIfAbsent(name, version) == null) {
      sendMissedEvents(session, Map.of(name, version));
    }
  }

  void sendWrite(WatchTable.Event event, LongSet sessionIds) {
    for (LongIterator iterator = sessionIds.iterator(); iterator.hasNext(); ) {
      LeaderSession session = gateway.findSession(iterator.nextLong());
      if (session == null || !session.watchVersions.containsKey(event.name())) {
        continue;
      }
      if (isCongested(session) || laggingSessions.contains(session)) {
        laggingSessions.add(session);
      } else {
        sendEvent(session, event);
      }
    }
  }

  void handleTick() {
    for (LeaderSession session : List.copyOf(laggingSessions)) {
      if (!isCongested(session)) {
        laggingSessions.remove(session);
        sendMissedEvents(session, session.watchVersions);
      }
    }
  }

  private static boolean isCongested(LeaderSession session) {
    return session.client != null && session.client.isCongested();
  }

  private void sendMissedEvents(LeaderSession session, Map<ObjectName, Long> versions) {
    for (WatchTable.Event event :
        log.state.watches.findEventsAfter(session.getId(), versions, log.state.objects)) {
      if (isCongested(session)) {
        laggingSessions.add(session);
        return;
      }
      sendEvent(session, event);
    }
  }

  private void sendEvent(LeaderSession session, WatchTable.Event event) {
    if (event.value() == null) {
      session.watchVersions.remove(event.name());
    } else {
      session.watchVersions.put(event.name(), event.version());
    }
    gateway.sendMessage(
        session,
        new ServerMessage.WatchEvent(
            log.state.shard, session.getId(), event.name(), event.version(), event.value()));
  }
}
