package lockstep.node.admin;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import lockstep.admin.AdminReply;
import lockstep.admin.RecoveryRequest;
import lockstep.node.core.NodeCore;
import lockstep.replica.ShardHost;
import lockstep.replica.ShardLoops;
import lockstep.replica.leader.Leadership;
import lockstep.replica.topic.ReplicaSegments;
import lockstep.replica.topic.SegmentStreams;
import lockstep.shard.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in one backup: it pauses and captures the shards that it leads, and streams them.
 */
final class BackupSource {
  private static final int CHUNK_BYTES = 256 << 10;

  private static final Duration READ_RETRY_DELAY = Duration.ofMillis(50);

  /** A repair has time to ask several replicas that lack the block. */
  private static final int MAX_READ_RETRIES = 400;

  /** A capture keeps overwritten values in memory, so a stalled backup must not keep it. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final NodeCore node;
  private final ShardLoops shards;
  private final Map<Integer, CompletableFuture<StateMachine.Snapshot>> pauses =
      new ConcurrentSkipListMap<>();

  /** No pool counts what only a capture holds, so the JVM may free it when the heap is full. */
  private final Map<Integer, SoftReference<StateMachine.Snapshot>> snapshots =
      new ConcurrentHashMap<>();

  private final Map<Integer, SoftReference<InputStream>> streams = new ConcurrentHashMap<>();
  private final Map<Integer, ReplicaSegments.Pin> pins = new ConcurrentHashMap<>();
  private long useCount;

  BackupSource(NodeCore node, ShardLoops shards) {
    this.node = node;
    this.shards = shards;
  }

  CompletableFuture<AdminReply> pauseShards(RecoveryRequest.Pause request) {
    discardCaptures();
    long timeoutNanos =
        Duration.ofMillis(Math.min(request.timeoutMillis(), RecoveryRequest.MAX_PAUSE_MILLIS))
            .toNanos();
    return RecoverySession.awaitAll(
        request.shards().stream()
            .map(shard -> runOnOwner(shard, () -> pauseShard(shard, timeoutNanos)))
            .toList());
  }

  private CompletableFuture<?> pauseShard(int shard, long timeoutNanos) {
    Leadership leadership = shards.getHost(shard).getLeadership();
    CompletableFuture<StateMachine.Snapshot> pause =
        leadership == null ? null : leadership.pauseForBackup(timeoutNanos);
    if (pause == null) {
      return RecoverySession.refuse(
          "shard " + shard + " has another leader, or another backup is capturing it");
    }
    pauses.put(shard, pause);
    return CompletableFuture.completedFuture(shard);
  }

  CompletableFuture<AdminReply> captureShards() {
    List<CompletableFuture<?>> captures = new ArrayList<>();
    pauses.forEach(
        (shard, pause) -> captures.add(runOnOwner(shard, () -> captureShard(shard, pause))));
    pauses.clear();
    scheduleIdleCheck();
    return RecoverySession.awaitAll(captures);
  }

  private CompletableFuture<?> captureShard(
      int shard, CompletableFuture<StateMachine.Snapshot> pause) {
    ShardHost host = shards.getHost(shard);
    host.stepLeader(
        leader -> {
          releasePin(pins.put(shard, host.pinBlocks()));
          leader.captureAndResume(pause);
        });
    return pause.thenAccept(snapshot -> snapshots.put(shard, new SoftReference<>(snapshot)));
  }

  void keepCaptures() {
    useCount++;
    // The JVM also frees a soft reference that has not been read for long.
    snapshots.values().removeIf(reference -> reference.get() == null);
  }

  CompletableFuture<AdminReply> readChunk(int shard) {
    keepCaptures();
    return readChunk(shard, MAX_READ_RETRIES);
  }

  /** Repeats the read while the replica repairs a damaged block of a topic. */
  private CompletableFuture<AdminReply> readChunk(int shard, int retryCount) {
    return RecoverySession.runInBackground(node, () -> readNextChunk(shard))
        .exceptionallyComposeAsync(
            failure -> {
              if (retryCount == 0
                  || !(failure.getCause() instanceof SegmentStreams.MissingBlockException)) {
                return CompletableFuture.failedFuture(failure);
              }
              CompletableFuture<Integer> delay = new CompletableFuture<>();
              node.getEnvironment()
                  .controlLoop()
                  .schedule(READ_RETRY_DELAY.toNanos(), () -> delay.complete(retryCount - 1));
              return delay.thenCompose(remainingCount -> readChunk(shard, remainingCount));
            },
            node.getEnvironment().controlLoop());
  }

  private AdminReply readNextChunk(int shard) throws IOException {
    StateMachine.Snapshot snapshot = takeCapture(snapshots, shard);
    ReplicaSegments.Pin pin = pins.get(shard);
    InputStream stream =
        snapshot != null && pin != null
            ? SegmentStreams.openBackupStream(snapshot, pin.reader())
            : takeCapture(streams, shard);
    if (stream == null) {
      throw new IOException(
          "the capture of shard " + shard + " has expired, or the server needed its memory");
    }
    byte[] data;
    try {
      data = SegmentStreams.readChunk(stream, CHUNK_BYTES);
    } catch (SegmentStreams.MissingBlockException missing) {
      streams.put(shard, new SoftReference<>(stream));
      throw missing;
    }
    if (data.length > 0) {
      streams.put(shard, new SoftReference<>(stream));
    } else {
      releasePin(pins.remove(shard));
    }
    return new AdminReply.Chunk(data);
  }

  private static void releasePin(ReplicaSegments.@Nullable Pin pin) {
    if (pin != null) {
      pin.release().run();
    }
  }

  private static <T> @Nullable T takeCapture(Map<Integer, SoftReference<T>> captures, int shard) {
    SoftReference<T> reference = captures.remove(shard);
    return reference == null ? null : reference.get();
  }

  /** Resumes the paused shards, and frees the captured ones. */
  void discardCaptures() {
    pauses.forEach(
        (shard, pause) ->
            shards.executeOnHost(
                shard, host -> host.stepLeader(leader -> leader.cancelPause(pause))));
    pauses.clear();
    snapshots.clear();
    streams.clear();
    pins.keySet().forEach(shard -> releasePin(pins.remove(shard)));
  }

  private void scheduleIdleCheck() {
    long previousUseCount = useCount;
    node.getEnvironment()
        .controlLoop()
        .schedule(
            IDLE_TIMEOUT.toNanos(),
            () -> {
              if (useCount == previousUseCount) {
                discardCaptures();
              } else {
                scheduleIdleCheck();
              }
            });
  }

  private CompletableFuture<?> runOnOwner(int shard, Supplier<CompletableFuture<?>> step) {
    return CompletableFuture.completedFuture(shard)
        .thenComposeAsync(unused -> step.get(), shards.getOwner(shard));
  }
}
