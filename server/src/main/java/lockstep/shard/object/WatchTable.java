package lockstep.shard.object;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The watches of a shard, and the writes that their clients have not confirmed, from which a watch
 * resumes.
 */
public final class WatchTable {
  public static final int MAX_BUFFERED_EVENTS = 65_536;
  public static final int MAX_BUFFERED_BYTES = 32 << 20;

  /** An eviction scans the buffer, so that may first exceed its limits by this fraction. */
  private static final int SLACK_DIVISOR = 16;

  /** The objects that record one session's watch, here and on the leader. */
  private static final int WATCH_OVERHEAD_BYTES = 192;

  /** The objects that record a watched object, besides its name. */
  private static final int OBJECT_OVERHEAD_BYTES = 352;

  private static final int EVENT_OVERHEAD_BYTES = 96;

  /**
   * A write to a watched object.
   *
   * @param previousVersion the version that this write replaced
   * @param value null for a deletion
   */
  public record Event(
      ObjectName name, long previousVersion, long version, byte @Nullable [] value) {
    public int estimateHeapBytes() {
      return EVENT_OVERHEAD_BYTES + countBytes();
    }

    public int countBytes() {
      return name.getBytes().length + (value == null ? 0 : value.length);
    }
  }

  /**
   * What brings a session up to date.
   *
   * @param staleNames the watches that are still behind after {@code events}
   */
  public record MissedEvents(List<Event> events, Set<ObjectName> staleNames) {}

  /** Observes writes to watched objects. It must not change the state. */
  public interface Listener {
    Listener NONE = (event, sessionIds) -> {};

    void onWrite(Event event, LongSet sessionIds);

    /** The buffer has dropped {@code event}, whose object {@code sessionIds} still watch. */
    default void onEviction(Event event, LongSet sessionIds) {}

    /** No event leads to the present version of {@code name}, which {@code sessionIds} watch. */
    default void onSkip(ObjectName name, LongSet sessionIds) {}
  }

  private static final class WatchedObject {
    final LongLinkedOpenHashSet sessionIds = new LongLinkedOpenHashSet(1);

    /** Its events share this instance. */
    final ObjectName name;

    long version;

    WatchedObject(ObjectName name, long version) {
      this.name = name;
      this.version = version;
    }
  }

  /** How far a scan from the newest event has got for one name. */
  private static final class ScanState {
    static final long UNKNOWN = -1;

    long confirmedVersion = UNKNOWN;
    boolean isReleased;
  }

  private record WatchImage(ObjectName name, long version, List<Long> sessionIds) {}

  private static final Codec<Long> VERSION_CODEC = Codec.of(Long.class);
  private static final Codec<WatchImage> WATCH_CODEC = Codec.of(WatchImage.class);
  private static final Codec<Event> EVENT_CODEC = Codec.of(Event.class);

  private final Map<ObjectName, WatchedObject> watchedObjects = new LinkedHashMap<>();
  private final Long2ObjectOpenHashMap<Set<ObjectName>> namesBySession =
      new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Event> events = new ArrayDeque<>();
  private long bufferedBytes;
  private long watchBytes;
  private long lastVersion;
  private Listener listener = Listener.NONE;

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public long getByteCount() {
    return watchBytes + estimateHistoryBytes();
  }

  /** Returns the memory of the buffered events. */
  public long estimateHistoryBytes() {
    return bufferedBytes + (long) EVENT_OVERHEAD_BYTES * events.size();
  }

  /** Drops buffered events until the others take at most {@code maxBytes}. */
  public void trimHistory(long maxBytes) {
    evictExcess(Event::estimateHeapBytes, maxBytes);
  }

