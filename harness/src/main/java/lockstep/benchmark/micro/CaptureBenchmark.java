package lockstep.benchmark.micro;

import clojure.lang.IFn;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import lockstep.function.CapturedCall;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Measures what a {@code swap!} costs its client for function capture and encoding. */
@State(Scope.Thread)
@Fork(value = 1, jvmArgsAppend = "-Xmx512m")
public class CaptureBenchmark {
  /** Each source evaluates to a function that creates the update function, as a caller would. */
  private static final Map<String, String> SOURCES =
      Map.of(
          "builtIn",
          "(fn [parcel] inc)",
          "closure",
          """
          (def max-trips 20)
          (defn is-free [driver] (and (nil? (:parcel driver)) (< (:trips driver) max-trips)))
          (defn book [driver parcel at] (-> driver (assoc :parcel parcel :at at) (update :trips inc)))
          (fn [parcel] (let [at (str parcel)] #(if (is-free %) (book % parcel at) %)))""",
          "protocol",
          """
          (defprotocol Bookable (book-parcel [this parcel]))
          (defrecord Driver [parcel] Bookable (book-parcel [this p] (assoc this :parcel p)))
          (fn [parcel] #(book-parcel % parcel))""");

  @Param({"builtIn", "closure", "protocol"})
  public String function = "";

  private final Handle target = Samples.createAtom("driver/184467");
  private @Nullable IFn factory;

  /** Compiles the function again, so that the next call has to capture it. */
  @Setup(Level.Iteration)
  public void compileFunction() {
    factory = (IFn) Samples.evaluateSource(Objects.requireNonNull(SOURCES.get(function)));
  }

  @Benchmark
  @BenchmarkMode(Mode.AverageTime)
  @OutputTimeUnit(TimeUnit.NANOSECONDS)
  @Warmup(iterations = 3, time = 1)
  @Measurement(iterations = 3, time = 1)
  public CapturedCall encodeWarmCall() {
    return Samples.ENCODER.encode(0L, target, Objects.requireNonNull(factory).invoke(1_500_000L));
  }

  /** The one warm-up iteration loads the agent, as connecting does. */
  @Benchmark
  @BenchmarkMode(Mode.SingleShotTime)
  @OutputTimeUnit(TimeUnit.MILLISECONDS)
  @Warmup(iterations = 1)
  @Measurement(iterations = 10)
  public CapturedCall encodeFirstCall() {
    return encodeWarmCall();
  }
}
