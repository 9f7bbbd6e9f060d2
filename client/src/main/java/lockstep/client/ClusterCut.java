package lockstep.client;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.function.Supplier;
import lockstep.client.channel.HandlerContext;
import lockstep.client.core.PageRequest;
import lockstep.client.runtime.ClientRuntime;
import lockstep.handle.LockstepException;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanPage;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/** A cut that the servers hold for one snapshot of this client. */
final class ClusterCut implements SnapshotSource {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final LockstepClient client;
  private final ClientRuntime runtime;
  private final long holderId = RANDOM.nextLong();
  private final long cutId;
  private final long deadlineNanos;

  /** Waits for the cut. */
  ClusterCut(LockstepClient client, Duration ttl) {
    this.client = client;
    runtime = client.getRuntime();
    try {
      cutId = runtime.openSnapshot(holderId, ttl.toMillis(), shouldFailFast()).await();
    } catch (LockstepException failure) {
      // The servers may have captured the cut nevertheless.
      runtime.getCore().closeSnapshot(holderId, runtime.getTimeoutNanos());
      throw failure;
    }
    deadlineNanos = System.nanoTime() + ttl.toNanos();
  }

  private boolean shouldFailFast() {
    return client.shouldFailFast(HandlerContext.isHandlingHeldValue());
  }

  @Override
  public int getShardCount() {
    return runtime.getCore().getShardCount();
  }

  @Override
  public int getPoolCount() {
    return Limits.MAX_POOL_COUNT;
  }

  @Override
  public @Nullable StoredObject findObject(ObjectName name, String subject) {
    return runtime
        .<@Nullable StoredObject>read(
            name, cutId, () -> subject, shouldFailFast(), object -> object)
        .await();
  }

  @Override
  public Supplier<ScanPage> requestPage(PageRequest request, String subject) {
    return runtime.readPage(request.withCut(cutId), shouldFailFast(), subject)::await;
  }

  @Override
  public boolean isExpired() {
    return System.nanoTime() - deadlineNanos >= 0;
  }

  @Override
  public void close() {
    runtime.getCore().closeSnapshot(holderId, runtime.getTimeoutNanos());
  }
}
