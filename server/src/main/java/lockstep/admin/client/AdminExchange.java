package lockstep.admin.client;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.protocol.Handshake;
import lockstep.protocol.HandshakeReply;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.wire.Codec;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/** A connection that carries one request at a time. Runs on one event loop. */
public final class AdminExchange implements ConnectionHandler {
  private static final Codec<AdminRequest> REQUEST_CODEC = Codec.of(AdminRequest.class);
  private static final Codec<AdminReply> REPLY_CODEC = Codec.of(AdminReply.class);

  private final Handshake handshake;
  private byte @Nullable [] unsentRequest;
  private @Nullable CompletableFuture<AdminReply> reply;
  private @Nullable Connection connection;
  private @Nullable String closeReason;
  private boolean isAccepted;
  private volatile ServerFailure.Kind failureKind = ServerFailure.Kind.SILENT;

  /** Connects as an administrator. */
  public AdminExchange() {
    this(Handshake.Role.ADMINISTRATOR, 0);
  }

  /** A {@code clusterId} of 0 accepts a server of any cluster. */
  AdminExchange(Handshake.Role role, long clusterId) {
    handshake = new Handshake(FormatVersion.SUPPORTED, role, clusterId);
  }

  boolean isClosed() {
    return closeReason != null;
  }

  /** Classifies a request that has failed for {@code reason}. Thread-safe. */
  ServerFailure createFailure(String reason) {
    return new ServerFailure(failureKind, reason);
  }

  @Override
  public void handleFirstBytes() {
    failureKind = ServerFailure.Kind.INCOMPLETE;
  }

  /** Sends {@code request} once the connection is open. The previous reply must have arrived. */
  public void sendRequest(AdminRequest request, CompletableFuture<AdminReply> result) {
    reply = result;
    unsentRequest = REQUEST_CODEC.encode(request);
    if (closeReason != null) {
      result.completeExceptionally(new IOException(closeReason));
    } else {
      flushRequest();
    }
  }

  private void flushRequest() {
    if (connection != null && unsentRequest != null) {
      connection.send(unsentRequest, unsentRequest.length);
      unsentRequest = null;
    }
  }

  @Override
  public void handleOpen(Connection opened) {
    connection = opened;
    if (closeReason != null) {
      opened.close();
      return;
    }
    byte[] frame = Handshake.CODEC.encode(handshake);
    opened.send(frame, frame.length);
    flushRequest();
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    byte[] message = Arrays.copyOf(frame, length);
    if (isAccepted) {
      Objects.requireNonNull(reply).complete(REPLY_CODEC.decode(message));
    } else if (HandshakeReply.CODEC.decode(message) instanceof HandshakeReply.Refused refused) {
      handleClose(refused.reason());
    } else {
      isAccepted = true;
    }
  }

  @Override
  public void handleClose(String reason) {
    if (closeReason == null
        && !isAccepted
        && failureKind == ServerFailure.Kind.INCOMPLETE
        && !reason.startsWith(ConnectionHandler.TIMED_OUT)) {
      failureKind = ServerFailure.Kind.REFUSED;
    }
    close(reason);
  }

  /** Closes the connection, and fails the current and all later requests with {@code reason}. */
  void close(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      if (reply != null) {
        reply.completeExceptionally(new IOException(reason));
      }
      if (connection != null) {
        connection.close();
      }
    }
  }
}
