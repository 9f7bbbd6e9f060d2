package lockstep.node.admin;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import lockstep.admin.AdminReply;
import lockstep.admin.RecoveryRequest;
import lockstep.node.core.ClusterNode;
import lockstep.node.core.NodeCore;
import lockstep.replica.context.ReplicaContext;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the {@link RecoveryRequest}s of one connection. Runs on the control loop. */
final class RecoverySession {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoverySession.class);

  private final NodeCore node;
  private final RestoreTarget restore;
  private @Nullable BackupSource backup;
  private @Nullable ForceTarget force;

  RecoverySession(NodeCore node) {
    this.node = node;
    restore = new RestoreTarget(node);
  }

  /** Runs {@code task}, which must not change a replica, so that its failure is only a refusal. */
  static <T> CompletableFuture<T> runInBackground(NodeCore node, ReplicaContext.IoTask<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.run();
          } catch (IOException failure) {
            throw new CompletionException(failure);
          } catch (RuntimeException failure) {
            LOGGER.error("A recovery step failed", failure);
            throw new CompletionException(new IOException(failure));
          }
        },
        node.getEnvironment().backgroundExecutor());
  }

  static <T> CompletableFuture<T> refuse(String reason) {
    return CompletableFuture.failedFuture(new IOException(reason));
  }

  /** Answers once all {@code steps} have succeeded. */
  static CompletableFuture<AdminReply> awaitAll(List<? extends CompletableFuture<?>> steps) {
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> new AdminReply.Done());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every outcome.
  void handleRequest(RecoveryRequest request, Consumer<AdminReply> sender) {
    CompletableFuture.completedFuture(request)
        .thenComposeAsync(this::startRequest, node.getEnvironment().controlLoop())
        .exceptionally(this::createRefusal)
        .thenAccept(sender);
  }

  void handleClose() {
    node.getEnvironment()
        .controlLoop()
        .execute(
            () -> {
              restore.close();
              if (backup != null) {
                backup.discardCaptures();
              }
              if (force != null) {
                force.close();
              }
            });
  }

  private AdminReply createRefusal(Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (!(cause instanceof IOException || cause instanceof MalformedDataException)) {
      node.getEnvironment().supervisor().halt(cause);
    }
    return new AdminReply.Refused(String.valueOf(cause.getMessage()));
  }

  private CompletableFuture<AdminReply> startRequest(RecoveryRequest request) {
    ClusterNode cluster = node.getCluster();
    if (request instanceof RecoveryRequest.BeginRestore begin) {
      return restore.beginRestore(begin.descriptor());
    } else if (request instanceof RecoveryRequest.Upload upload) {
      return restore.writeChunk(upload);
    } else if (request instanceof RecoveryRequest.UploadBlocks upload) {
      return restore.writeBlocks(upload);
    } else if (request instanceof RecoveryRequest.CheckDisk check) {
      return runInBackground(node, () -> restore.checkDisk(check));
    } else if (request instanceof RecoveryRequest.CheckCapacity check) {
      return restore.checkCapacity(check.heapBytes());
    } else if (cluster == null) {
      return refuse(node.describeMissingCluster());
    }
    if (backup == null || force == null) {
      backup = new BackupSource(node, cluster.getShards());
      force = new ForceTarget(node, cluster);
    }
    if (request instanceof RecoveryRequest.Pause pause) {
      return backup.pauseShards(pause);
    } else if (request instanceof RecoveryRequest.Capture) {
      return backup.captureShards();
    } else if (request instanceof RecoveryRequest.ReadCapture read) {
      return backup.readChunk(read.shard());
    } else if (request instanceof RecoveryRequest.KeepCaptures) {
      backup.keepCaptures();
      return CompletableFuture.completedFuture(new AdminReply.Done());
    } else if (request instanceof RecoveryRequest.Force forced) {
      return force.forceShard(forced);
    } else if (request instanceof RecoveryRequest.InspectCopy inspect) {
      return force.inspectCopy(inspect.copy(), inspect.request());
    } else if (request instanceof RecoveryRequest.SkipAbsentVoters skip) {
      return force.skipAbsentVoters(skip.shards(), skip.epoch(), skip.unixSeconds());
    }
    return force.findSurvivors();
  }
}
