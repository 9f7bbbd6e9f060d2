package lockstep.admin.client;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.Limits;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** A connection that carries one request and its reply. Runs on one event loop. */
final class AdminExchange implements ConnectionHandler {
  private static final Codec<Handshake> HANDSHAKE_CODEC = Codec.of(Handshake.class);
  private static final Codec<HandshakeReply> HANDSHAKE_REPLY_CODEC = Codec.of(HandshakeReply.class);
  private static final Codec<AdminRequest> REQUEST_CODEC = Codec.of(AdminRequest.class);
  private static final Codec<AdminReply> REPLY_CODEC = Codec.of(AdminReply.class);

  private final byte[] request;
  private final CompletableFuture<AdminReply> reply = new CompletableFuture<>();
  private @Nullable Connection connection;
  private boolean isAccepted;

  AdminExchange(AdminRequest request) {
    this.request = REQUEST_CODEC.encode(request);
  }

  CompletableFuture<AdminReply> getReply() {
    return reply;
  }

  @Override
  public void handleOpen(Connection opened) {
    connection = opened;
    if (reply.isDone()) {
      opened.close();
      return;
    }
    byte[] handshake =
        HANDSHAKE_CODEC.encode(
            new Handshake(Limits.PROTOCOL_VERSION, Handshake.Role.ADMINISTRATOR, 0));
    opened.send(handshake, handshake.length);
    opened.send(request, request.length);
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    byte[] message = Arrays.copyOf(frame, length);
    if (isAccepted) {
      reply.complete(REPLY_CODEC.decode(message));
      closeConnection();
    } else if (HANDSHAKE_REPLY_CODEC.decode(message) instanceof HandshakeReply.Refused refused) {
      fail(refused.reason());
    } else {
      isAccepted = true;
    }
  }

  @Override
  public void handleClose(String reason) {
    fail(reason);
  }

  /** Ends the exchange with {@code reason}, unless it has ended. */
  void fail(String reason) {
    if (!reply.isDone()) {
      reply.completeExceptionally(new IOException(reason));
      closeConnection();
    }
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
    }
  }
}
