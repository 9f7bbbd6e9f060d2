package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import lockstep.checker.Effect;
import lockstep.client.core.ClientCore;
import lockstep.client.session.WindowLimits;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.simulation.environment.Scheduler;
import org.jspecify.annotations.Nullable;

/** The objects of one seed and its mix of actions. Each seed leaves some actions out entirely. */
final class WorkloadProfile {
  /** What a client can do next, and its largest weight. */
  enum Action {
    READ(8),
    SWAP(8),
    TRANSACT(16),
    WATCH(2),
    PUT(8),
    OFFER(2),
    RESERVE(2),
    TAKE(12),
    POLL(3),
    AWAIT_VALUE(1),
    ALTS(4),
    CANCEL_TAKE(2),
    CLOSE_CHANNEL(1),
    RECREATE_CHANNEL(2);

    private final int maxWeight;

    Action(int maxWeight) {
      this.maxWeight = maxWeight;
    }
  }

  record Channel(int id, ObjectName name, ChannelBuffer buffer) {
    /**
     * Returns whether the channel is deleted and created again, with any buffer. It and its values
     * have negative ids, and the history leaves them out. It is subject to all other checks.
     */
    boolean isTemporary() {
      return id < 0;
    }

    boolean canBeUnbuffered() {
      return isTemporary() || buffer.kind() == ChannelBuffer.Kind.UNBUFFERED;
    }

    boolean isLossless() {
      return !isTemporary()
          && (buffer.kind() == ChannelBuffer.Kind.FIXED
              || buffer.kind() == ChannelBuffer.Kind.UNBUFFERED);
    }
  }

  /** A transaction reads up to 32 values, and each has a header. */
  private static final int PADDING_DIVISOR = 48;

  final String namePrefix;
  final List<Key> keys;
  final List<Channel> channels;
  final int clientCount;
  final int maxBurstSize;
  final long meanBurstInterval;
  final double keyPredictionProbability;
  final double transactionalPutProbability;
  WindowLimits windowLimits = WindowLimits.DEFAULTS;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final List<Action> weightedActions = new ArrayList<>(List.of(Action.SWAP));
  private final double shortTimeoutProbability;
  private final double hotKeyProbability;
  private final double delayedPutProbability;
  private final int orderingKeyCount;
  private final int bundleCount;
  private int maxPaddingBytes;
  private final Map<Long, Integer> paddingBytesByOperation = new HashMap<>();

  /** The profiles of one cluster differ in {@code generation}, and so in all their names. */
  WorkloadProfile(Scheduler scheduler, int generation) {
    namePrefix = generation + "/";
    this.scheduler = scheduler;
    random = scheduler.getRandom();
    keys =
        IntStream.range(0, (int) scheduler.drawLogUniform(2, 32)).mapToObj(this::drawKey).toList();
    channels =
        IntStream.range(random.nextInt(4) == 0 ? -1 : 0, random.nextInt(1, 4))
            .mapToObj(this::drawChannel)
            .toList();
    clientCount = random.nextInt(2, 5);
    maxBurstSize = (int) scheduler.drawLogUniform(2, 24);
    meanBurstInterval = maxBurstSize * scheduler.drawLogUniform(10, 60) * MILLISECOND;
    keyPredictionProbability = scheduler.drawElement(List.of(1.0, 0.9, 0.5));
    transactionalPutProbability = scheduler.drawElement(List.of(0.0, 0.1, 0.4));
    shortTimeoutProbability = scheduler.drawElement(List.of(0.0, 0.1, 0.5));
    hotKeyProbability = scheduler.drawElement(List.of(0.0, 0.3, 0.7));
    delayedPutProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.3));
    orderingKeyCount = scheduler.drawElement(List.of(0, 0, 3, 30));
    bundleCount = (int) scheduler.drawLogUniform(1, 64);
    maxPaddingBytes = (int) scheduler.drawLogUniform(1, random.nextInt(40) == 0 ? 256 << 10 : 2048);
    for (Action action : Action.values()) {
      if (scheduler.drawBoolean(action == Action.CLOSE_CHANNEL ? 0.3 : 0.8)) {
        weightedActions.addAll(Collections.nCopies(1 + random.nextInt(action.maxWeight), action));
      }
    }
  }

  private ObjectName drawName(String prefix, int id) {
    return ObjectName.of(namePrefix + prefix + id + "/" + random.nextInt(1000));
  }

  private Key drawKey(int id) {
    return new Key(id, drawName("key", id), random.nextInt(6) == 0 ? drawName("mirror", id) : null);
  }

  private Channel drawChannel(int id) {
    return new Channel(id, drawName("channel", id), drawBuffer(false));
  }

  ChannelBuffer drawBuffer(boolean canBePromise) {
    int size = (int) scheduler.drawLogUniform(1, 64);
    return switch (random.nextInt(canBePromise ? 13 : 10)) {
      case 10, 11, 12 -> new ChannelBuffer(ChannelBuffer.Kind.PROMISE, 1);
      case 0 -> new ChannelBuffer(ChannelBuffer.Kind.DROPPING, size);
      case 1 -> new ChannelBuffer(ChannelBuffer.Kind.SLIDING, size);
      case 2, 3 -> new ChannelBuffer(ChannelBuffer.Kind.UNBUFFERED, 0);
      default -> new ChannelBuffer(ChannelBuffer.Kind.FIXED, size);
    };
  }

  Action selectAction() {
    return scheduler.drawElement(weightedActions);
  }

  Key selectKey() {
    return scheduler.drawBoolean(hotKeyProbability)
        ? keys.get(random.nextInt(2))
        : scheduler.drawElement(keys);
  }

  Channel selectChannel() {
    return scheduler.drawElement(channels);
  }

  /** Returns a put of {@code value} with a random delay and ordering key, or with neither. */
  Effect.Put drawPut(Channel channel, long value, boolean isPipelined) {
    long delayMillis =
        scheduler.drawBoolean(delayedPutProbability) ? scheduler.drawLogUniform(1, 4000) : 0;
    return new Effect.Put(
        channel.id(),
        value,
        isPipelined,
        delayMillis * MILLISECOND,
        random.nextInt(orderingKeyCount + 1));
  }

  /** Returns a bundle for a call, or null for built-in code. A few are refused by the verifier. */
  byte @Nullable [] selectBundle() {
    if (random.nextInt(3) == 0) {
      return null;
    }
    byte marker = random.nextInt(50) == 0 ? ProgramEvaluator.REFUSED_BUNDLE_MARKER : 0;
    return new byte[] {marker, (byte) random.nextInt(bundleCount)};
  }

  /** Keeps the values that one transaction reads below {@code maxBytes} in all. */
  void limitTransactionBytes(int maxBytes) {
    maxPaddingBytes = Math.min(maxPaddingBytes, maxBytes / PADDING_DIVISOR);
  }

  int drawPaddingBytes(long operationId) {
    int paddingBytes = random.nextInt(maxPaddingBytes);
    paddingBytesByOperation.put(operationId, paddingBytes);
    return paddingBytes;
  }

  int getPaddingBytes(long operationId) {
    return paddingBytesByOperation.getOrDefault(operationId, 0);
  }

  /** Returns a timeout. Without one, an operation must complete once the faults have ended. */
  long drawTimeout() {
    return scheduler.drawBoolean(shortTimeoutProbability)
        ? scheduler.drawLogUniform(MILLISECOND / 4, 2 * SECOND)
        : ClientCore.NO_TIMEOUT;
  }

  @Override
  public String toString() {
    return "%d clients, keys %s, channels %s, actions %s"
        .formatted(clientCount, keys, channels, weightedActions);
  }
}
