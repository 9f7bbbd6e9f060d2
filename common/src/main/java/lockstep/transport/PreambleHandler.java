package lockstep.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link Preamble} of an accepted channel, then deregisters the channel from the
 * accepting loop and passes it on. Closes a channel whose preamble is late or invalid.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on a rejected channel.
final class PreambleHandler extends ChannelInboundHandlerAdapter {
  private static final long TIMEOUT_SECONDS = 10;

  /** Takes over a channel that is registered on no loop. */
  interface Receiver {
    /** {@code remainder} holds the bytes that were read after the preamble. */
    void receiveChannel(Channel channel, Preamble preamble, ByteBuf remainder);
  }

  private final boolean usesTls;
  private final Receiver receiver;
  private byte[] received = {};
  private @Nullable Future<?> timeout;

  PreambleHandler(boolean usesTls, Receiver receiver) {
    this.usesTls = usesTls;
    this.receiver = receiver;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    context.read();
  }

  /** Also called for a closed channel, which the timeout would otherwise keep in memory. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    int offset = received.length;
    received = Arrays.copyOf(received, offset + input.readableBytes());
    input.readBytes(received, offset, received.length - offset).release();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (received.length < Preamble.BYTES) {
      context.read();
      return;
    }
    Channel channel = context.channel();
    context.pipeline().remove(this);
    ByteBuf input = Unpooled.wrappedBuffer(received);
    Preamble preamble = Preamble.read(input);
    if (preamble == null) {
      channel.close();
    } else if (preamble.usesTls() != usesTls) {
      // Eight bytes, because a TLS client examines no fewer than five.
      channel.writeAndFlush(Unpooled.copyInt(Preamble.TLS_MISMATCH, 0));
      channel.close();
    } else {
      channel.deregister().addListener(done -> receiver.receiveChannel(channel, preamble, input));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
