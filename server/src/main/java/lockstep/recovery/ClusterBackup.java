package lockstep.recovery;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.client.AdminConnection;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes an online backup. Every leader holds its inputs until all have done so, then captures its
 * state and resumes. The captures are therefore the state of the whole cluster at one instant, as a
 * power loss would leave it, and the ordinary protocols finish what was in flight after a restore.
 *
 * <p>The command waits 30 s for every shard to have a leader. If it dies during the pause, the
 * leaders resume after 100 ms; that limit doubles with each retry, up to 2 s. It starts again, up
 * to 8 times, if a server fails or a leader changes during the pause. A later leader change has no
 * effect.
 *
 * <p>A server keeps the values that are overwritten before their shard is copied, and the command
 * needs only a few buffers. The output is written as {@code FILE.*.partial}, synced and renamed, so
 * only SIGKILL or a power loss leaves a partial file.
 */
public final class ClusterBackup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterBackup.class);
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** Bounds the pause if this process fails. It doubles with each attempt, for slow networks. */
  private static final int FIRST_PAUSE_MILLIS = 100;

  /** Multiplied by the number of failed attempts. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Describes a finished backup.
   *
   * @param time the instant that the backup shows, by this machine's clock
   * @param pause the time to pause all leaders, which is about how long each one waited
   */
  public record Summary(int shardCount, long fileBytes, Instant time, Duration pause) {}

  private ClusterBackup() {}

  /** Writes or replaces {@code output}. If it throws, {@code output} is unchanged. */
  public static Summary writeBackup(ClusterAdmin admin, Path output) throws IOException {
    // Fails at once for wrong addresses, which no retry can fix.
    admin.getStatus();
    for (int attempt = 1; ; attempt++) {
      try (BackupWriter writer = new BackupWriter(output)) {
        ClusterStatus status =
            admin.awaitStatus(
                "a leader on every shard", LEADER_TIMEOUT, ClusterStatus::hasAllLeaders);
        try {
          return runAttempt(admin, status, FIRST_PAUSE_MILLIS << (attempt - 1), writer, output);
        } catch (InterruptedIOException interrupted) {
          throw interrupted;
        } catch (IOException failure) {
          if (attempt == MAX_ATTEMPT_COUNT) {
            throw new IOException(
                "the backup failed " + attempt + " times, last with: " + failure.getMessage(),
                failure);
          }
          LOGGER.warn("Starting the backup again: {}", failure.getMessage());
          LockSupport.parkNanos(RETRY_DELAY.multipliedBy(attempt).toNanos());
        }
      } catch (UncheckedIOException failure) {
        throw new IOException(failure.getMessage(), failure);
      }
    }
  }

  private static Summary runAttempt(
      ClusterAdmin admin, ClusterStatus status, int pauseMillis, BackupWriter writer, Path output)
      throws IOException {
    Map<Integer, AdminConnection> connectionsByNode = new TreeMap<>();
    Map<AdminConnection, List<Integer>> shardsByConnection = new LinkedHashMap<>();
    try {
      for (ClusterStatus.Shard shard : status.shards()) {
        AdminConnection connection =
            connectionsByNode.computeIfAbsent(
                requireNonNull(shard.leader()),
                nodeId ->
                    admin.connect(requireNonNull(status.descriptor().findNode(nodeId)).address()));
        shardsByConnection.computeIfAbsent(connection, unused -> new ArrayList<>()).add(shard.id());
      }
      Set<AdminConnection> connections = shardsByConnection.keySet();
      // A round without shards keeps handshakes and class loading out of the pause.
      captureShards(connections, connection -> List.of(), pauseMillis);
      Instant time = Instant.now();
      Duration pause =
          captureShards(
              connections,
              connection -> requireNonNull(shardsByConnection.get(connection)),
              pauseMillis);
      writer.writeManifest(status.descriptor(), time, isAtTopicBudget(status));
      Progress progress = new Progress("Copied", status.shards().size());
      CaptureKeeper keeper = new CaptureKeeper(admin.getClock(), status, connectionsByNode);
      for (ClusterStatus.Shard shard : status.shards()) {
        copyShard(
            requireNonNull(connectionsByNode.get(shard.leader())),
            shard.id(),
            writer,
            progress,
            keeper);
      }
      writer.publish();
      return new Summary(status.shards().size(), Files.size(output), time, pause);
    } finally {
      connectionsByNode.values().forEach(AdminConnection::close);
    }
  }

  private static boolean isAtTopicBudget(ClusterStatus status) {
    return status.nodeStatuses().values().stream()
        .map(NodeStatus::health)
        .anyMatch(health -> health != null && health.topics().isAtBudget());
  }

  /** Returns how long it took to pause all shards. */
  private static Duration captureShards(
      Set<AdminConnection> connections,
      Function<AdminConnection, List<Integer>> shards,
      int pauseMillis)
      throws IOException {
    long startNanos = System.nanoTime();
    AdminConnection.runStep(
        connections,
        connection -> new RecoveryRequest.Pause(shards.apply(connection), pauseMillis),
        STEP_TIMEOUT);
    long pauseNanos = System.nanoTime() - startNanos;
    AdminConnection.runStep(connections, connection -> new RecoveryRequest.Capture(), STEP_TIMEOUT);
    return Duration.ofNanos(pauseNanos);
  }

  private static void copyShard(
      AdminConnection connection,
      int shard,
      BackupWriter writer,
      Progress progress,
      CaptureKeeper keeper)
      throws IOException {
    writer.startShard(shard);
    RecoveryRequest request = new RecoveryRequest.ReadCapture(shard);
    AdminConnection.PendingReply reply = connection.startStep(request, READ_TIMEOUT);
    while (reply.await() instanceof AdminReply.Chunk chunk && chunk.data().length > 0) {
      keeper.keepCapturesAfter(shard, READ_TIMEOUT);
      // The server encodes the next chunk while this one is compressed.
      reply = connection.startStep(request, READ_TIMEOUT);
      writer.writeData(chunk.data());
      progress.countBytes(chunk.data().length);
    }
    progress.countShard();
  }
}
