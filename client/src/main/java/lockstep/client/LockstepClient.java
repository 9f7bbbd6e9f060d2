package lockstep.client;

import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.LockingTransaction;
import clojure.lang.RT;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import lockstep.client.channel.Channels;
import lockstep.client.channel.HandlerContext;
import lockstep.client.consumer.Consumers;
import lockstep.client.core.ClientCore;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.ParkingFuture;
import lockstep.client.runtime.PendingResult;
import lockstep.client.runtime.SharedEventLoops;
import lockstep.client.runtime.Waits;
import lockstep.handle.AtomHandle;
import lockstep.handle.ChannelHandle;
import lockstep.handle.ClusterStore;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.Procedure;
import lockstep.handle.RefHandle;
import lockstep.handle.ReferenceHandle;
import lockstep.handle.Store;
import lockstep.handle.TransactionBody;
import lockstep.handle.Transactions;
import lockstep.handle.Validator;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ScanPage;
import lockstep.protocol.StoredObject;
import lockstep.transport.Address;
import lockstep.transport.CredentialFile;
import lockstep.transport.CredentialRole;
import lockstep.transport.NettyEventLoop;
import lockstep.transport.NettyNetwork;
import lockstep.value.Handle;
import lockstep.value.HandleResolver;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster. It is thread-safe, so one serves a whole application. It resends
 * across failovers, and each operation takes effect at most once.
 *
 * <pre>{@code
 * try (LockstepClient client = LockstepClient.connect("127.0.0.1:7400")) {
 *   AtomHandle<Long> counter = client.atom("counter");
 *   counter.create(0L);
 *   long count = counter.update(value -> value + 1);
 * }
 * }</pre>
 *
 * Operations throw {@link LockstepException}, or what the application's function threw.
 */
public final class LockstepClient implements ClusterStore, Closeable {
  /** Ends a close whose I/O thread is blocked, as by an uncaught exception handler that exits. */
  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final List<Address> servers;
  private final NettyEventLoop loop;
  private final ClientRuntime runtime;
  private final Channels channels;
  private final Consumers consumers;
  private final WatchRegistry watches;
  private final FailFast failFast;
  private final String principal;
  private final Set<Snapshot> openSnapshots = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  static {
    ClientTransactions.install();
  }

  private LockstepClient(List<Address> servers, ClientOptions options) {
    this.servers = servers;
    failFast = options.failFast();
    NettyNetwork network = createNetwork(options);
    principal = readPrincipal(options);
    loop = SharedEventLoops.acquire();
    runtime =
        new ClientRuntime(
            new ClientCore(
                loop, network, servers, new SecureRandom(), ClientRuntime.PROCESS_BUDGET),
            Calls.ENCODER.createValueCodec(new Resolver()),
            options.timeout().toNanos());
    runtime.getCore().setClientName(Objects.requireNonNullElse(options.name(), ""));
    consumers = new Consumers(runtime);
    channels =
        new Channels(
            runtime, this, Calls.ENCODER, consumers, shouldFailFast(/* isRedelivered= */ true));
    watches = new WatchRegistry(runtime);
  }

