package lockstep.admin;

import java.util.List;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Lineage;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a backup, a restore and a forced recovery. A step refers to the earlier steps on its
 * connection, and closing the connection ends the procedure. Unless noted, the answer is {@link
 * AdminReply.Done} or {@link AdminReply.Refused}.
 */
public sealed interface RecoveryRequest {
  /** Bounds {@link Pause#timeoutMillis}. */
  int MAX_PAUSE_MILLIS = 2000;

  /** Makes the leaders of {@code shards} hold their inputs, for at most {@code timeoutMillis}. */
  @Tag(0)
  record Pause(List<Integer> shards, int timeoutMillis) implements RecoveryRequest {}

  /** Captures and resumes the paused shards. Answered once all captured states have committed. */
  @Tag(1)
  record Capture() implements RecoveryRequest {}

  /** Asks for the next {@link AdminReply.Chunk} of a captured shard. */
  @Tag(2)
  record ReadCapture(int shard) implements RecoveryRequest {}

  /**
   * Makes a node without a cluster discard any incomplete restore, and refuse every cluster other
   * than {@code descriptor}, which {@link AdminRequest.CreateCluster} creates after the last
   * upload.
   */
  @Tag(3)
  record BeginRestore(ClusterDescriptor descriptor) implements RecoveryRequest {}

  /**
   * Appends to the first state of {@code shard}. Empty {@code data} ends it and makes it durable.
   */
  @Tag(4)
  record Upload(int shard, byte[] data) implements RecoveryRequest {}

  /** Answered with {@link AdminReply.Survivors}. Reads all quarantined files. */
  @Tag(5)
  record FindSurvivors() implements RecoveryRequest {}

  /**
   * Makes this node the only voter of {@code shard}.
   *
   * @param epoch above every epoch that the cluster has used
   * @param source one of the node's survivors, or null for an empty shard
   * @param unixSeconds the time of the command, which orders the routes of two with one epoch
   * @param parents the histories that the new group replaces
   */
  @Tag(6)
  record Force(
      int shard, int epoch, @Nullable Survivor source, long unixSeconds, List<Lineage> parents)
      implements RecoveryRequest {}

  /**
   * Makes the node's restarted replicas of {@code shards} continue without their absent voters.
   *
   * @param epoch above every epoch that the cluster has used; their links restart in it
   * @param unixSeconds the time of the command, which separates the terms of two with one epoch
   */
  @Tag(7)
  record SkipAbsentVoters(List<Integer> shards, int epoch, long unixSeconds)
      implements RecoveryRequest {}

  /** Carries out {@code request} on {@code copy}, which is on this node. */
  @Tag(8)
  record InspectCopy(Survivor copy, CopyRequest request) implements RecoveryRequest {}

  /** Reports that the backup makes progress on another node. It needs version 5. */
  @Tag(9)
  record KeepCaptures() implements RecoveryRequest {}

  /** Refused if restored replicas of {@code heapBytes} in total do not fit on the node. */
  @Tag(150)
  record CheckCapacity(long heapBytes) implements RecoveryRequest {}

  /**
   * Refused if restored replicas of these total sizes do not fit on the node's disk, or in its
   * budget for topics. It needs version 5.
   *
   * @param hasEvictableValues whether every subscription has acknowledged some segment
   * @param isOriginalAtBudget whether the cluster of the backup was evicting such segments itself
   */
  @Tag(151)
  record CheckDisk(
      long snapshotBytes,
      long maxSnapshotBytes,
      long topicBytes,
      boolean hasEvictableValues,
      boolean isOriginalAtBudget)
      implements RecoveryRequest {}

  /**
   * Appends encoded blocks of topics to the segments of {@code shard}, before its {@link Upload}.
   */
  @Tag(210)
  record UploadBlocks(int shard, List<byte[]> blocks) implements RecoveryRequest {}
}
