package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ClientFrame;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ReplyRun;
import lockstep.protocol.ServerMessage;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Socket;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireReader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader's reply that its client's gateway reads late. */
class LateReplyTest {
  private static final class RecordingClient implements ConnectionHandler {
    final List<ServerMessage> messages = new ArrayList<>();
    private Connection connection;
    private HandshakeReply handshakeReply;

    void sendFrame(byte[] frame) {
      connection.send(frame, frame.length);
    }

    @Override
    public void handleOpen(Connection opened) {
      connection = opened;
      sendFrame(
          Handshake.CODEC.encode(new Handshake(FormatVersion.SUPPORTED, Handshake.Role.CLIENT, 0)));
    }

    @Override
    public void handleFrame(byte[] frame, int length) {
      WireReader reader = new WireReader(frame, 0, length);
      if (handshakeReply == null) {
        handshakeReply = HandshakeReply.CODEC.read(reader);
      }
      for (ReplyRun replies = new ReplyRun(); reader.hasRemaining(); ) {
        messages.add(replies.read(reader));
      }
    }

    @Override
    public void handleClose(String reason) {
      throw new AssertionError("the connection ended: " + reason);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isForwardedUnlessAnotherLeaderWasAnnounced(boolean isLeaderReplaced) {
    ScriptedNodes nodes = new ScriptedNodes(5, 1);
    nodes.scheduler.runFor(SECOND);
    SimulatedServer leader = nodes.getLeader(0);
    SimulatedServer gateway = nodes.getPeers(leader).get(3);
    RecordingClient client = new RecordingClient();
    nodes.openConnection(gateway, client);
    nodes.scheduler.runFor(100 * MILLISECOND);
    client.messages.clear();

    List<Socket> sockets =
        gateway.getHost().getSockets().stream()
            .filter(socket -> socket.getPeerHost().equals(leader.getHost()))
            .toList();
    sockets.forEach(socket -> socket.setReadingPaused(true));
    client.sendFrame(
        ClientFrame.encode(
            List.of(new ClientMessage.Read(0, 1, CommitReceipt.NONE, ObjectName.of("a")))));
    nodes.scheduler.runFor(20 * MILLISECOND);
    if (isLeaderReplaced) {
      leader.startOutage(/* isPowerLoss= */ false);
    }
    nodes.scheduler.runFor(50 * MILLISECOND);
    assertThat(client.messages).noneMatch(ServerMessage.ReadReply.class::isInstance);
    assertThat(client.messages)
        .filteredOn(
            message ->
                message instanceof ServerMessage.RouteChanged change
                    && change.route().leader() != null)
        .hasSize(isLeaderReplaced ? 1 : 0);

    sockets.forEach(socket -> socket.setReadingPaused(false));
    nodes.scheduler.runFor(SECOND);
    assertThat(client.messages)
        .filteredOn(ServerMessage.ReadReply.class::isInstance)
        .hasSize(isLeaderReplaced ? 0 : 1);
  }
}
