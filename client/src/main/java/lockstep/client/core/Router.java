package lockstep.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import lockstep.client.connection.ConnectionPool;
import lockstep.client.connection.ServerConnection;
import lockstep.client.session.ClientCommand;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.LoopAction;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.PoolHint;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ShardMap;
import lockstep.protocol.ShardRoute;
import lockstep.transport.Address;
import lockstep.transport.Network;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Directs operations and server messages to their shards. */
final class Router implements ConnectionPool.Listener {
  private final CommandQueue commands;
  private final RandomGenerator random;
  private final Runnable progressListener;
  private final OriginHints originHints = new OriginHints();
  private final PoolCache poolCache = new PoolCache();
  final ConnectionPool pool;
  final UnfinishedCalls unfinishedCalls;
  final CallList calls = new CallList();

  /** Empty until a server has described the cluster. */
  private final List<ShardClient> shards = new ArrayList<>();

  /** The sessions that have ever had a put or a take, which a transaction may have to follow. */
  final List<ShardSession> orderingSessions = new ArrayList<>();

  /** It has no shard before the first cluster view. */
  private ShardMap shardMap = new ShardMap(0);

  /** The shard that gets transactions with no predicted key, while it is reachable. */
  private int defaultShardIndex;

  /** Null until the client closes. */
  private @Nullable ClientShutdown shutdown;

  /** {@code progressListener} runs when a connection is ready, a read ends or a session ends. */
  Router(
      CommandQueue commands,
      Network network,
      List<Address> seeds,
      RandomGenerator random,
      Runnable progressListener) {
    this.commands = commands;
    this.random = random;
    this.progressListener = progressListener;
    this.unfinishedCalls = new UnfinishedCalls(this, commands.scheduler);
    this.pool = new ConnectionPool(commands.scheduler.loop, network, seeds, random, this);
  }

  boolean isClosing() {
    return shutdown != null;
  }

  void startClosing(RequestFailure failure) {
    shutdown = new ClientShutdown(this, commands.scheduler, failure, progressListener);
    shutdown.start();
  }

  /** Returns whether the client is closing, and has nothing left to wait for. */
  boolean canFinishClosing() {
    return isClosing() && calls.isEmpty() && shards.stream().noneMatch(ShardClient::isInUse);
  }

  /** Fails all that is left. */
  void finishClosing(RequestFailure failure) {
    unfinishedCalls.failAll(failure);
    Objects.requireNonNull(shutdown).finish();
    shards.forEach(shard -> shard.failRequests(failure));
    pool.close();
  }

  void removeCall(CallRequest call) {
    calls.removeCall(call);
    if (shutdown != null) {
      shutdown.handleCallEnded(call);
    }
  }

  List<ShardClient> getShards() {
    return shards;
  }

  void forEachSession(Consumer<ShardSession> action) {
    for (ShardClient shard : shards) {
      ShardSession session = shard.findSession();
      if (session != null) {
        action.accept(session);
      }
    }
  }

  ShardClient getShard(ObjectName name) {
    return shards.get(shardMap.getOwner(name));
  }

  boolean isKnownToHaveMoved(ObjectName name) {
    return poolCache.findPool(name) != PoolCache.NO_POOL;
  }

  @Nullable ShardClient findShardWithOutage() {
    return shards.stream().filter(ShardClient::hasOutage).findFirst().orElse(null);
  }

  /** Requires the shard count to be known. */
  void startCommand(ClientCommand command) {
    if (command instanceof CallRequest call) {
      call.start();
    } else if (command instanceof Request request) {
      submitRequest(request);
    } else if (command instanceof RoutedCommand routed) {
      routed.start(this);
    } else {
      ((LoopAction) command).runTask();
    }
  }

  /** Submits an operation other than a transaction. */
  void submitRequest(Request request) {
    Operation operation = request.getOperation();
    Operation.ChannelOperation use = operation.asChannelOperation();
    if (use != null) {
      getShard(use.channel()).getSession().channels.submit(use.channel(), request);
    } else {
      ObjectName name =
          operation instanceof Operation.Watch watch
              ? watch.name()
              : ((Operation.Unwatch) operation).name();
      getShard(name).getSession().requests.submit(request);
    }
  }

