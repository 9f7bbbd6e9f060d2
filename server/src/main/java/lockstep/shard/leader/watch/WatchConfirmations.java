package lockstep.shard.leader.watch;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.ObjectName;
import lockstep.shard.leader.term.Term;
import lockstep.shard.object.WatchTable;
import lockstep.shard.session.SessionTable;
import lockstep.shard.state.Command;

/**
 * Releases the replicated watch events that all their watchers have confirmed. The others stay, so
 * any leader can repeat them on any connection.
 */
final class WatchConfirmations {
  /** A release scans the buffered events on every replica. */
  private static final long RELEASE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private final Term term;
  private final SessionTable sessionTable;
  private final WatchTable watchTable;

  /** For each object, the versions that its watchers have confirmed in this term, by session id. */
  private final Map<ObjectName, Long2LongMap> versionsByName = new HashMap<>();

  /**
   * For each deletion in this term, the ids of the watching sessions that have not confirmed it.
   */
  private final Map<WatchPosition, LongSet> sessionIdsByDeletion = new HashMap<>();

  private boolean hasNewConfirmation;

  WatchConfirmations(Term term, SessionTable sessionTable, WatchTable watchTable) {
    this.term = term;
    this.sessionTable = sessionTable;
    this.watchTable = watchTable;

    term.timers.schedulePeriodically(RELEASE_INTERVAL_NANOS, this::releaseEvents);
  }

  void recordDeletion(WatchTable.Event event, LongSet sessionIds) {
    sessionIdsByDeletion.put(
        new WatchPosition(event.name(), event.version()), new LongOpenHashSet(sessionIds));
  }

  void confirmPositions(long sessionId, List<WatchPosition> positions) {
    for (WatchPosition position : positions) {
      LongSet sessionIds = sessionIdsByDeletion.get(position);
      if (sessionIds != null) {
        sessionIds.remove(sessionId);
        continue;
      }
      long version =
          Math.min(position.version(), watchTable.getVersion(sessionId, position.name()));
      if (version > 0) {
        versionsByName
            .computeIfAbsent(position.name(), unused -> new Long2LongOpenHashMap(1))
            .put(sessionId, version);
        hasNewConfirmation = true;
      }
    }
  }

  /** Returns the version that the session has confirmed, or 0 if that is not known. */
  long getConfirmedVersion(long sessionId, ObjectName name) {
    return versionsByName.getOrDefault(name, Long2LongMaps.EMPTY_MAP).get(sessionId);
  }

  private void releaseEvents() {
    if (!hasNewConfirmation && sessionIdsByDeletion.isEmpty()) {
      return;
    }
    hasNewConfirmation = false;

    Set<ObjectName> bufferedNames = new HashSet<>();
    Set<WatchPosition> unconfirmedDeletions = new HashSet<>();
    List<WatchPosition> positions =
        watchTable.findReleasablePositions(
            name -> {
              bufferedNames.add(name);
              return findConfirmedVersion(name);
            },
            deletion -> {
              boolean isConfirmed = isDeletionConfirmed(deletion);
              if (!isConfirmed) {
                unconfirmedDeletions.add(deletion);
              }
              return isConfirmed;
            });
    if (!positions.isEmpty()) {
      term.appendCommand(new Command.ReleaseWatchEvents(positions));
    }

    sessionIdsByDeletion.keySet().retainAll(unconfirmedDeletions);
    versionsByName.keySet().retainAll(bufferedNames);
    versionsByName.forEach(
        (name, versions) -> versions.keySet().retainAll(watchTable.getSessionIds(name)));
  }

  /** Returns false for a deletion of an earlier term, whose watchers are not known. */
  private boolean isDeletionConfirmed(WatchPosition deletion) {
    LongSet sessionIds = sessionIdsByDeletion.get(deletion);
    return sessionIds != null
        && sessionIds.longStream().allMatch(id -> sessionTable.findSession(id) == null);
  }

  /** Returns the highest version of {@code name} that no watcher needs. */
  private long findConfirmedVersion(ObjectName name) {
    Long2LongMap versions = versionsByName.getOrDefault(name, Long2LongMaps.EMPTY_MAP);
    return watchTable
        .getSessionIds(name)
        .longStream()
        .map(versions::get)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
