package lockstep.simulation.cluster;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.util.function.Consumer;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.Limits;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedLoop;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.transport.Address;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.Network;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Sends administrative requests, each on its own connection, from a host that has no faults. */
final class AdminClient {
  private static final long TIMEOUT = 500 * MILLISECOND;
  private static final Codec<Handshake> HANDSHAKE_CODEC = Codec.of(Handshake.class);
  private static final Codec<HandshakeReply> HANDSHAKE_REPLY_CODEC = Codec.of(HandshakeReply.class);
  private static final Codec<AdminRequest> REQUEST_CODEC = Codec.of(AdminRequest.class);
  private static final Codec<AdminReply> REPLY_CODEC = Codec.of(AdminReply.class);

  private final SimulatedLoop loop;
  private final Network network;

  AdminClient(Scheduler scheduler, SimulatedNetwork simulatedNetwork) {
    SimulatedProcess process = new SimulatedProcess(scheduler, "admin", 10 * MICROSECOND);
    loop = process.createLoop();
    network = simulatedNetwork.attachProcess(simulatedNetwork.addHost("admin"), process);
  }

  /** Calls {@code onReply} once: with the reply, or with {@code Refused} if none arrives. */
  void sendRequest(Address address, AdminRequest request, Consumer<AdminReply> onReply) {
    Exchange exchange = new Exchange(request, onReply);
    network.connect(address, 0, loop, exchange);
    loop.schedule(TIMEOUT, () -> exchange.handleClose("timed out"));
  }

  private static final class Exchange implements ConnectionHandler {
    private final AdminRequest request;
    private final Consumer<AdminReply> onReply;
    private @Nullable Connection connection;
    private boolean isAccepted;
    private boolean isFinished;

    Exchange(AdminRequest request, Consumer<AdminReply> onReply) {
      this.request = request;
      this.onReply = onReply;
    }

    @Override
    public void handleOpen(Connection opened) {
      connection = opened;
      if (isFinished) {
        opened.close();
        return;
      }
      byte[] handshake =
          HANDSHAKE_CODEC.encode(
              new Handshake(Limits.PROTOCOL_VERSION, Handshake.Role.ADMINISTRATOR, 0));
      opened.send(handshake, handshake.length);
      byte[] frame = REQUEST_CODEC.encode(request);
      opened.send(frame, frame.length);
    }

    @Override
    public void handleFrame(byte[] frame, int length) {
      WireReader reader = new WireReader(frame, 0, length);
      if (isAccepted) {
        finishExchange(REPLY_CODEC.read(reader));
      } else if (HANDSHAKE_REPLY_CODEC.read(reader) instanceof HandshakeReply.Refused refused) {
        handleClose(refused.reason());
      } else {
        isAccepted = true;
      }
    }

    @Override
    public void handleClose(String reason) {
      finishExchange(new AdminReply.Refused(reason));
    }

    private void finishExchange(AdminReply reply) {
      if (!isFinished) {
        isFinished = true;
        if (connection != null) {
          connection.close();
        }
        onReply.accept(reply);
      }
    }
  }
}