  /** A watched key is read at its home, where the reply follows the events. */
  ShardClient selectReadShard(ObjectName name) {
    ShardClient home = getShard(name);
    ShardClient keyPool = findUsablePool(poolCache.findPool(name));
    if (keyPool == null) {
      return home;
    }
    ShardSession session = home.findSession();
    return session != null && session.watches.isWatching(name) ? home : keyPool;
  }

  /** Sends {@code read} to the home of its key, because its pool lacks that or has an outage. */
  void redirectRead(Read read) {
    poolCache.removeObject(read.name);
    read.submitToShard(this);
  }

  private @Nullable ShardClient findUsablePool(int index) {
    ShardClient shard = index == PoolCache.NO_POOL ? null : shards.get(index);
    return shard != null && shard.isReachable() && !shard.hasOutage() ? shard : null;
  }

  /**
   * The ordered calls on a key all go to its home, which keeps their order across moves. A
   * channel's shard gets the request only if no atom or ref is predicted: it is a hot spot already.
   */
  ShardClient selectOrigin(Operation.Transact transact) {
    List<ObjectName> keys = transact.keys();
    ShardClient keyPool =
        transact.isOrdered() ? null : findUsablePool(poolCache.findPool(transact));
    if (keyPool != null) {
      return keyPool;
    } else if (!keys.isEmpty()) {
      ShardClient hinted = getShard(originHints.selectKey(transact.call().bundleId(), keys));
      return hinted.isReachable() ? hinted : getShard(keys.get(0));
    } else if (!transact.putChannels().isEmpty()) {
      return getShard(transact.putChannels().get(0));
    } else if (!transact.deliveries().isEmpty()) {
      return getShard(transact.deliveries().get(0).channel());
    }
    return selectDefaultShard();
  }

  private ShardClient selectDefaultShard() {
    for (int count = shards.size(); count > 0; count--) {
      ShardClient shard = shards.get(defaultShardIndex);
      if (shard.isReachable() && !shard.hasOutage()) {
        break;
      }
      defaultShardIndex = (defaultShardIndex + 1) % shards.size();
    }
    return shards.get(defaultShardIndex);
  }

  /** Returns a shard without an outage, if possible that of a key of {@code transact}. */
  ShardClient selectOtherOrigin(Operation.Transact transact) {
    for (ObjectName key : transact.keys()) {
      if (!getShard(key).hasOutage()) {
        return getShard(key);
      }
    }
    return selectDefaultShard();
  }

  /** Moves unsent transactions, and the reads of a pool, away from the shards with an outage. */
  void rerouteTransactions() {
    for (ShardClient shard : shards) {
      if (!shard.hasOutage()) {
        continue;
      }
      shard
          .removeReads(read -> read.isLive() && !shard.equals(getShard(read.name)))
          .forEach(this::redirectRead);
      ShardSession session = shard.findSession();
      if (session != null) {
        for (CallRequest request : session.listUnsentCalls()) {
          if (request.isUnsent() && request.canLeaveOrigin(shard)) {
            request.leaveHolder();
            request.submitToShard();
          }
        }
      }
    }
  }

  @Override
  public boolean needsNode(int nodeId) {
    return shards.stream().anyMatch(shard -> shard.needsNode(nodeId));
  }

