package lockstep.shard.inspection;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;

/**
 * Remembers the names in a random sample of a leader's recent reads, channel operations and
 * transactions.
 */
public final class KeySampler {
  /** One message in this many is sampled, at irregular intervals so that no pattern is missed. */
  private static final int MEAN_INTERVAL = 32;

  private static final int MAX_SAMPLES = 256;
  private static final int MAX_NAMES = 16 * MAX_SAMPLES;
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  private record Sample(long nanos, List<ObjectName> names) {}

  private final LongSupplier clock;
  private final SplittableRandom random = new SplittableRandom(0);
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** The time since which no sample has been dropped. */
  private long startNanos;

  private int countdown = MEAN_INTERVAL;
  private int nameCount;

  public KeySampler(LongSupplier clock) {
    this.clock = clock;
    startNanos = clock.getAsLong();
  }

  /** Ignores a transaction, whose keys are known only once it has run. */
  public void observeMessage(ClientMessage.ShardMessage message) {
    if (--countdown == 0) {
      addSample(findNames(message));
    }
  }

  /**
   * Counts a finished run of a call for {@code usedKeys}, which may repeat, and the channels of
   * {@code puts}.
   */
  public void observeRun(List<ObjectName> usedKeys, List<Evaluation.Put> puts) {
    if (--countdown == 0) {
      addSample(
          Stream.concat(usedKeys.stream(), puts.stream().map(Evaluation.Put::channel))
              .distinct()
              .toList());
    }
  }

  private void addSample(List<ObjectName> names) {
    countdown = random.nextInt(1, 2 * MEAN_INTERVAL);
    if (names.isEmpty()) {
      return;
    }
    while (samples.size() >= MAX_SAMPLES || nameCount > MAX_NAMES) {
      Sample oldest = samples.remove();
      startNanos = oldest.nanos();
      nameCount -= oldest.names().size();
    }
    samples.add(new Sample(clock.getAsLong(), names));
    nameCount += names.size();
  }

  private static List<ObjectName> findNames(ClientMessage.ShardMessage message) {
    if (message instanceof ClientMessage.Read read) {
      return List.of(read.name());
    }
    return message instanceof ClientMessage.Request request
            && request.operation() instanceof Operation.ChannelOperation onChannel
        ? List.of(onChannel.channel())
        : List.of();
  }

  /** Copies the samples. The result, which any thread may use, computes the rates. */
  Supplier<List<ShardReport.KeyRate>> captureRates() {
    long nowNanos = clock.getAsLong();
    double seconds = Math.max(1, Math.min(WINDOW_NANOS, nowNanos - startNanos)) / 1e9;
    List<Sample> copy = List.copyOf(samples);
    return () -> estimateRates(copy, nowNanos, seconds);
  }

  private static List<ShardReport.KeyRate> estimateRates(
      List<Sample> samples, long nowNanos, double seconds) {
    Map<ObjectName, Double> rates = new LinkedHashMap<>();
    for (Sample sample : samples) {
      if (nowNanos - sample.nanos() <= WINDOW_NANOS) {
        sample.names().forEach(name -> rates.merge(name, MEAN_INTERVAL / seconds, Double::sum));
      }
    }
    return rates.entrySet().stream()
        .map(rate -> new ShardReport.KeyRate(rate.getKey(), rate.getValue()))
        .toList();
  }
}