  private static NettyNetwork createNetwork(ClientOptions options) {
    try {
      return NettyNetwork.create(options.tlsCredentialFile(), CredentialRole.CLIENT);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static String readPrincipal(ClientOptions options) {
    Path file = options.tlsCredentialFile();
    try {
      return file == null
          ? ""
          : CredentialFile.read(file).certificate().getSubjectX500Principal().getName();
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Returns the subject of the certificate that the client connected with, or "" without TLS. */
  String getPrincipal() {
    return principal;
  }

  /** As {@link #connect(String, ClientOptions)}, with the default options. */
  public static LockstepClient connect(String servers) {
    return connect(servers, ClientOptions.DEFAULTS);
  }

  /**
   * Connects to a cluster.
   *
   * @param servers {@code HOST:PORT} addresses separated by commas, of which one must be live
   * @throws LockstepException {@link ErrorType#UNAVAILABLE} if none answers within the timeout
   */
  public static LockstepClient connect(String servers, ClientOptions options) {
    List<Address> addresses = Address.parseList(servers);
    Calls.ENCODER.startWarmUp();
    LockstepClient client = new LockstepClient(addresses, options);
    try {
      ParkingFuture.copyOf(client.runtime.getCore().connect(client.runtime.getTimeoutNanos()))
          .join();
      Calls.ENCODER.awaitWarmUp();
      return client;
    } catch (CompletionException e) {
      client.close();
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new LockstepException(ErrorType.UNAVAILABLE, String.valueOf(cause.getMessage()), cause);
    }
  }

  /** Returns the client's channels. */
  public Channels getChannels() {
    return channels;
  }

  /**
   * Runs {@code body} on a server, atomically and exactly once, and returns its result. The body
   * uses the handles that it captures. To build handles by name it captures this client as a {@link
   * Store}.
   */
  public <R extends @Nullable Object> R transact(TransactionBody<R> body) {
    return Handles.castValue(ClientTransactions.submit(this, body, /* isBlocking= */ true).await());
  }

  public <R extends @Nullable Object> CompletableFuture<R> transactAsync(TransactionBody<R> body) {
    return Handles.castResult(
        ClientTransactions.submit(this, body, /* isBlocking= */ false).toFuture());
  }

  /**
   * Returns the atoms and refs whose names start with {@code prefix}, with their values, in no
   * particular order. Each iteration reads the cluster again, in bounded memory and across
   * failovers.
   *
   * <p>An object that exists throughout an iteration appears exactly once, and any other at most
   * once. Each value was current at some time during the iteration; together they are no snapshot.
   * If a value cannot be decoded, only {@code getValue} of its entry throws.
   */
  public <T extends @Nullable Object> Iterable<Map.Entry<ReferenceHandle<T>, T>> scan(
      String prefix) {
    return ScanIterator.createIterable(
        new ScanIterator.LivePages(this), prefix, /* includesValues= */ true, this::decodeEntry);
  }

  /** As {@link #snapshot(Duration)}, with {@link Snapshot#DEFAULT_TTL}. */
  public Snapshot snapshot() {
    return snapshot(Snapshot.DEFAULT_TTL);
  }

  /**
   * Returns all atoms and refs at one instant during this call. It needs every shard, and locks no
   * key. The servers keep the overwritten values until it is closed, or for {@code ttl}, which is
   * at most an hour.
   */
  public Snapshot snapshot(Duration ttl) {
    LocalTransaction.checkClusterAccess("a snapshot");
    return Snapshot.open(this, new ClusterCut(this, ttl), openSnapshots);
  }

  /**
   * Returns the atoms and refs of a file from {@code lockstep backup}, with this client's handles.
   * It contacts no server, and needs the library {@code lockstep-server}, unless the class path is
   * from {@code lockstep classpath}.
   *
   * @throws IOException if the file is missing, damaged or from a later release
   */
  public Snapshot openBackup(Path path) throws IOException {
    return Snapshot.open(this, BackupOpenerLoader.loadOpener().openBackup(path), openSnapshots);
  }

  @SuppressWarnings("unchecked")
  <T extends @Nullable Object> Map.Entry<ReferenceHandle<T>, T> decodeEntry(ScanPage.Entry entry) {
    ReferenceHandle<T> handle = createHandle(entry.kind(), entry.name());
    try {
      return new AbstractMap.SimpleImmutableEntry<ReferenceHandle<T>, T>(
          handle, Handles.<T>castValue(runtime.decodeValue(entry.value())));
    } catch (RuntimeException | LinkageError e) {
      return new UndecodableEntry(handle, e);
    }
  }

  /**
   * Replaces the validator of each object that a {@link #scan} of {@code prefix} finds. Null
   * removes it. An object whose value {@code validator} refuses keeps its own, and is reported.
   *
   * @throws LockstepException whose outcome is unknown, and cannot be resolved, if some validators
   *     may have been replaced; repeating the call is safe
   */
  public <T extends @Nullable Object> ValidatorReplacement replaceValidators(
      String prefix, @Nullable Validator<T> validator) {
    return installValidator(prefix, validator);
  }

  /** As {@link #replaceValidators}, for a Clojure function. */
  public ValidatorReplacement setValidators(String prefix, @Nullable IFn validator) {
    return installValidator(prefix, validator);
  }

  private ValidatorReplacement installValidator(String prefix, @Nullable Object validator) {
    @Nullable Object[] arguments = {validator};
    return new ValidatorReplacer()
        .replaceAll(
            ScanIterator.createIterable(
                new ScanIterator.LivePages(this),
                prefix,
                /* includesValues= */ false,
                entry -> createHandle(entry.kind(), entry.name())),
            target -> submit(Procedure.SET_VALIDATOR, target, arguments, /* isBlocking= */ false));
  }

  private <T extends @Nullable Object> ReferenceHandle<T> createHandle(
      ObjectKind kind, ObjectName name) {
    return kind == ObjectKind.ATOM ? new AtomHandle<T>(this, name) : new RefHandle<T>(this, name);
  }

  /**
   * Waits up to two seconds for submitted operations, gives back unacknowledged deliveries, and
   * ends the client's I/O thread. Takes, writes that wait for room, and later operations throw
   * {@link ErrorType#UNAVAILABLE}. Idempotent.
   */
  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    try {
      openSnapshots.forEach(snapshot -> snapshot.end("its client is closed"));
      consumers.close();
      channels.close();
      Waits.awaitUninterruptibly(
          ParkingFuture.copyOf(runtime.getCore().close()), CLOSE_TIMEOUT_NANOS);
    } finally {
      SharedEventLoops.release(loop);
    }
  }

  @Override
  public @Nullable Object readValue(ReferenceHandle<?> target) {
    LocalTransaction.checkClusterAccess(target);
    if (target.getKind() == ObjectKind.REF) {
      if (LockingTransaction.isRunning()) {
        throw Transactions.createNoTransactionException(target);
      }
      RefReads.getCurrent().recordRead(target);
    }
    return read(target, object -> runtime.decodeValue(object.value())).await();
  }

  @Override
  public CompletableFuture<@Nullable Object> readValueAsync(ReferenceHandle<?> target) {
    return read(target, object -> runtime.decodeValue(object.value())).toFuture();
  }

  @Override
  public @Nullable IPersistentMap readMetadata(ReferenceHandle<?> target) {
    if (TypeDispatch.isCaller()) {
      return null;
    }
    byte[] metadata = read(target, object -> object).await().metadata();
    return metadata == null ? null : (IPersistentMap) runtime.decodeValue(metadata);
  }

  @Override
  public boolean hasValidator(ReferenceHandle<?> target) {
    return read(target, object -> object.validator() != null).await();
  }

  @Override
  public @Nullable Object execute(
      Procedure procedure, ReferenceHandle<?> target, @Nullable Object... arguments) {
    return submit(procedure, target, arguments, /* isBlocking= */ true).await();
  }

  @Override
  public CompletableFuture<@Nullable Object> executeAsync(
      Procedure procedure, ReferenceHandle<?> target, @Nullable Object... arguments) {
    return submit(procedure, target, arguments, /* isBlocking= */ false).toFuture();
  }

  @Override
  public ChannelHandle openChannel(
      String name,
      @Nullable Object buffer,
      @Nullable IFn transducer,
      @Nullable IFn exceptionHandler,
      @Nullable Duration ttl) {
    IFn opener = RT.var("lockstep.async", "open-remote-channel");
    return (ChannelHandle) opener.invoke(this, name, buffer, transducer, exceptionHandler, ttl);
  }

  @Override
  public void addWatch(ReferenceHandle<?> target, @Nullable Object key, IFn callback) {
    LocalTransaction.checkClusterAccess(target);
    watches.addWatch(target, key, callback);
  }

  @Override
  public CompletableFuture<@Nullable Void> addWatchAsync(
      ReferenceHandle<?> target, @Nullable Object key, IFn callback) {
    LocalTransaction.checkClusterAccess(target);
    return watches.addWatchAsync(target, key, callback);
  }

  @Override
  public void removeWatch(ReferenceHandle<?> target, @Nullable Object key) {
    LocalTransaction.checkClusterAccess(target);
    watches.removeWatch(target, key);
  }

  @Override
  public IPersistentMap getWatches(ReferenceHandle<?> target) {
    return watches.getCallbacks(target);
  }

  @Override
  public String toString() {
    return "client of " + servers;
  }

  @Override
  public long getClusterId() {
    return runtime.getCore().getClusterId();
  }

  /** {@code isRedelivered} is whether a consumer gives its value back if the operation fails. */
  boolean shouldFailFast(boolean isRedelivered) {
    return failFast == FailFast.ALWAYS || (failFast == FailFast.HANDLERS && isRedelivered);
  }

  ClientRuntime getRuntime() {
    return runtime;
  }

  private <T extends @Nullable Object> PendingResult<T> read(
      ReferenceHandle<?> target, Function<StoredObject, T> decoder) {
    LocalTransaction.checkClusterAccess(target);
    return runtime.read(
        target,
        shouldFailFast(HandlerContext.isHandlingHeldValue()),
        object -> decoder.apply(Handles.requireObject(target, object)));
  }

  private PendingResult<@Nullable Object> submit(
      Procedure procedure,
      ReferenceHandle<?> target,
      @Nullable Object[] arguments,
      boolean isBlocking) {
    LocalTransaction.checkClusterAccess(target);
    if (procedure.requiresDosync()) {
      throw Transactions.createNoTransactionException(target);
    }
    boolean failsFast = shouldFailFast(isBlocking && HandlerContext.isHandlingHeldValue());
    ObjectCall call = new ObjectCall(this, procedure, target, arguments, isBlocking, failsFast);
    call.send();
    return call.pending;
  }

  private final class Resolver implements HandleResolver {
    @Override
    public Handle resolveHandle(ObjectKind kind, ObjectName name) {
      return switch (kind) {
        case ATOM, REF -> createHandle(kind, name);
        case CHANNEL -> channels.getHandle(name);
      };
    }

    @Override
    public void requireResolvable(Handle handle) {
      Calls.requireSameCluster(LockstepClient.this, handle);
    }

    @Override
    public Store getStore() {
      return LockstepClient.this;
    }
  }
}
