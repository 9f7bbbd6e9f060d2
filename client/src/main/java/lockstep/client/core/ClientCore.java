package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.net.ConnectException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import lockstep.client.channel.queue.ChannelWrite;
import lockstep.client.connection.ConnectionPool;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientCommand;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.LoopAction;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.client.session.WindowLimits;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.TopicName;
import lockstep.transport.Address;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * The bytes-level client: routing, sessions, resending, takers and watches.
 *
 * <p>All public methods are thread-safe and never block. The calls on one channel keep their order.
 * Handlers and futures complete on the event loop, and must not block it. Once the client is
 * closed, a handler is told so on the calling thread.
 */
public final class ClientCore {
  /** The timeout of an operation that may wait forever. */
  public static final long NO_TIMEOUT = ClientScheduler.NEVER;

  static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final RequestFailure CLOSED = RequestFailure.CLIENT_CLOSED;

  /** The heap that a client with a budget of its own assumes, on any machine. */
  private static final long NOMINAL_HEAP_BYTES = 6L << 30;

  /** Stands in the budget for scans, and for transactions that predict no key. */
  private static final ObjectName UNNAMED_HOLDER = ObjectName.of("lockstep/unnamed");

  private final EventLoop loop;
  private final ClientScheduler scheduler;
  private final CommandQueue commands;
  private final Router router;
  private final SubscriptionReaders subscriptions;

  /** Commands that wait for the shard count. */
  private final ArrayDeque<ClientCommand> earlyCommands = new ArrayDeque<>();

  private final CompletableFuture<Void> connected = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private long tickCount;
  private boolean isStarted;
  private boolean isClosed;

  /** Creates a client with a memory budget of its own, as a simulation needs. */
  public ClientCore(EventLoop loop, Network network, List<Address> seeds, RandomGenerator random) {
    this(loop, network, seeds, random, new ClientMemoryBudget(NOMINAL_HEAP_BYTES));
  }

  /** Creates a client; {@code random} supplies session nonces, the gateway and jitter. */
  public ClientCore(
      EventLoop loop,
      Network network,
      List<Address> seeds,
      RandomGenerator random,
      ClientMemoryBudget budget) {
    this.loop = loop;
    this.scheduler = new ClientScheduler(loop, this::scanDeadlines);
    this.commands = new CommandQueue(scheduler, budget, this::startCommand);
    this.router = new Router(commands, network, seeds, random, this::handleProgress);
    this.subscriptions = new SubscriptionReaders(this, commands, router);
  }

  /**
   * Starts connecting. The future completes when a server has described the cluster, or fails with
   * a {@link ConnectException} that lists each server's error after {@code timeoutNanos}. The
   * client keeps trying until it is closed, and accepts operations at any time.
   */
  public CompletableFuture<Void> connect(long timeoutNanos) {
    loop.execute(
        () -> {
          if (!isStarted) {
            isStarted = true;
            router.pool.connectToNeededServers();
            loop.schedule(ConnectionPool.TICK_NANOS, this::handleTick);
          }
          if (timeoutNanos != NO_TIMEOUT) {
            loop.schedule(timeoutNanos, this::failConnecting);
          }
        });
    return connected;
  }

  /** It must precede {@link #connect}. */
  public void setWindowLimits(WindowLimits limits) {
    commands.windowLimits = limits;
  }

  /** Sets the name of the client's sessions. It must precede {@link #connect}. */
  public void setClientName(String name) {
    commands.clientName = name;
  }

  /** Returns the number of shards, or 0 before the first connection. */
  public int getShardCount() {
    return router.pool.getShardCount();
  }

  /** Returns the id of the cluster, or 0 before the first connection. */
  public long getClusterId() {
    return router.pool.getClusterId();
  }

  /** Returns a version that the cluster has reached. It can lag behind a {@code finalize}. */
  public int getClusterVersion() {
    return router.pool.getClusterVersion();
  }

