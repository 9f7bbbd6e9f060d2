package lockstep.benchmark.delay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Forwards one direction of a connection, and its closure, through a {@link DelayLine}. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the destination.
final class DelayedForwarder extends ChannelInboundHandlerAdapter {
  /** Reading pauses at this many unwritten bytes, so that a slow receiver blocks its sender. */
  static final int WINDOW_BYTES = 4 << 20;

  private final Channel destination;
  private final DelayLine delayLine;
  private long unwrittenByteCount;

  /** The source, {@code destination} and {@code delayLine} must share one event loop. */
  DelayedForwarder(Channel destination, DelayLine delayLine) {
    this.destination = destination;
    this.delayLine = delayLine;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int byteCount = ((ByteBuf) message).readableBytes();
    addUnwrittenBytes(context.channel(), byteCount);
    delayLine.addAction(
        () ->
            destination
                .writeAndFlush(message)
                .addListener(written -> addUnwrittenBytes(context.channel(), -byteCount)));
  }

  private void addUnwrittenBytes(Channel source, int byteCount) {
    unwrittenByteCount += byteCount;
    source.config().setAutoRead(unwrittenByteCount < WINDOW_BYTES);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    delayLine.addAction(
        () ->
            destination
                .writeAndFlush(Unpooled.EMPTY_BUFFER)
                .addListener(ChannelFutureListener.CLOSE));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
    context.close();
  }
}
