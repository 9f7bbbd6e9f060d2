package lockstep.client;

import java.io.Closeable;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import lockstep.client.core.PageRequest;
import lockstep.client.runtime.LocalTransaction;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.ScanPage;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * All atoms and refs of a cluster at one instant, from {@link LockstepClient#snapshot} or {@link
 * LockstepClient#openBackup}. Its handles are the live ones of that client. It is thread-safe.
 *
 * <pre>{@code
 * try (Snapshot snapshot = client.snapshot()) {
 *   for (Map.Entry<ReferenceHandle<Long>, Long> depot : snapshot.<Long>scan("depot/")) {
 *     total += depot.getValue();
 *   }
 * }
 * }</pre>
 *
 * Once it is closed, expired or dropped by a server, reads throw {@link ErrorType#SNAPSHOT_LOST}.
 */
public final class Snapshot implements Closeable {
  /** The time limit of {@link LockstepClient#snapshot()}. */
  public static final Duration DEFAULT_TTL = Duration.ofMinutes(5);

  private final LockstepClient client;
  private final SnapshotSource source;
  private final Set<Snapshot> openSnapshots;
  private final AtomicReference<@Nullable String> endReason = new AtomicReference<>();

  private Snapshot(LockstepClient client, SnapshotSource source, Set<Snapshot> openSnapshots) {
    this.client = client;
    this.source = source;
    this.openSnapshots = openSnapshots;
  }

  /** Returns a snapshot that is in the concurrent set {@code openSnapshots} until it ends. */
  static Snapshot open(LockstepClient client, SnapshotSource source, Set<Snapshot> openSnapshots) {
    openSnapshots.forEach(Snapshot::endIfExpired);
    Snapshot snapshot = new Snapshot(client, source, openSnapshots);
    openSnapshots.add(snapshot);
    return snapshot;
  }

  /**
   * Returns the value that {@code handle} had.
   *
   * @throws LockstepException {@link ErrorType#NOT_FOUND} if its object did not exist
   */
  public <T extends @Nullable Object> T getValue(ReferenceHandle<T> handle) {
    return Handles.<T>castValue(decodeValue(Handles.requireObject(handle, findObject(handle))));
  }

  /** As {@link #getValue}, but returns {@code defaultValue} if the object did not exist. */
  public <T extends @Nullable Object> T getValueOrDefault(
      ReferenceHandle<T> handle, T defaultValue) {
    StoredObject object = findObject(handle);
    return object == null || object.kind() != handle.getKind()
        ? defaultValue
        : Handles.<T>castValue(decodeValue(object));
  }

  private @Nullable StoredObject findObject(ReferenceHandle<?> handle) {
    String subject = "a read of " + handle + " in a snapshot";
    LocalTransaction.checkClusterAccess(subject);
    Calls.requireSameCluster(client, handle);
    return this.<@Nullable StoredObject>read(
        subject, () -> source.findObject(handle.getObjectName(), subject));
  }

  private @Nullable Object decodeValue(StoredObject object) {
    return client.getRuntime().decodeValue(object.value());
  }

  /**
   * Returns each atom and ref whose name starts with {@code prefix} exactly once, with its value,
   * in no particular order. Each iteration reads them again, in bounded memory. If a value cannot
   * be decoded, only {@code getValue} of its entry throws.
   */
  public <T extends @Nullable Object> Iterable<Map.Entry<ReferenceHandle<T>, T>> scan(
      String prefix) {
    return ScanIterator.createIterable(
        new Pages(), prefix, /* includesValues= */ true, client::decodeEntry);
  }

  /** Frees the snapshot, and does not wait for the servers. Idempotent. */
  @Override
  public void close() {
    end("the snapshot is closed");
  }

  void end(String reason) {
    if (endReason.compareAndSet(null, reason)) {
      openSnapshots.remove(this);
      source.close();
    }
  }

  private void endIfExpired() {
    if (source.isExpired()) {
      end("the snapshot has expired; take one with a longer TTL");
    }
  }

  private void requireOpen(String subject) {
    endIfExpired();
    String reason = endReason.get();
    if (reason != null) {
      throw new LockstepException(ErrorType.SNAPSHOT_LOST, subject + " failed: " + reason);
    }
  }

  /** The loss of one shard's part ends the whole snapshot, which frees the other parts. */
  private <T extends @Nullable Object> T read(String subject, Supplier<T> reader) {
    requireOpen(subject);
    try {
      return reader.get();
    } catch (RuntimeException failure) {
      requireOpen(subject);
      if (failure instanceof LockstepException error
          && error.getType() == ErrorType.SNAPSHOT_LOST) {
        end("a server has dropped the snapshot; take a new one");
      }
      throw failure;
    }
  }

  private final class Pages implements ScanIterator.PageSource {
    @Override
    public int getShardCount() {
      return source.getShardCount();
    }

    @Override
    public int getPoolCount() {
      return source.getPoolCount();
    }

    @Override
    public Supplier<ScanPage> requestPage(PageRequest request, String subject) {
      Supplier<ScanPage> page = source.requestPage(request, subject);
      return () -> read(subject, page);
    }

    @Override
    public void checkOpen(String subject) {
      requireOpen(subject);
    }
  }
}
