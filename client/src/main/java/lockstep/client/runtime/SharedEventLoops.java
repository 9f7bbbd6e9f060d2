package lockstep.client.runtime;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.transport.NettyEventLoop;

/**
 * The I/O threads of all clients in this JVM. Clients that share one also share its wake-ups. A
 * thread ends when its last client is closed.
 */
public final class SharedEventLoops {
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  /** From 8 cores there are at least two, because one limits the rate of asynchronous calls. */
  private static final int MAX_LOOP_COUNT =
      Math.max(Math.max(1, PROCESSOR_COUNT / 8), Math.min(2, PROCESSOR_COUNT / 4));

  private static final Map<NettyEventLoop, Integer> CLIENT_COUNTS = new LinkedHashMap<>();

  private SharedEventLoops() {}

  private static NettyEventLoop createLoop() {
    NettyEventLoop loop =
        new NettyEventLoop(
            "lockstep-client", NettyEventLoop.DEFAULT_STACK_BYTES, UncaughtErrors::reportError);
    CycleHandOff.install(loop);
    return loop;
  }

  /** Returns the loop with the fewest clients, for one more. */
  public static synchronized NettyEventLoop acquire() {
    NettyEventLoop loop =
        CLIENT_COUNTS.size() < MAX_LOOP_COUNT
            ? createLoop()
            : Collections.min(CLIENT_COUNTS.entrySet(), Map.Entry.comparingByValue()).getKey();
    CLIENT_COUNTS.merge(loop, 1, Integer::sum);
    return loop;
  }

  /** Runs {@code task} without starting a thread: on a loop, or here if no client is open. */
  static void executeOnAnyLoop(Runnable task) {
    synchronized (SharedEventLoops.class) {
      if (!CLIENT_COUNTS.isEmpty()) {
        CLIENT_COUNTS.keySet().iterator().next().execute(task);
        return;
      }
    }
    task.run();
  }

  public static void release(NettyEventLoop loop) {
    if (removeClient(loop)) {
      CycleHandOff.uninstall(loop);
      loop.close();
    }
  }

  /** Returns whether that was the last client of {@code loop}. */
  private static synchronized boolean removeClient(NettyEventLoop loop) {
    return CLIENT_COUNTS.computeIfPresent(loop, (unused, count) -> count == 1 ? null : count - 1)
        == null;
  }
}
