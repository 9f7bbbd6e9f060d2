package lockstep.shard.inspection;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;

/** Remembers the names in a random sample of a leader's recent messages. */
public final class KeySampler {
  /** One message in this many is sampled, at irregular intervals so that no pattern is missed. */
  private static final int MEAN_INTERVAL = 32;

  private static final int MAX_SAMPLES = 256;
  private static final int MAX_NAMES_PER_SAMPLE = 16;
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  private record Sample(long nanos, List<ObjectName> names) {}

  private final LongSupplier clock;
  private final SplittableRandom random = new SplittableRandom(0);
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** The time since which no sample has been dropped. */
  private long startNanos;

  private int countdown = MEAN_INTERVAL;

  public KeySampler(LongSupplier clock) {
    this.clock = clock;
    startNanos = clock.getAsLong();
  }

  public void observeMessage(ClientMessage.ShardMessage message) {
    if (--countdown == 0) {
      addSample(message);
    }
  }

  private void addSample(ClientMessage.ShardMessage message) {
    countdown = random.nextInt(1, 2 * MEAN_INTERVAL);
    samples.add(new Sample(clock.getAsLong(), findNames(message)));
    if (samples.size() > MAX_SAMPLES) {
      startNanos = samples.remove().nanos();
    }
  }

  private static List<ObjectName> findNames(ClientMessage.ShardMessage message) {
    if (message instanceof ClientMessage.Read read) {
      return List.of(read.name());
    }
    Operation operation =
        message instanceof ClientMessage.Request request ? request.operation() : null;
    if (operation instanceof Operation.Transact transact) {
      List<ObjectName> keys = transact.keys();
      return keys.size() <= MAX_NAMES_PER_SAMPLE
          ? keys
          : List.copyOf(keys.subList(0, MAX_NAMES_PER_SAMPLE));
    }
    return operation instanceof Operation.ChannelOperation onChannel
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