  /**
   * Returns, for each object, its last buffered event up to {@code findConfirmedVersion} that
   * {@link #releaseEvents} would drop, and each deletion that {@code isDeletionConfirmed}.
   */
  public List<WatchPosition> findReleasablePositions(
      ToLongFunction<ObjectName> findConfirmedVersion,
      Predicate<WatchPosition> isDeletionConfirmed) {
    List<WatchPosition> positions = new ArrayList<>();
    LastNameMap<ScanState> states = new LastNameMap<>(unused -> new ScanState());
    for (Iterator<Event> iterator = events.descendingIterator(); iterator.hasNext(); ) {
      Event event = iterator.next();
      ScanState state = states.getValue(event.name());
      if (event.value() == null) {
        state.confirmedVersion = 0;
        WatchPosition deletion = new WatchPosition(event.name(), event.version());
        if (isDeletionConfirmed.test(deletion)) {
          positions.add(deletion);
        }
        continue;
      }
      if (state.confirmedVersion == ScanState.UNKNOWN) {
        state.confirmedVersion = findConfirmedVersion.applyAsLong(event.name());
      }
      if (event.version() <= state.confirmedVersion) {
        positions.add(new WatchPosition(event.name(), event.version()));
        state.confirmedVersion = 0;
      }
    }
    return positions;
  }

  /**
   * Drops the event at each of {@code positions}, and the earlier ones of that object. An object
   * with the same name that was deleted before keeps its events, because it had other watchers.
   */
  public void releaseEvents(List<WatchPosition> positions) {
    LongSet versions = new LongOpenHashSet();
    positions.forEach(position -> versions.add(position.version()));
    LastNameMap<ScanState> states = new LastNameMap<>(unused -> new ScanState());
    for (int count = events.size(); count > 0; count--) {
      Event event = events.removeLast();
      ScanState state = states.getValue(event.name());
      state.isReleased =
          (state.isReleased && event.value() != null) || versions.contains(event.version());
      if (state.isReleased) {
        bufferedBytes -= event.countBytes();
      } else {
        events.addFirst(event);
      }
    }
  }

  /** Returns the sessions that watch {@code name}. The caller must not change the set. */
  public LongSet getSessionIds(ObjectName name) {
    WatchedObject watched = watchedObjects.get(name);
    return watched == null ? LongSet.of() : watched.sessionIds;
  }

  private void evictExcess(ToLongFunction<Event> getSize, long maxSize) {
    WatchEviction.removeExcess(events, getSize, maxSize).forEach(this::recordEviction);
  }

  private void recordEviction(Event event) {
    bufferedBytes -= event.countBytes();
    WatchedObject watched = watchedObjects.get(event.name());
    if (watched != null) {
      listener.onEviction(event, watched.sessionIds);
    }
  }

  private static int estimateWatchBytes(ObjectName name, WatchedObject watched) {
    return WATCH_OVERHEAD_BYTES
        + name.getBytes().length
        + (watched.sessionIds.isEmpty() ? OBJECT_OVERHEAD_BYTES : 0);
  }

  /** Skips the versions up to {@code version}. */
  public void advanceVersions(long version) {
    lastVersion = Math.max(lastVersion, version);
  }

  public int countWatches(long sessionId) {
    return namesBySession.getOrDefault(sessionId, Set.of()).size();
  }

  /** Returns the current version of {@code name} if the session watches it, and otherwise 0. */
  public long getVersion(long sessionId, ObjectName name) {
    WatchedObject watched = watchedObjects.get(name);
    return watched != null && watched.sessionIds.contains(sessionId) ? watched.version : 0;
  }

  public void addWatch(long sessionId, ObjectName name) {
    WatchedObject watched =
        watchedObjects.computeIfAbsent(name, unused -> new WatchedObject(name, ++lastVersion));
    if (!watched.sessionIds.contains(sessionId)) {
      watchBytes += estimateWatchBytes(name, watched);
      watched.sessionIds.add(sessionId);
    }
    namesBySession.computeIfAbsent(sessionId, unused -> new HashSet<>()).add(name);
  }

  public void removeWatch(long sessionId, ObjectName name) {
    WatchedObject watched = watchedObjects.get(name);
    if (watched == null || !watched.sessionIds.remove(sessionId)) {
      return;
    }
    watchBytes -= estimateWatchBytes(name, watched);
    Set<ObjectName> names = namesBySession.get(sessionId);
    names.remove(name);
    if (names.isEmpty()) {
      namesBySession.remove(sessionId);
    }
    if (watched.sessionIds.isEmpty()) {
      watchedObjects.remove(name);
    }
  }

  public void removeSession(long sessionId) {
    for (ObjectName name : List.copyOf(namesBySession.getOrDefault(sessionId, Set.of()))) {
      removeWatch(sessionId, name);
    }
  }