  /**
   * Runs {@code operation} exactly once. Cancelling it acts as an early timeout. Takes, polls,
   * reservations and watches have their own methods. The caller of a put checks {@link
   * ClientMemoryBudget#puts}; a put waits while its shard refuses it.
   *
   * @param bundle the encoded bundle that the operation's call refers to, if any
   */
  public Cancellable submit(
      Operation operation, byte @Nullable [] bundle, long timeoutNanos, ResultHandler handler) {
    if (operation instanceof Operation.UseTopic use && TopicProcedure.isNeeded(use)) {
      return new TopicProcedure(this, use, timeoutNanos, handler);
    } else if (FanOut.isNeeded(operation)) {
      Operation.ChannelOperation use = (Operation.ChannelOperation) operation;
      TopicName handle = requireNonNull(TopicName.parse(use.channel()));
      return new FanOut(this, use, FanOut.listParts(handle), timeoutNanos, handler);
    }
    Request request = createRequest(operation, bundle, timeoutNanos, handler);
    String excess = describeExcess(operation, bundle);
    if (excess != null) {
      commands.refuse(request, excess);
    } else if (operation instanceof Operation.Settlement) {
      // Bounded by the deliveries held, and needed to drain the puts that fill the queue.
      commands.add(request);
    } else if (operation.isPut() || operation instanceof Operation.PutAll) {
      commands.addPut(request, getHolder(operation), request.getEncodedBytes());
    } else {
      commands.addBounded(request, getHolder(operation), request.getEncodedBytes());
    }
    return request;
  }

  /** Passes {@code next} those of {@code names} whose shards have no reported outage. */
  void selectReachable(List<ObjectName> names, Consumer<List<ObjectName>> next) {
    commands.add(
        new LoopAction(
            () ->
                next.accept(
                    names.stream().filter(name -> !router.getShard(name).hasOutage()).toList()),
            failure -> next.accept(names)));
  }

  private Request createRequest(
      Operation operation, byte @Nullable [] bundle, long timeoutNanos, ResultHandler handler) {
    if (operation instanceof Operation.Transact transact) {
      return new CallRequest(commands, router, transact, bundle, timeoutNanos, handler);
    }
    return ChannelWrite.isWrite(operation)
        ? new ChannelWrite(commands, operation, timeoutNanos, handler)
        : new Request(commands, operation, timeoutNanos, handler);
  }

  /** Returns the name to which the budget attributes {@code operation}. */
  private static ObjectName getHolder(Operation operation) {
    if (operation instanceof Operation.Transact transact && !transact.keys().isEmpty()) {
      return transact.keys().get(0);
    }
    return operation instanceof Operation.ChannelOperation other ? other.channel() : UNNAMED_HOLDER;
  }

  private static @Nullable String describeExcess(Operation operation, byte @Nullable [] bundle) {
    boolean isCall = operation instanceof Operation.Transact;
    int payloadBytes = operation.getPayloadBytes();
    int maxBytes = isCall ? Limits.MAX_CALL_BYTES : Limits.MAX_VALUE_BYTES;
    if (payloadBytes > maxBytes) {
      return describeExcess(isCall ? "call" : "value", payloadBytes, maxBytes);
    }
    return bundle != null && bundle.length > Limits.MAX_BUNDLE_BYTES
        ? describeExcess("bundle", bundle.length, Limits.MAX_BUNDLE_BYTES)
        : null;
  }

  private static String describeExcess(String subject, int byteCount, int maxBytes) {
    return "the encoded " + subject + " has " + byteCount + " bytes; the limit is " + maxBytes;
  }

  public ClientMemoryBudget getBudget() {
    return commands.budget;
  }

  /** Reads an atom or a ref, linearizably. */
  public void read(ObjectName name, long timeoutNanos, ReadHandler handler) {
    read(name, ClientMessage.Query.NO_CUT, timeoutNanos, handler);
  }

  /** Reads an atom or a ref in the snapshot of {@code cutId}. */
  public void read(ObjectName name, long cutId, long timeoutNanos, ReadHandler handler) {
    commands.addBounded(new Read(commands, name, cutId, timeoutNanos, handler), name, 0);
  }

  /** Opens a snapshot for the random {@code holderId}. Close it also if this fails. */
  public void openSnapshot(long holderId, long ttlMillis, long timeoutNanos, CutHandler handler) {
    commands.addBounded(
        new SnapshotOpening(commands, holderId, ttlMillis, timeoutNanos, handler),
        UNNAMED_HOLDER,
        0);
  }

