package lockstep.fault.client;

import java.util.List;
import lockstep.wire.Tag;

/** What one client does. The first three end before their start command is answered. */
public sealed interface Activity {
  /** Creates each key. */
  @Tag(0)
  record CreateAll(Keys keys) implements Activity {}

  /** Reads each key once. */
  @Tag(1)
  record ReadAll(Keys keys) implements Activity {}

  /** Puts {@code taskCount} tasks. */
  @Tag(2)
  record PutAll(int channel, int taskCount) implements Activity {}

  /**
   * Sends {@code rate} operations per second in an open loop, each of a random one of {@code
   * kinds}. Reads and swaps use the first of {@code keySets}, and puts use channel 0.
   */
  @Tag(3)
  record Load(int rate, List<OperationKind> kinds, List<Keys> keySets) implements Activity {}

  /**
   * Takes up to {@code concurrency} tasks at a time. One transaction acknowledges a task and writes
   * one of {@code keys}.
   *
   * @param isHolding whether it holds the tasks until {@link ClientCommand.Action#RELEASE}
   */
  @Tag(4)
  record Work(int channel, int concurrency, boolean isHolding, Keys keys) implements Activity {}

  /** Produces and consumes tasks whose handlers fail or hang, and audits them when it stops. */
  @Tag(10)
  record RunWorkQueue() implements Activity {}

  /** Watches each key. */
  @Tag(5)
  record Watch(Keys keys) implements Activity {}

  /**
   * Creates and renews atoms and channels with a TTL. Also scans {@code keys}, which are the only
   * names with {@code prefix}, and replaces their validators.
   */
  @Tag(70)
  record Lifecycle(Keys keys, String prefix) implements Activity {}
}
