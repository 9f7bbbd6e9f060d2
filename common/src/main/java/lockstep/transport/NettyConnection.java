package lockstep.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.DecoderException;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLException;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The last handler of a channel's pipeline: adapts the channel to {@link Connection}. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in channelInactive.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  static final AttributeKey<PendingHandshakes.Handshake> PENDING_HANDSHAKE =
      AttributeKey.valueOf(NettyConnection.class, "pendingHandshake");

  private static final int MIN_READ_BYTES = 2048;
  private static final int INITIAL_READ_BYTES = 16 * 1024;

  /** Allocates each read's buffer, or takes the loop's once no handler keeps a part of a read. */
  private static final class ReadAllocator extends AdaptiveRecvByteBufAllocator {
    @Nullable ReusedBuffer reusedBuffer;

    ReadAllocator() {
      super(MIN_READ_BYTES, INITIAL_READ_BYTES, NettyEventLoop.MAX_READ_BYTES);
    }

    @Override
    @SuppressWarnings("deprecation") // Netty's NIO transport needs no ExtendedHandle.
    public Handle newHandle() {
      return new DelegatingHandle(super.newHandle()) {
        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return reusedBuffer == null ? super.allocate(allocator) : reusedBuffer.acquireBuffer();
        }
      };
    }
  }

  private final Channel channel;
  private final NettyEventLoop loop;
  private final ConnectionHandler handler;
  private final FrameDecoder decoder;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** The first reason for closing, or null while the connection is usable. */
  private final AtomicReference<@Nullable String> closeReason = new AtomicReference<>();

  private volatile @Nullable String peerPrincipal;

  /** A write that fails takes the socket's error, after which a read finds a normal end. */
  private @Nullable String writeFailure;

  private boolean isOpened;
  private boolean isCloseReported;

  NettyConnection(Channel channel, NettyEventLoop loop, ConnectionHandler handler) {
    this.channel = channel;
    this.loop = loop;
    this.handler = handler;
    decoder = new FrameDecoder(MAX_FRAME_BYTES, loop.getFrameBuffer(), handler::handleFrame);
  }

  /** Sets the options of {@code channel}, before its first read. */
  static void configureChannel(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    // After a failed write, the frames that the peer sent before it closed are still to be read.
    channel.config().setAutoClose(false);
    channel.config().setRecvByteBufAllocator(new ReadAllocator().maxMessagesPerRead(4));
  }

  /** Opens the connection, after a TLS handshake if there are {@code credentials}. */
  void start(@Nullable TlsCredentials credentials, boolean isAccepted) {
    if (credentials == null) {
      channel.config().<ReadAllocator>getRecvByteBufAllocator().reusedBuffer = loop.readBuffer;
      open(null);
    } else {
      TlsPeerVerifier.startHandshake(channel, this, loop, credentials, isAccepted);
    }
  }

  /** Tells the handler that the connection is open. Called on the loop. */
  void open(@Nullable String principal) {
    if (!isClosed()) {
      peerPrincipal = principal;
      isOpened = true;
      loop.runTask(() -> handler.handleOpen(this));
    }
  }

  boolean isClosed() {
    return closeReason.get() != null;
  }

  boolean isOpened() {
    return isOpened;
  }

  @Override
  public void send(byte[] frame, int length) {
    if (length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame length " + length + " exceeds the limit of " + MAX_FRAME_BYTES + " bytes");
    }
    if (isClosed() || loop.getExecutor().isShutdown()) {
      return;
    }
    boolean isOnLoop = loop.isCurrentThread();
    int frameBytes = FrameDecoder.HEADER_BYTES + length;
    // A socket that is backed up would keep the whole reused buffer for each frame.
    ByteBuf buffer =
        isOnLoop && frameBytes <= loop.writeBuffer.capacity && queuedBytes.get() == 0
            ? loop.writeBuffer.acquireBuffer()
            : channel.alloc().directBuffer(frameBytes);
    buffer.writeInt(length).writeBytes(frame, 0, length);
    queuedBytes.addAndGet(length);
    if (isOnLoop) {
      writeFrame(buffer, length);
      return;
    }
    try {
      loop.getExecutor().execute(() -> writeFrame(buffer, length));
    } catch (RejectedExecutionException terminated) {
      buffer.release();
    }
  }

  /** Writes at once, because each sender has already packed a cycle's messages into its frame. */
  private void writeFrame(ByteBuf buffer, int length) {
    channel
        .writeAndFlush(buffer)
        .addListener(
            write -> {
              queuedBytes.addAndGet(-length);
              // A socket error fails all later writes too. Any other would leave a gap.
              if (write.cause() instanceof IOException failure) {
                writeFailure =
                    Objects.requireNonNullElseGet(writeFailure, () -> describeFailure(failure));
              } else if (!write.isSuccess()) {
                close(describeFailure(write.cause()));
              }
            });
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  @Override
  public void setReadingPaused(boolean isPaused) {
    // Netty applies a change from another thread later, possibly after a newer one from the loop.
    if (loop.isCurrentThread()) {
      channel.config().setAutoRead(!isPaused);
    } else {
      loop.execute(() -> setReadingPaused(isPaused));
    }
  }

  @Override
  public @Nullable String getPeerPrincipal() {
    return peerPrincipal;
  }

  @Override
  public String getPeerIpAddress() {
    return getPeerIpAddress(channel);
  }

  static String getPeerIpAddress(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getAddress().getHostAddress()
        : "";
  }

  @Override
  public void finishHandshake() {
    channel.attr(PENDING_HANDSHAKE).get().finish();
  }

  @Override
  public void close() {
    close("closed locally");
  }

  /** Closes the channel and reports {@code reason}, unless it is already closed. */
  void close(String reason) {
    if (closeReason.compareAndSet(null, reason)) {
      // A task of its own, so that it follows queued writes and no handler is entered twice.
      loop.execute(
          () -> {
            if (channel.isRegistered()) {
              channel.flush().close();
            } else {
              channel.unsafe().closeForcibly();
            }
            reportClose();
          });
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    loop.countEvent();
    ByteBuf input = (ByteBuf) message;
    try {
      if (!isOpened) {
        close("data arrived before the TLS handshake was complete");
      }
      while (input.isReadable() && !isClosed()) {
        decoder.decodeNext(input);
      }
      if (decoder.getPartialFrameBytes() > 0 && !isClosed()) {
        handler.handlePartialFrame(decoder.getPartialFrameBytes());
      }
    } catch (MalformedDataException malformed) {
      if (decoder.isTlsMismatch()) {
        closeAsRefused("the server requires TLS: connect with a credential file");
      } else {
        close("malformed frame: " + malformed.getMessage());
      }
    } catch (Throwable failure) {
      close("the frame handler failed: " + failure);
      loop.reportFailure(failure);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeReason.compareAndSet(null, Objects.requireNonNullElse(writeFailure, "closed by the peer"));
    reportClose();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException && cause.getCause() instanceof SSLException tlsFailure) {
      closeAsRefused("TLS failed: " + describeFailure(tlsFailure));
    } else {
      close(describeFailure(cause));
    }
  }

  /** Closes for a TLS failure that another attempt would repeat. Runs on the loop. */
  void closeAsRefused(String reason) {
    if (!isClosed()) {
      loop.runTask(handler::handleTlsRefusal);
    }
    close(reason);
  }

  private void reportClose() {
    if (!isCloseReported) {
      isCloseReported = true;
      loop.runTask(() -> handler.handleClose(Objects.requireNonNull(closeReason.get())));
    }
  }

  static String describeFailure(Throwable failure) {
    if (failure instanceof ClosedChannelException) {
      return "the connection was closed";
    }
    return Objects.requireNonNullElseGet(failure.getMessage(), failure::toString);
  }
}