  public void closeSnapshot(long holderId, long timeoutNanos) {
    for (int shard = 0; shard < getShardCount(); shard++) {
      commands.addBounded(
          new SnapshotClosing(commands, shard, holderId, timeoutNanos), UNNAMED_HOLDER, 0);
    }
  }

  /** Reads one page of a scan. Its shard must be below {@link #getShardCount}. */
  public void readPage(PageRequest request, long timeoutNanos, PageHandler handler) {
    commands.addBounded(
        new PageRead(commands, request, timeoutNanos, handler),
        UNNAMED_HOLDER,
        request.prefix().length);
  }

  /**
   * Takes one value, waiting without a timeout. Takes on one channel are served in order. A
   * cancellation waits for the shard if the take was sent, and the take may get a value instead.
   */
  public Cancellable take(ObjectName channel, TakeHandler handler) {
    if (TopicName.isSubscription(channel)) {
      return subscriptions.startTake(channel, handler);
    }
    return startTake(new Take(commands, channel, /* precedesTransactions= */ true, handler));
  }

  /** Opens a window of size 0. The puts of later transactions follow its first demand. */
  public ConsumerWindow openWindow(ObjectName channel, WindowHandler handler) {
    if (TopicName.isSubscription(channel)) {
      return subscriptions.openWindow(channel, handler);
    }
    DeliveryWindow window = new DeliveryWindow(commands, channel, handler);
    commands.addCharged(window, commands.budget.requests.forHolder(channel), 0);
    return window;
  }

  private Cancellable startTake(Take take) {
    commands.addTake(take, take.channel);
    return take;
  }

  /** Takes one value if the channel has one. After an unknown outcome, any value is redelivered. */
  public void poll(ObjectName channel, long timeoutNanos, TakeHandler handler) {
    if (TopicName.isSubscription(channel)) {
      new SubscriptionPoll(this, channel, listSources(channel), timeoutNanos, handler)
          .pollNextFeed();
      return;
    }
    commands.addTake(new Poll(commands, channel, timeoutNanos, handler), channel);
  }

  /** Implements {@link Selection.Clause#checkEmptiness} for a take. */
  public CompletableFuture<Boolean> checkEmptiness(ObjectName channel) {
    EmptinessCheck check = new EmptinessCheck(commands, channel);
    commands.addBounded(check, channel, 0);
    return check.isEmpty;
  }

  /** Returns the channels that a take from {@code handle} can use, in the order to try them. */
  public List<ObjectName> listSources(ObjectName handle) {
    return TopicName.isSubscription(handle) ? subscriptions.listFeeds(handle) : List.of(handle);
  }

  /**
   * Tells {@code handler} what the end of {@code feed}, a source of {@code subscription}, means for
   * a take. {@link TakeHandler#handleEmpty} means that it should start again.
   */
  public void checkFeed(
      ObjectName subscription, ObjectName feed, long timeoutNanos, TakeHandler handler) {
    SubscriptionCheck.checkFeed(this, subscription, feed, timeoutNanos, handler);
  }

  /**
   * Implements {@link Selection.Clause#start} for a take. {@code handler} is called only if the
   * clause wins, on any thread. The timeout applies to each round trip.
   */
  public boolean startTakeClause(
      Selection selection, ObjectName channel, long timeoutNanos, TakeHandler handler) {
    return new TakeClause(commands, selection, channel, timeoutNanos, handler).start();
  }

  /** Like {@link #startTakeClause}, for a put. */
  public boolean startPutClause(
      Selection selection, ObjectName channel, long timeoutNanos, PutReservation.Handler handler) {
    return new PutClause(this, commands, selection, channel, timeoutNanos, handler).start();
  }

  /** Reserves room for one value; waits for room only if {@code canPark}. */
  public Cancellable reserve(
      ObjectName channel, boolean canPark, long timeoutNanos, PutReservation.Handler handler) {
    PutReservation reservation =
        new PutReservation(commands, router, channel, canPark, timeoutNanos, handler);
    commands.addBounded(reservation.request, channel, 0);
    return reservation;
  }

  /** Watches an atom or a ref. The timeout applies until {@link WatchHandler#handleStart}. */
  public Cancellable watch(ObjectName name, long timeoutNanos, WatchHandler handler) {
    return watch(name, null, timeoutNanos, handler);
  }

