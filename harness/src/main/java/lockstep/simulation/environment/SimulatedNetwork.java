package lockstep.simulation.environment;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.io.Closeable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import lockstep.transport.Address;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;

/** The hosts of a simulation and the paths between them. A host's name is its address. */
public final class SimulatedNetwork {
  private static final long CONNECT_TIMEOUT = 3 * SECOND;
  private static final long SYN_RETRANSMISSION_DELAY = SECOND;
  private static final long MAX_RETRANSMISSION_DELAY = 400 * MILLISECOND;

  final Scheduler scheduler;
  final long socketBufferBytes;
  int maxFrameBytes = Connection.MAX_FRAME_BYTES;
  private final long minLatency;
  private final long maxLatency;
  private final Map<String, Host> hosts = new HashMap<>();
  private final List<Socket> stalledSockets = new ArrayList<>();

  /** Creates a network in which a packet takes up to {@code maxLatency} without a fault. */
  public SimulatedNetwork(Scheduler scheduler, long maxLatency, long socketBufferBytes) {
    this(scheduler, maxLatency / 8, maxLatency, socketBufferBytes);
  }

  /** Creates a network in which a packet takes at least {@code minLatency}. */
  public SimulatedNetwork(
      Scheduler scheduler, long minLatency, long maxLatency, long socketBufferBytes) {
    this.scheduler = scheduler;
    this.minLatency = minLatency;
    this.maxLatency = maxLatency;
    this.socketBufferBytes = socketBufferBytes;
  }

  public void setMaxFrameBytes(int bytes) {
    maxFrameBytes = bytes;
  }

  public Host addHost(String name) {
    Host host = new Host(name);
    hosts.put(name, host);
    return host;
  }

  /** Powers {@code host} on, and returns the network as {@code process} sees it from there. */
  public Network attachProcess(Host host, SimulatedProcess process) {
    host.isPoweredOn = true;
    retransmitStalledPackets();
    process.addKillListener(
        () -> {
          host.listener = null;
          host.getSockets().forEach(socket -> socket.handleProcessEnd(host.isPoweredOn));
        });
    return new Network() {
      @Override
      public void connect(Address address, int lane, EventLoop loop, ConnectionHandler handler) {
        Host target = Objects.requireNonNull(hosts.get(address.host()), address.host());
        new ConnectAttempt(process, host, target, lane, (SimulatedLoop) loop, handler).sendSyn();
      }

      @Override
      public Closeable listen(Address address, Acceptor acceptor) {
        Host.Listener listener = new Host.Listener(process, acceptor);
        host.listener = listener;
        return () -> {
          if (listener.equals(host.listener)) {
            host.listener = null;
          }
        };
      }
    };
  }

  /** Makes {@code host} silent. Call it before killing the process, so that no peer is told. */
  public void powerOff(Host host) {
    host.isPoweredOn = false;
  }

  /** Drops packets from {@code source} to {@code destination} until {@link #unblockPath}. */
  public void blockPath(Host source, Host destination) {
    source.blockCounts.merge(destination, 1, Integer::sum);
  }

  public void unblockPath(Host source, Host destination) {
    source.blockCounts.computeIfPresent(destination, (host, count) -> count > 1 ? count - 1 : null);
    retransmitStalledPackets();
  }

  void addStalledSocket(Socket socket) {
    stalledSockets.add(socket);
  }

  private void retransmitStalledPackets() {
    stalledSockets.removeIf(
        socket ->
            socket.retransmit(scheduler.drawLogUniform(MICROSECOND, MAX_RETRANSMISSION_DELAY)));
  }

  long drawLatency(Host source, Host destination) {
    SplittableRandom random = scheduler.getRandom();
    long latency = random.nextLong(minLatency, maxLatency);
    long extraDelay = source.extraDelay + destination.extraDelay;
    return extraDelay == 0 ? latency : latency + random.nextLong(extraDelay);
  }

  private final class ConnectAttempt {
    private final SimulatedProcess process;
    private final Host source;
    private final Host target;
    private final int lane;
    private final SimulatedLoop loop;
    private final ConnectionHandler handler;
    private final long deadline = scheduler.getTime() + CONNECT_TIMEOUT;

    ConnectAttempt(
        SimulatedProcess process,
        Host source,
        Host target,
        int lane,
        SimulatedLoop loop,
        ConnectionHandler handler) {
      this.process = process;
      this.source = source;
      this.target = target;
      this.lane = lane;
      this.loop = loop;
      this.handler = handler;
    }

    void sendSyn() {
      scheduler.schedule(2 * drawLatency(source, target), this::completeHandshake);
    }

    private void completeHandshake() {
      Host.Listener listener = target.listener;
      if (!process.isAlive()) {
        return;
      }
      if (scheduler.getTime() >= deadline) {
        loop.addSocketEvent(() -> handler.handleClose("connection timed out"));
      } else if (source.rejectsBlockedConnections && source.blockCounts.containsKey(target)) {
        loop.addSocketEvent(() -> handler.handleClose("connection refused"));
      } else if (!source.canReach(target)
          || !target.canReach(source)
          || source.dropsOutboundConnections
          || target.dropsInboundConnections) {
        scheduler.schedule(SYN_RETRANSMISSION_DELAY, this::sendSyn);
      } else if (listener == null) {
        loop.addSocketEvent(() -> handler.handleClose("connection refused"));
      } else {
        Network.Acceptor acceptor = listener.acceptor();
        SimulatedLoop acceptingLoop = (SimulatedLoop) acceptor.selectLoop(lane);
        Socket connecting = new Socket(SimulatedNetwork.this, source, loop, lane);
        Socket accepted = new Socket(SimulatedNetwork.this, target, acceptingLoop, lane);
        Socket.connectPair(connecting, accepted);
        loop.addSocketEvent(
            () -> {
              connecting.open(handler);
            });
        acceptingLoop.addSocketEvent(
            () -> accepted.open(acceptor.createHandler(lane, acceptingLoop)));
      }
    }
  }
}
