package lockstep.fault.relay;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;
import lockstep.peer.PeerHello;
import lockstep.protocol.Handshake;
import lockstep.transport.Address;

/** One connection through a {@link Relay}. Its handshake tells which endpoint opened it. */
final class RelayedConnection {
  private static final int PREAMBLE_BYTES = 4;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final long CUT_POLL_NANOS = 5_000_000;

  private final Relay relay;
  private final Socket inbound;
  private final Socket outbound = new Socket();
  private final int nodeId;
  private volatile int initiator = Relay.ADMINISTRATORS;

  RelayedConnection(Relay relay, Socket inbound, int nodeId) {
    this.relay = relay;
    this.inbound = inbound;
    this.nodeId = nodeId;
  }

  /** Returns when the connection has ended. */
  void forwardTo(Address serverAddress) {
    try {
      inbound.setTcpNoDelay(true);
      outbound.setTcpNoDelay(true);
      byte[] opening = readOpening();
      if (awaitPassage(initiator, nodeId)) {
        outbound.connect(new InetSocketAddress(serverAddress.host(), serverAddress.port()));
        outbound.getOutputStream().write(opening);
        Relay.startThread(() -> copyData(outbound, inbound, nodeId, initiator));
        copyData(inbound, outbound, initiator, nodeId);
      }
    } catch (IOException endpointDown) {
      close();
    }
  }

  /** Reads and returns the bytes that identify the initiator. */
  private byte[] readOpening() throws IOException {
    DataInputStream input = new DataInputStream(inbound.getInputStream());
    ByteArrayOutputStream opening = new ByteArrayOutputStream();
    DataOutputStream copy = new DataOutputStream(opening);
    copy.write(input.readNBytes(PREAMBLE_BYTES));
    initiator =
        switch (Handshake.CODEC.decode(copyFrame(input, copy)).role()) {
          case CLIENT -> Relay.CLIENTS;
          case ADMINISTRATOR, MONITOR -> Relay.ADMINISTRATORS;
          case NODE -> relay.identifySender(PeerHello.CODEC.decode(copyFrame(input, copy)), nodeId);
        };
    return opening.toByteArray();
  }

  private static byte[] copyFrame(DataInputStream input, DataOutputStream output)
      throws IOException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    output.writeInt(frame.length);
    output.write(frame);
    return frame;
  }

  private void copyData(Socket from, Socket to, int source, int destination) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        if (!awaitPassage(source, destination)) {
          relay.addDiscardedBytes(count);
          return;
        }
        to.getOutputStream().write(buffer, 0, count);
        if (source == Relay.CLIENTS) {
          relay.addClientBytes(nodeId, count);
        }
      }
    } catch (IOException reset) {
      // Passed on as a closure.
    }
    if (awaitPassage(source, destination)) {
      close();
    }
  }

  /** Waits while the direction is cut. Returns false if the connection was closed meanwhile. */
  private boolean awaitPassage(int source, int destination) {
    while (relay.isBlocked(source, destination) && !inbound.isClosed()) {
      LockSupport.parkNanos(CUT_POLL_NANOS);
    }
    return !inbound.isClosed();
  }

  boolean isBlockedBy(Relay.Cut cut) {
    return initiator != Relay.ADMINISTRATORS
        && (cut.blocksTraffic(initiator, nodeId) || cut.blocksTraffic(nodeId, initiator));
  }

  void close() {
    try (outbound) {
      inbound.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
