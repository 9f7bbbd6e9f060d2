package lockstep.admin.client;

import java.security.SecureRandom;
import java.util.random.RandomGenerator;
import lockstep.transport.EventLoop;
import lockstep.transport.NettyEventLoop;
import lockstep.transport.Network;

/** All that a {@link ClusterAdmin} uses of its process. {@code onClose} stops {@code loop}. */
public record AdminEnvironment(
    Network network,
    EventLoop loop,
    BlockingClock clock,
    RandomGenerator random,
    Runnable onClose) {

  static AdminEnvironment createDefault(Network network) {
    NettyEventLoop loop =
        new NettyEventLoop(
            "lockstep-admin", NettyEventLoop.DEFAULT_STACK_BYTES, Throwable::printStackTrace);
    return new AdminEnvironment(
        network, loop, BlockingClock.SYSTEM, new SecureRandom(), loop::close);
  }
}
