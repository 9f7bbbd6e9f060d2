package lockstep.shard.topic;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.protocol.ObjectName;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import lockstep.shard.session.SessionTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The generations of the descriptors and partitions on a shard, and the unfinished changes that it
 * coordinates. It is empty before version 5.
 */
public final class TopicCatalog {
  /** The state of a request whose change has started. The change outlives its session. */
  private static final PendingRequest STARTED =
      new PendingRequest() {
        @Override
        public void cancel() {}

        @Override
        public boolean isAbandonable() {
          return false;
        }
      };

  private record GenerationImage(ObjectName name, long generation) {}

  private static final Codec<Long> ID_CODEC = Codec.of(Long.class);
  private static final Codec<GenerationImage> GENERATION_CODEC = Codec.of(GenerationImage.class);
  private static final Codec<ObjectName> NAME_CODEC = Codec.of(ObjectName.class);
  private static final Codec<TopicChange> CHANGE_CODEC = Codec.of(TopicChange.class);

  final Map<ObjectName, Long> generations = new LinkedHashMap<>();
  final Set<ObjectName> reservedPartitions = new LinkedHashSet<>();
  private final Map<ObjectName, TopicChange> changes = new LinkedHashMap<>();
  private final SessionTable sessions;
  long lastGeneration;

  TopicCatalog(SessionTable sessions) {
    this.sessions = sessions;
  }

  /** Returns the generation of a descriptor or a partition, which is 0 if version 4 created it. */
  public long getGeneration(ObjectName name) {
    return generations.getOrDefault(name, 0L);
  }

  public boolean isReserved(ObjectName partition) {
    return reservedPartitions.contains(partition);
  }

  public int getReservedCount() {
    return reservedPartitions.size();
  }

  public @Nullable TopicChange findChange(ObjectName name) {
    return changes.get(name);
  }

  public Collection<TopicChange> getChanges() {
    return changes.values();
  }

  void putChange(TopicChange change) {
    if (changes.put(change.name(), change) == null) {
      sessions.getSession(change.sessionId()).setPending(change.sequence(), STARTED);
    }
  }

  void finishChange(TopicChange change) {
    changes.remove(change.name());
    Session session = findRequester(change, STARTED);
    if (session != null) {
      sessions.completeRequest(session, change.sequence(), change.result());
    }
  }

  /**
   * Forgets the unfinished deletions of a state that lacks committed entries. Each may have ended
   * in those, and would now delete a successor on the other shards.
   */
  public void dropDeletions() {
    changes
        .values()
        .removeIf(
            change ->
                change.step() instanceof PartChange.DeletePartition
                    || change.step() instanceof PartChange.DeleteFeed);
  }

  private @Nullable Session findRequester(TopicChange change, PendingRequest expectedState) {
    Session session = sessions.findSession(change.sessionId());
    return session != null && expectedState.equals(session.findPendingRequest(change.sequence()))
        ? session
        : null;
  }

  /** Copies the entries of {@code source} whose names satisfy {@code filter}. */
  void importEntries(TopicCatalog source, Predicate<ObjectName> filter) {
    lastGeneration = Math.max(lastGeneration, source.lastGeneration);
    source.generations.keySet().stream()
        .filter(filter)
        .forEach(name -> generations.put(name, source.getGeneration(name)));
    source.reservedPartitions.stream().filter(filter).forEach(reservedPartitions::add);
    for (TopicChange change : source.changes.values()) {
      if (filter.test(change.name())) {
        changes.put(
            change.name(),
            new TopicChange(
                change.name(), change.partitionCount(), change.step(), 0, 0, change.result()));
      }
    }
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.add(ID_CODEC, lastGeneration);
    snapshot.addAll(
        GENERATION_CODEC,
        generations.entrySet().stream()
            .map(entry -> new GenerationImage(entry.getKey(), entry.getValue()))
            .toList());
    snapshot.addAll(NAME_CODEC, List.copyOf(reservedPartitions));
    snapshot.addAll(CHANGE_CODEC, List.copyOf(changes.values()));
  }

  /** Fills this empty catalog, whose sessions have been restored. */
  public void restore(SnapshotReader snapshot) throws IOException {
    lastGeneration = snapshot.read(ID_CODEC);
    for (GenerationImage image : snapshot.readAll(GENERATION_CODEC)) {
      generations.put(image.name(), image.generation());
    }
    reservedPartitions.addAll(snapshot.readAll(NAME_CODEC));
    for (TopicChange change : snapshot.readAll(CHANGE_CODEC)) {
      changes.put(change.name(), change);
      Session session = findRequester(change, PendingRequest.DEFERRED);
      if (session != null) {
        session.setPending(change.sequence(), STARTED);
      }
    }
  }
}
