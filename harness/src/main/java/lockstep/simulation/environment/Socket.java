package lockstep.simulation.environment;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.CredentialRole;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. Frames arrive in order. While the path is blocked they wait, as if
 * retransmitted; they are lost only with the connection.
 */
public final class Socket implements Connection {
  /** These stand for a FIN and an RST in {@link #outgoing} and {@link #incoming}. */
  private static final byte[] END_OF_STREAM = new byte[0];

  private static final byte[] RESET = new byte[0];

  /** Frames are handed over in larger arrays, so that a reader that ignores the length fails. */
  private static final int PADDING_BYTES = 3;

  private static final byte GARBAGE = (byte) 0xA5;

  private final SimulatedNetwork network;
  private final Host host;
  private final SimulatedLoop loop;
  private final int lane;
  private final ArrayDeque<byte[]> outgoing = new ArrayDeque<>();
  private final ArrayDeque<byte[]> incoming = new ArrayDeque<>();
  private final Runnable transmitTask = this::transmitPacket;
  private final Runnable readTask = this::readPacket;
  private @Nullable Socket peer;
  private @Nullable ConnectionHandler handler;
  private long lastArrivalTime;

  /** The number of packets in {@link #outgoing} that found the path blocked. */
  private int stalledCount;

  private long sentFrameCount;
  private long unreadBytes;
  private boolean isReadingPaused;
  private boolean isClosed;

  Socket(SimulatedNetwork network, Host host, SimulatedLoop loop, int lane) {
    this.network = network;
    this.host = host;
    this.loop = loop;
    this.lane = lane;
    host.sockets.add(this);
  }

  static void connectPair(Socket first, Socket second) {
    first.peer = second;
    second.peer = first;
  }

  /** Called on the loop, before any other event of this socket. */
  void open(ConnectionHandler connectionHandler) {
    handler = connectionHandler;
    connectionHandler.handleOpen(this);
  }

  private Socket getPeer() {
    return Objects.requireNonNull(peer);
  }

  public int getLane() {
    return lane;
  }

  public Host getPeerHost() {
    return getPeer().host;
  }

  @Override
  public void send(byte[] frame, int length) {
    if (length > network.maxFrameBytes) {
      throw new IllegalArgumentException(
          "frame length " + length + " exceeds the limit of " + network.maxFrameBytes + " bytes");
    }
    if (!isClosed) {
      byte[] packet = new byte[length + PADDING_BYTES];
      System.arraycopy(frame, 0, packet, 0, length);
      network.scheduler.addToFingerprint(Checksums.computeChecksum(packet, length));
      sentFrameCount++;
      unreadBytes += packet.length;
      sendPacket(packet);
    }
  }

  private void sendPacket(byte[] packet) {
    outgoing.add(packet);
    lastArrivalTime =
        Math.max(lastArrivalTime, network.scheduler.getTime())
            + packet.length * getPeerHost().receiveNanosPerByte;
    scheduleTransmission(0);
  }

  private void scheduleTransmission(long extraDelay) {
    long now = network.scheduler.getTime();
    long delay = extraDelay + network.drawLatency(host, getPeerHost());
    lastArrivalTime = Math.max(lastArrivalTime, now + delay);
    network.scheduler.schedule(lastArrivalTime - now, transmitTask);
  }

  private void transmitPacket() {
    if (outgoing.size() <= stalledCount) {
      return;
    }
    if (stalledCount > 0 || !host.canReach(getPeerHost())) {
      if (stalledCount++ == 0) {
        network.addStalledSocket(this);
      }
      return;
    }
    getPeer().receivePacket(outgoing.remove());
  }

  /** Sends the stalled packets again after {@code delay}; returns false if the path is blocked. */
  boolean retransmit(long delay) {
    if (stalledCount > 0 && !host.canReach(getPeerHost())) {
      return false;
    }
    for (; stalledCount > 0; stalledCount--) {
      scheduleTransmission(delay);
    }
    return true;
  }

  private void receivePacket(byte[] packet) {
    if (!isClosed) {
      incoming.add(packet);
      loop.addSocketEvent(readTask);
    } else if (packet.length > 0) {
      sendPacket(RESET);
    }
  }

  private void readPacket() {
    if (isClosed || isReadingPaused || incoming.isEmpty()) {
      return;
    }
    byte[] packet = incoming.remove();
    if (packet.length == 0) {
      closeLocally(packet == RESET ? "connection reset" : "closed by the peer");
    } else {
      getPeer().unreadBytes -= packet.length;
      Objects.requireNonNull(handler).handleFrame(packet, packet.length - PADDING_BYTES);
      Arrays.fill(packet, GARBAGE);
    }
  }

  @Override
  public long getQueuedBytes() {
    return Math.max(0, unreadBytes - network.socketBufferBytes);
  }

  @Override
  public void setReadingPaused(boolean isPaused) {
    if (isReadingPaused && !isPaused) {
      incoming.forEach(packet -> loop.addSocketEvent(readTask));
    }
    isReadingPaused = isPaused;
  }

  @Override
  public @Nullable String getPeerPrincipal() {
    String name = getPeerHost().getClientName();
    return name == null ? null : CredentialRole.CLIENT.formatPrincipal(name);
  }

  @Override
  public void close() {
    if (!isClosed) {
      for (long excess = getQueuedBytes(); excess > 0 && !outgoing.isEmpty(); ) {
        excess -= dropLastPacket().length;
      }
      closeLocally("closed locally");
      sendPacket(END_OF_STREAM);
    }
  }

  /**
   * Ends the connection and loses a random suffix of the frames in flight. Unless {@code
   * isPeerNotified}, the peer finds out only when it next sends.
   */
  public void reset(boolean isPeerNotified) {
    if (!isClosed) {
      int keptCount = network.scheduler.getRandom().nextInt(outgoing.size() + 1);
      while (outgoing.size() > keptCount) {
        dropLastPacket();
      }
      closeLocally("connection reset");
      if (isPeerNotified) {
        sendPacket(RESET);
      }
    }
  }

  /** A socket that receives anything but the answer to its handshake may have unread data. */
  void handleProcessEnd(boolean isPoweredOn) {
    if (isPoweredOn && getPeer().sentFrameCount <= 1 && getPeer().unreadBytes == 0) {
      close();
    } else {
      reset(isPoweredOn);
    }
  }

  private byte[] dropLastPacket() {
    stalledCount = Math.min(stalledCount, outgoing.size() - 1);
    return outgoing.removeLast();
  }

  private void closeLocally(String reason) {
    isClosed = true;
    incoming.clear();
    host.sockets.remove(this);
    loop.addSocketEvent(() -> Objects.requireNonNull(handler).handleClose(reason));
  }
}
