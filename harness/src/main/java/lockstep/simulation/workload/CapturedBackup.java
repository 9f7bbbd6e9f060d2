package lockstep.simulation.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import lockstep.checker.Effect;
import lockstep.checker.HistoryEvent;
import lockstep.checker.ViolationException;
import lockstep.recovery.BackupFile;
import lockstep.storage.BackupArchive;
import org.jspecify.annotations.Nullable;

/** A complete backup, and what the history says about its content. */
public final class CapturedBackup {
  /** Of each key of {@link #profile}. The history checker has verified them. */
  final List<HistoryEvent.Version> versions;

  final WorkloadProfile profile;
  private final List<byte[]> snapshots;
  private final long startTime;
  private final long captureTime;
  private final HistoryRecorder history;
  private final @Nullable TopicWorkload topics;

  CapturedBackup(
      List<byte[]> snapshots,
      long startTime,
      long captureTime,
      List<HistoryEvent.Version> versions,
      WorkloadProfile profile,
      HistoryRecorder history,
      @Nullable TopicWorkload topics) {
    this.topics = topics;
    this.snapshots = snapshots;
    this.startTime = startTime;
    this.captureTime = captureTime;
    this.versions = versions;
    this.profile = profile;
    this.history = history;
  }

  /** Drains, checks and deletes the topics of the restored cluster of {@code client}. */
  void checkTopics(SimulatedClient client, long timeout) {
    if (topics != null) {
      topics.checkRestore(client, startTime, captureTime, timeout);
    }
  }

  public int getShardCount() {
    return snapshots.size();
  }

  /** Passes {@code action} the backup as a temporary file. */
  public void useFile(Consumer<BackupFile> action) {
    try {
      Path path = Files.createTempFile("lockstep-simulation-", ".backup");
      try {
        try (BackupArchive archive = new BackupArchive(Files.newOutputStream(path))) {
          archive.writeManifest(/* clusterId= */ 1, snapshots.size(), Long.toString(captureTime));
          for (int shard = 0; shard < snapshots.size(); shard++) {
            archive.startShard(shard);
            archive.write(snapshots.get(shard));
          }
        }
        try (BackupFile backup = BackupFile.verify(path)) {
          action.accept(backup);
        }
      } finally {
        Files.delete(path);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Checks {@code values}, which the channels of a restored cluster have delivered. An operation is
   * in the backup if it ended before the start, or wrote one of its versions. It is not if it began
   * after the capture, or was not applied.
   */
  void checkChannelValues(Set<Long> values) {
    Set<Long> includedIds =
        versions.stream()
            .map(HistoryEvent.Version::writerId)
            .collect(Collectors.toCollection(HashSet::new));
    Set<Long> excludedIds = new HashSet<>();
    Set<Long> refusedValues = new HashSet<>();
    Set<Long> committedIds = new HashSet<>();
    for (HistoryEvent event : history.events) {
      if (event instanceof HistoryEvent.Committed committed) {
        committedIds.add(committed.operationId());
        refusedValues.addAll(committed.refusedValues());
        if (committed.time() < startTime) {
          includedIds.add(committed.operationId());
        }
        for (HistoryEvent.Access access : committed.accesses()) {
          if (access.isWrite()) {
            classifyWrite(committed.operationId(), access.version(), includedIds, excludedIds);
          }
        }
      } else if (event instanceof HistoryEvent.NotApplied notApplied) {
        excludedIds.add(notApplied.operationId());
      } else if (event instanceof HistoryEvent.Invoked invoked && invoked.time() > captureTime) {
        excludedIds.add(invoked.operationId());
      }
    }

    Set<Long> requiredValues = new HashSet<>();
    Set<Long> possibleValues = new HashSet<>();
    Set<Long> endedValues = new HashSet<>(refusedValues);
    Set<Long> possiblyEndedValues = new HashSet<>(refusedValues);
    for (HistoryEvent event : history.events) {
      if (event instanceof HistoryEvent.Invoked invoked
          && !excludedIds.contains(invoked.operationId())) {
        boolean isIncluded = includedIds.contains(invoked.operationId());
        for (Effect effect : invoked.effects()) {
          if (effect instanceof Effect.Put put) {
            possibleValues.add(put.value());
            // Only a result tells whether a closed channel has refused the value.
            if (isIncluded
                && committedIds.contains(invoked.operationId())
                && isLossless(put.channel())) {
              requiredValues.add(put.value());
            }
          } else if (effect instanceof Effect.Ack ack) {
            possiblyEndedValues.add(ack.value());
            if (isIncluded) {
              endedValues.add(ack.value());
            }
          }
        }
      }
    }
    requiredValues.removeAll(possiblyEndedValues);
    possibleValues.removeAll(endedValues);
    requireSubset(requiredValues, values, "lacks");
    requireSubset(values, possibleValues, "must not have");
  }

  /** The write that followed {@code overwritten} is in the backup if its key is newer there. */
  private void classifyWrite(
      long operationId,
      HistoryEvent.Version overwritten,
      Set<Long> includedIds,
      Set<Long> excludedIds) {
    for (HistoryEvent.Version version : versions) {
      if (version.key() == overwritten.key()) {
        (version.number() > overwritten.number() ? includedIds : excludedIds).add(operationId);
      }
    }
  }

  private boolean isLossless(int channelId) {
    return profile.channels.stream()
        .anyMatch(channel -> channel.id() == channelId && channel.isLossless());
  }

  private static void requireSubset(Set<Long> subset, Set<Long> superset, String problem) {
    List<Long> values =
        subset.stream().filter(value -> !superset.contains(value)).sorted().toList();
    if (!values.isEmpty()) {
      throw new ViolationException(
          "restore", "the restored cluster " + problem + " the channel values " + values);
    }
  }
}