  /** As {@link #watch(ObjectName, long, WatchHandler)}; an object of another kind is absent. */
  public Cancellable watch(
      ObjectName name, @Nullable ObjectKind kind, long timeoutNanos, WatchHandler handler) {
    WatchCursor watch = new WatchCursor(commands, name, kind, timeoutNanos, handler);
    commands.addBounded(watch, name, 0);
    return watch;
  }

  /** Tells {@code handler} when the watches of {@code name} have handled all earlier commits. */
  public void awaitWatchEvents(ObjectName name, long timeoutNanos, ResultHandler handler) {
    commands.add(new WatchBarrier(commands, name, timeoutNanos, handler));
  }

  /** Runs {@code task} on the event loop after {@code delayNanos}. */
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  /** Closes all connections, as a network failure does; the future has their number. */
  public CompletableFuture<Integer> closeConnections(String reason) {
    return CompletableFuture.supplyAsync(() -> router.pool.closeConnections(reason), loop);
  }

  /** Ends all sessions as {@link ClientShutdown} describes, and disconnects, within two seconds. */
  public CompletableFuture<Void> close() {
    if (!closed.isDone()) {
      loop.execute(this::startClosing);
    }
    return closed;
  }

  private void startCommand(ClientCommand command) {
    if (router.isClosing()) {
      command.fail(CLOSED);
    } else if (router.getShards().isEmpty()) {
      earlyCommands.add(command);
    } else {
      router.startCommand(command);
    }
  }

  private void handleProgress() {
    while (!earlyCommands.isEmpty()) {
      router.startCommand(earlyCommands.remove());
    }
    connected.complete(null);
    if (router.canFinishClosing()) {
      loop.execute(this::finishClosing);
    }
  }

  private void failConnecting() {
    if (!connected.isDone()) {
      connected.completeExceptionally(new ConnectException(router.pool.describeDisconnection()));
    }
  }

  private void handleTick() {
    if (!isClosed) {
      loop.schedule(ConnectionPool.TICK_NANOS, this::handleTick);
      boolean isHeartbeatDue = ++tickCount % ConnectionPool.TICKS_PER_HEARTBEAT == 0;
      if (isHeartbeatDue) {
        router.forEachSession(session -> session.requests.releaseIfIdle());
      }
      router.forEachSession(ShardSession::confirmWatchEvents);
      router.rerouteTransactions();
      router.unfinishedCalls.handleTick();
      router.pool.handleTick(isHeartbeatDue);
      if (router.pool.hasLastingRefusal()) {
        failRefusedOperations();
      }
    }
  }

  /** The client keeps connecting, and works again once a server accepts it. */
  private void failRefusedOperations() {
    RequestFailure failure =
        new RequestFailure(
            RequestFailure.Kind.CLIENT_REFUSED, router.pool.describeDisconnection(), null);
    router.unfinishedCalls.failAll(failure);
    router.forEachSession(session -> session.failSubscriptions(failure));
    router.getShards().forEach(shard -> shard.failRequests(failure));
  }

  private void scanDeadlines(long now) {
    List<ClientCommand> expired = new ArrayList<>();
    scheduler.removeExpired(earlyCommands, now, expired);
    for (ClientCommand command : expired) {
      command.fail(RequestFailure.createUnavailable(router.pool.describeDisconnection()));
    }
    router.unfinishedCalls.scanDeadlines(now);
    router.getShards().forEach(shard -> shard.scanDeadlines(now));
  }

  private void startClosing() {
    if (router.isClosing()) {
      return;
    }
    commands.drain();
    while (!earlyCommands.isEmpty()) {
      earlyCommands.remove().fail(CLOSED);
    }
    connected.completeExceptionally(new ConnectException(CLOSED.message()));
    subscriptions.failAll(CLOSED);
    router.startClosing(CLOSED);
    loop.schedule(CLOSE_TIMEOUT_NANOS, this::finishClosing);
    handleProgress();
  }

  private void finishClosing() {
    if (!isClosed) {
      isClosed = true;
      router.finishClosing(CLOSED);
      commands.shutDown(CLOSED);
      closed.complete(null);
    }
  }
}