  /** Records that {@code name} has had writes without events. Its watches skip to its value. */
  public void recordSkip(ObjectName name) {
    WatchedObject watched = watchedObjects.get(name);
    if (watched != null) {
      watched.version = ++lastVersion;
      listener.onSkip(name, watched.sessionIds);
    }
  }

  public boolean isWatched(ObjectName name) {
    return !watchedObjects.isEmpty() && watchedObjects.containsKey(name);
  }

  void recordWrite(ObjectName name, byte @Nullable [] value) {
    WatchedObject watched = watchedObjects.isEmpty() ? null : watchedObjects.get(name);
    if (watched == null) {
      return;
    }
    Event event = new Event(watched.name, watched.version, ++lastVersion, value);
    watched.version = event.version();
    bufferEvent(event);
    limitBuffer();
    listener.onWrite(event, watched.sessionIds);
    if (value == null) {
      for (long sessionId : watched.sessionIds.toLongArray()) {
        removeWatch(sessionId, name);
      }
    }
  }

  private void bufferEvent(Event event) {
    events.addLast(event);
    bufferedBytes += event.countBytes();
  }

  private void limitBuffer() {
    if (bufferedBytes > MAX_BUFFERED_BYTES + MAX_BUFFERED_BYTES / SLACK_DIVISOR) {
      evictExcess(Event::countBytes, MAX_BUFFERED_BYTES);
    } else if (events.size() > MAX_BUFFERED_EVENTS + MAX_BUFFERED_EVENTS / SLACK_DIVISOR) {
      evictExcess(event -> 1, MAX_BUFFERED_EVENTS);
    }
  }

  /** Returns whether a session that has seen {@code version} of {@code name} lacks an event. */
  public boolean isBehind(long sessionId, ObjectName name, long version) {
    return version == 0 || version != getVersion(sessionId, name);
  }

  /**
   * Returns the events that continue {@code versions} without a gap, from {@code olderEvents} and
   * then from the buffer.
   */
  public MissedEvents findEventsAfter(
      long sessionId, Map<ObjectName, Long> versions, List<Event> olderEvents) {
    Map<ObjectName, Long> staleVersions = new LinkedHashMap<>();
    versions.forEach(
        (name, version) -> {
          if (isBehind(sessionId, name, version)) {
            staleVersions.put(name, version);
          }
        });
    List<Event> found = new ArrayList<>();
    for (Iterable<Event> source : List.of(olderEvents, events)) {
      for (Iterator<Event> iterator = source.iterator();
          !staleVersions.isEmpty() && iterator.hasNext(); ) {
        Event event = iterator.next();
        if (staleVersions.replace(event.name(), event.previousVersion(), event.version())) {
          found.add(event);
          if (event.value() == null || event.version() == getVersion(sessionId, event.name())) {
            staleVersions.remove(event.name());
          }
        }
      }
    }
    return new MissedEvents(found, staleVersions.keySet());
  }

  /** Returns one event from {@code version} to the current value, or to the end of the watch. */
  public Event createCatchUpEvent(
      long sessionId, ObjectName name, long version, ObjectTable objects) {
    long currentVersion = getVersion(sessionId, name);
    // The listener of a deletion runs before the object's watches end.
    StoredObject object = currentVersion == 0 ? null : objects.findObject(name);
    return object == null
        ? new Event(name, version, Math.max(lastVersion, version + 1), null)
        : new Event(name, version, currentVersion, object.value());
  }

  public void capture(SnapshotWriter snapshot) {
    List<WatchImage> images = new ArrayList<>();
    watchedObjects.forEach(
        (name, watched) ->
            images.add(
                new WatchImage(name, watched.version, new LongArrayList(watched.sessionIds))));
    snapshot.add(VERSION_CODEC, lastVersion);
    snapshot.addAll(WATCH_CODEC, images);
    snapshot.addAll(EVENT_CODEC, new ArrayList<>(events));
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    lastVersion = snapshot.read(VERSION_CODEC);
    for (WatchImage image : snapshot.readAll(WATCH_CODEC)) {
      watchedObjects.put(image.name(), new WatchedObject(image.name(), image.version()));
      image.sessionIds().forEach(sessionId -> addWatch(sessionId, image.name()));
    }
    snapshot.readAll(EVENT_CODEC).forEach(this::bufferEvent);
  }
}
