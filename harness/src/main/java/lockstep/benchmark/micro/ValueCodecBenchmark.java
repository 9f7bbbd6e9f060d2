package lockstep.benchmark.micro;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Measures the decoding and encoding of state, which every transaction does for each key. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsAppend = "-Xmx512m")
public class ValueCodecBenchmark {
  private static final int WARM_UP_COUNT = 20_000;
  private static final Map<String, String> SOURCES =
      Map.of(
          "driver",
          """
          {:id 184467 :name "Driver 184467" :parcel nil :depot 31337 :trips 1520 :rating 4.75
           :status :available :note (apply str (repeat 70 "n"))}""",
          "parcel",
          """
          {:id 1500000 :status :in-transit :driver 184467 :weight 12.5 :attempts 2 :insured true
           :address {:street "221 Harbour Road" :city "Rotterdam" :postcode "3011 AA"}
           :history (mapv (fn [n] {:at (+ 1700000000000 n) :event :scanned}) (range 5))
           :tags #{:fragile :express} :note (apply str (repeat 250 "n"))}""",
          "depot10",
          "(into {} (for [n (range 10)] [(keyword (str \"item-\" n)) (+ 1000 n)]))",
          "depot100",
          "(into {} (for [n (range 100)] [(keyword (str \"item-\" n)) (+ 1000 n)]))",
          "records",
          "(defrecord Stop [depot minute]) (mapv ->Stop (range 10) (range 10))");

  @Param({"driver", "parcel", "depot10", "depot100", "records"})
  public String sample = "";

  private final ValueCodec codec = Samples.ENCODER.createValueCodec(Samples.RESOLVER);
  private @Nullable Object value;
  private byte[] bytes = {};

  @Setup
  public void prepareSample() {
    // A server sees every shape, so the JIT must not specialize the codec for one.
    Object[] all = SOURCES.values().stream().map(Samples::evaluateSource).toArray();
    for (int index = 0; index < WARM_UP_COUNT; index++) {
      codec.decode(codec.encode(all[index % all.length]));
    }
    bytes = codec.encode(Samples.evaluateSource(Objects.requireNonNull(SOURCES.get(sample))));
    value = codec.decode(bytes);
    System.out.println(sample + " takes " + bytes.length + " bytes");
  }

  @Benchmark
  public byte[] encodeValue() {
    return codec.encode(value);
  }

  @Benchmark
  public @Nullable Object decodeValue() {
    return codec.decode(bytes);
  }
}
