package lockstep.client.core;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/** Tests with a read whether this client reaches a leader of a shard. Routes can be outdated. */
final class ShardProbe implements ReadHandler {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final boolean failsFast;
  private final Consumer<Boolean> callback;

  private ShardProbe(boolean failsFast, Consumer<Boolean> callback) {
    this.failsFast = failsFast;
    this.callback = callback;
  }

  /** Tells {@code callback}, by {@code deadline}, whether shard {@code shardIndex} has answered. */
  static void startProbe(
      CommandQueue commands,
      Router router,
      int shardIndex,
      boolean failsFast,
      long deadline,
      Consumer<Boolean> callback) {
    ObjectName name =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> ObjectName.of("lockstep-probe/" + index))
            .filter(candidate -> router.getShard(candidate).index == shardIndex)
            .findFirst()
            .orElseThrow();
    Read read = new Read(commands, name, TIMEOUT_NANOS, new ShardProbe(failsFast, callback));
    read.setDeadline(
        commands.scheduler, Math.min(deadline, commands.scheduler.getTime() + TIMEOUT_NANOS));
    read.start(router);
  }

  @Override
  public boolean failsFast() {
    return failsFast;
  }

  @Override
  public void handleObject(@Nullable StoredObject object) {
    callback.accept(true);
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    callback.accept(false);
  }
}