  @Override
  public void handleMessage(ServerConnection source, ServerMessage message) {
    if (message instanceof ServerMessage.Reply reply) {
      ShardClient shard = getCheckedShard(reply.shard());
      shard.recordReceipt(reply.receipt());
      shard.handleSessionMessage(source, reply);
    } else if (message instanceof ServerMessage.ReadReply reply) {
      getCheckedShard(reply.shard()).completeRead(reply.readId(), reply.receipt(), reply);
      progressListener.run();
    } else if (message instanceof ServerMessage.ScanReply reply) {
      getCheckedShard(reply.shard()).completeRead(reply.readId(), reply.receipt(), reply);
      progressListener.run();
    } else if (message instanceof ServerMessage.ReadRefused refusal) {
      getCheckedShard(refusal.shard())
          .failRead(refusal.readId(), RequestFailure.createShortage(refusal.reason()));
      progressListener.run();
    } else if (message instanceof ServerMessage.ReadDenied denied) {
      getCheckedShard(denied.shard())
          .failRead(denied.readId(), RequestFailure.createRefused(denied.denial()));
      progressListener.run();
    } else if (message instanceof ServerMessage.WatchDenied denied) {
      getCheckedShard(denied.shard()).handleSessionMessage(source, message);
    } else if (message instanceof ServerMessage.ReadBlocked blocked) {
      getCheckedShard(blocked.shard())
          .failRead(blocked.readId(), RequestFailure.createUnreachable(blocked.unreachableShard()));
      progressListener.run();
    } else if (message instanceof ServerMessage.AttachRefused refusal) {
      getCheckedShard(refusal.shard()).handleAttachRefusal(source, refusal.reason());
    } else if (message instanceof ServerMessage.Committed committed) {
      getCheckedShard(committed.shard()).recordReceipt(committed.receipt());
    } else if (message instanceof ServerMessage.Delivered delivered) {
      getCheckedShard(delivered.shard()).handleSessionMessage(source, message);
    } else if (message instanceof ServerMessage.WatchEvent event) {
      getCheckedShard(event.shard()).handleSessionMessage(source, message);
    } else if (message instanceof ServerMessage.ChannelDrained drained) {
      getCheckedShard(drained.shard()).handleSessionMessage(source, message);
    } else if (message instanceof ServerMessage.TakerExpired expired) {
      getCheckedShard(expired.shard()).handleSessionMessage(source, message);
    } else if (message instanceof ServerMessage.Attached attached) {
      getCheckedShard(attached.shard()).handleSessionMessage(source, message);
    } else if (message instanceof ServerMessage.Detached detached) {
      getCheckedShard(detached.shard()).handleSessionMessage(source, message);
    } else if (message instanceof ServerMessage.SessionExpired expired) {
      getCheckedShard(expired.shard()).handleSessionMessage(source, message);
      progressListener.run();
    } else if (message instanceof ServerMessage.RouteChanged changed) {
      ShardClient shard = getCheckedShard(changed.route().shard());
      shard.handleRoute(source, changed.route());
      shard.connect();
    } else if (message instanceof ServerMessage.OriginHint hint) {
      originHints.recordHint(hint);
    } else if (message instanceof ServerMessage.PoolHints hints) {
      for (PoolHint hint : hints.hints()) {
        if (hint.pool() != null) {
          getCheckedShard(hint.pool());
        }
        poolCache.recordHint(hint);
      }
    } else if (message instanceof ServerMessage.ReadMoved moved) {
      if (getCheckedShard(moved.shard()).removeRead(moved.readId()) instanceof Read read) {
        redirectRead(read);
      }
    } else if (message instanceof ServerMessage.SnapshotOpened reply) {
      getCheckedShard(reply.shard()).completeRead(reply.readId(), reply.receipt(), reply);
      progressListener.run();
    } else if (message instanceof ServerMessage.SnapshotKeyMoved moved) {
      ShardClient keyPool = getCheckedShard(moved.pool());
      if (getCheckedShard(moved.shard()).removeRead(moved.readId()) instanceof Read read) {
        read.submitTo(keyPool);
      }
    } else if (message instanceof ServerMessage.SnapshotLost lost) {
      getCheckedShard(lost.shard())
          .failRead(lost.readId(), RequestFailure.createSnapshotLost(lost.shard()));
      progressListener.run();
    } else if (message instanceof ServerMessage.NotLeader refusal) {
      getCheckedShard(refusal.shard()).handleRefusal(source);
    } else if (message instanceof ServerMessage.ClusterView view) {
      handleClusterView(source, view);
    }
  }

  private void handleClusterView(ServerConnection source, ServerMessage.ClusterView view) {
    if (shards.isEmpty()) {
      for (int index = 0; index < pool.getShardCount(); index++) {
        shards.add(new ShardClient(index, pool, commands, random, orderingSessions::add));
      }
      shardMap = new ShardMap(shards.size());
      defaultShardIndex = random.nextInt(shards.size());
    }
    for (ShardRoute route : view.routes()) {
      getCheckedShard(route.shard()).handleRoute(source, route);
    }
  }

  ShardClient getCheckedShard(int index) {
    if (index < 0 || index >= shards.size()) {
      throw new MalformedDataException("shard " + index + " is not in 0.." + (shards.size() - 1));
    }
    return shards.get(index);
  }

  @Override
  public void handleConnectionsChanged() {
    if (!shards.isEmpty()) {
      shards.forEach(ShardClient::connect);
      shards.forEach(ShardClient::refuseWaitingCommands);
      progressListener.run();
    }
  }

  @Override
  public void handleClosed(ServerConnection connection) {
    shards.forEach(shard -> shard.handleConnectionClosed(connection));
  }
}
