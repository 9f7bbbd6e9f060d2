package lockstep.simulation.workload;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.ReplyRun;
import lockstep.protocol.ServerMessage;
import lockstep.transport.Address;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import lockstep.wire.WireReader;

/** The network of one client. It counts the expiries of a taker that the servers report. */
final class TakerExpiryCounter implements Network {

  private record SessionKey(int shard, long sessionId) {}

  private final Network delegate;
  private final Map<SessionKey, Long> epochsBySession = new HashMap<>();
  private final Map<Integer, Integer> expiryCountsByShard = new HashMap<>();

  TakerExpiryCounter(Network delegate) {
    this.delegate = delegate;
  }

  int getExpiryCount(int shard) {
    return expiryCountsByShard.getOrDefault(shard, 0);
  }

  private void recordEpoch(int shard, long sessionId, long epoch) {
    Long previousEpoch = epochsBySession.put(new SessionKey(shard, sessionId), epoch);
    if (previousEpoch != null && previousEpoch != epoch) {
      expiryCountsByShard.merge(shard, 1, Integer::sum);
    }
  }

  @Override
  public void connect(Address address, int lane, EventLoop loop, ConnectionHandler handler) {
    delegate.connect(address, lane, loop, new CountingHandler(handler));
  }

  @Override
  public Closeable listen(Address address, Acceptor acceptor) throws IOException {
    return delegate.listen(address, acceptor);
  }

  private final class CountingHandler implements ConnectionHandler {
    private final ConnectionHandler handler;
    private final ReplyRun replies = new ReplyRun();
    private boolean hasHandshakeReply;

    CountingHandler(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void handleFrame(byte[] frame, int length) {
      WireReader reader = new WireReader(frame, 0, length);
      if (!hasHandshakeReply) {
        hasHandshakeReply = true;
        var unused = HandshakeReply.CODEC.read(reader);
      }
      while (reader.hasRemaining()) {
        ServerMessage message = replies.read(reader);
        if (message instanceof ServerMessage.Attached attached) {
          recordEpoch(attached.shard(), attached.sessionId(), attached.takerEpoch());
        } else if (message instanceof ServerMessage.TakerExpired expired) {
          recordEpoch(expired.shard(), expired.sessionId(), expired.takerEpoch());
        }
      }
      handler.handleFrame(frame, length);
    }

    @Override
    public void handleOpen(Connection connection) {
      handler.handleOpen(connection);
    }

    @Override
    public void handlePartialFrame(int frameBytes) {
      handler.handlePartialFrame(frameBytes);
    }

    @Override
    public void handleClose(String reason) {
      handler.handleClose(reason);
    }
  }
}
