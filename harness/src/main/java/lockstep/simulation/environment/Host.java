package lockstep.simulation.environment;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.transport.Network;
import org.jspecify.annotations.Nullable;

/** A machine on the {@link SimulatedNetwork}. It runs one process at a time. */
public final class Host {
  /** The listening socket of the current process. */
  record Listener(SimulatedProcess process, Network.Acceptor acceptor) {}

  private final String name;
  final Set<Socket> sockets = new LinkedHashSet<>();

  /** Per destination, the number of faults that drop this host's packets. Never iterated. */
  final Map<Host, Integer> blockCounts = new HashMap<>();

  @Nullable Listener listener;
  boolean dropsOutboundConnections;
  boolean rejectsBlockedConnections;
  boolean dropsInboundConnections;
  boolean isPoweredOn = true;
  long extraDelay;
  long receiveNanosPerByte;
  private @Nullable String clientName;

  Host(String name) {
    this.name = name;
  }

  /** Adds a random delay of up to {@code nanos} to each packet from or to this host. */
  public void setExtraDelay(long nanos) {
    extraDelay = nanos;
  }

  /** Limits the rate at which each connection of this host receives. */
  public void setReceiveRate(long bytesPerSecond) {
    receiveNanosPerByte = Scheduler.SECOND / bytesPerSecond;
  }

  /** Gives the later connections of this host a client's certificate. */
  public void setClientName(String clientName) {
    this.clientName = clientName;
  }

  /** Returns null for a host without a certificate, which servers trust as they do without TLS. */
  public @Nullable String getClientName() {
    return clientName;
  }

  /** Returns the connections that are open on this host. */
  public List<Socket> getSockets() {
    return new ArrayList<>(sockets);
  }

  /** Makes this host's connection attempts on a blocked path fail with a refusal, not a timeout. */
  public void setRejectsBlockedConnections(boolean isRejecting) {
    rejectsBlockedConnections = isRejecting;
  }

  boolean canReach(Host destination) {
    return destination.isPoweredOn
        && (blockCounts.isEmpty() || !blockCounts.containsKey(destination));
  }

  @Override
  public String toString() {
    return name;
  }

  /** Makes new connections in one direction time out, as a firewall does. */
  public void dropConnections(boolean isOutbound) {
    dropsOutboundConnections = isOutbound;
    dropsInboundConnections = !isOutbound;
  }
}
