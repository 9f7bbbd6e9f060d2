package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;

/** Runs Java lambdas in place of shipped functions. Values are UTF-8 text. */
final class ScriptedEvaluator implements Evaluator {
  /** The body of a transaction; it returns the result. */
  interface Body {
    String run(Run run);
  }

  private static final class Abort extends RuntimeException {
    private static final long serialVersionUID = 1;
    final transient Evaluation evaluation;

    Abort(Evaluation evaluation) {
      super(null, null, false, false);
      this.evaluation = evaluation;
    }
  }

  private static final Codec<Integer> INDEX_CODEC = Codec.of(Integer.class);

  private final List<Body> bodies = new ArrayList<>();
  private final Set<BundleId> loadedBundles = new HashSet<>();
  private final List<Runnable> pendingLoads = new ArrayList<>();

  private long sampleCount;
  boolean isLoadingPaused;
  int runCount;

  Call createCall(BundleId bundleId, Body body) {
    bodies.add(body);
    return new Call(bundleId, INDEX_CODEC.encode(bodies.size() - 1));
  }

  /** Completes the requested loads, and returns whether there were any. */
  boolean finishLoads() {
    if (isLoadingPaused || pendingLoads.isEmpty()) {
      return false;
    }
    List<Runnable> loads = List.copyOf(pendingLoads);
    pendingLoads.clear();
    loads.forEach(Runnable::run);
    return true;
  }

  void unloadBundles() {
    loadedBundles.clear();
  }

  @Override
  public boolean isBundleLoaded(BundleId id) {
    return loadedBundles.contains(id);
  }

  @Override
  public void loadBundle(BundleId id, byte[] bundle, Runnable onLoaded) {
    assertThat(BundleId.compute(bundle)).isEqualTo(id);
    pendingLoads.add(
        () -> {
          loadedBundles.add(id);
          onLoaded.run();
        });
  }

  @Override
  public Evaluation evaluate(Call call, TransactionInput input) {
    runCount++;
    Run run = new Run(call, input);
    try {
      run.requireBundle(call.bundleId());
      String result = bodies.get(INDEX_CODEC.read(new WireReader(call.payload()))).run(run);
      if (!run.unreservedChannels.isEmpty()) {
        return new Evaluation.NeedsKeys(
            List.of(), run.unreservedChannels.stream().distinct().toList());
      }
      return new Evaluation.Completed(
          List.copyOf(run.writes.values()), run.acknowledgements, run.puts, result.getBytes(UTF_8));
    } catch (Abort abort) {
      return abort.evaluation;
    }
  }

  /** What a {@link Body} can do. */
  final class Run {
    private final Call call;
    private final TransactionInput input;
    private final Map<ObjectName, Evaluation.Write> writes = new LinkedHashMap<>();
    private final List<Integer> acknowledgements = new ArrayList<>();
    private final List<Evaluation.Put> puts = new ArrayList<>();

    /** What a run that misses a key reports in addition, as if it had continued on guesses. */
    List<ObjectName> guessedKeys = List.of();

    List<ObjectName> guessedChannels = List.of();

    private final List<ObjectName> unreservedChannels = new ArrayList<>();

    private Run(Call call, TransactionInput input) {
      this.call = call;
      this.input = input;
    }

    /** Returns the seed and a first clock reading, which differs whenever it is sampled anew. */
    RecordedValues readRecordedValues() {
      RecordedValues values = input.getRecordedValues();
      if (values.clockSamples().isEmpty()) {
        values =
            new RecordedValues(values.highSeedBits(), values.lowSeedBits(), List.of(++sampleCount));
      }
      input.setRecordedValues(values);
      return values;
    }

    /** Returns the value of {@code name}, which is empty for an absent object. */
    String read(ObjectName name) {
      StoredObject object = findObject(name);
      return object == null ? "" : new String(object.value(), UTF_8);
    }

    String write(ObjectName name, String value) {
      StoredObject previous = findObject(name);
      requireBundle(previous == null ? null : previous.findValidatorBundle());
      Call validator = previous == null ? null : previous.validator();
      writes.put(
          name,
          new Evaluation.Write(
              name, new StoredObject(ObjectKind.REF, value.getBytes(UTF_8), validator, null)));
      return value;
    }

    String append(ObjectName name, String suffix) {
      return write(name, read(name) + suffix);
    }

    String delete(ObjectName name) {
      String value = read(name);
      writes.put(name, new Evaluation.Write(name, null));
      return value;
    }

    /** Sets the TTL of {@code name}, which exists. No write of it may follow in this run. */
    String setTtl(ObjectName name, long ttlMillis) {
      writes.put(
          name,
          new Evaluation.Write(
              name, findObject(name), writes.containsKey(name), new TimeToLive(ttlMillis)));
      return "";
    }

    /** Makes the running call the validator of {@code name}. */
    String setValidator(ObjectName name) {
      StoredObject object =
          new StoredObject(ObjectKind.REF, read(name).getBytes(UTF_8), call, null);
      writes.put(name, new Evaluation.Write(name, object, false));
      return "";
    }

    void acknowledge(int index) {
      if (input.isDeliveryRevoked(index)) {
        fail(FailureKind.DELIVERY_REVOKED);
      }
      acknowledgements.add(index);
    }

    boolean put(ObjectName channel, String value) {
      return switch (input.getPutAccess(channel)) {
        case OPEN, OPEN_FOR_REQUEUE -> puts.add(new Evaluation.Put(channel, value.getBytes(UTF_8)));
        case CLOSED, NOT_FOUND -> false;
        case UNBUFFERED -> fail(FailureKind.FUNCTION_REJECTED).isEmpty();
        case NOT_RESERVED -> unreservedChannels.add(channel);
      };
    }

    /** Expires if a body that takes {@code durationMillis} would pass its timeout. */
    String simulateWork(long durationMillis) {
      if (durationMillis > input.getTimeoutMillis()) {
        throw new Abort(new Evaluation.Expired());
      }
      return "";
    }

    String requestClass() {
      return abortRun(
          new Result.Failed(FailureKind.FUNCTION_REJECTED, "missing class", new byte[1]));
    }

    String fail(FailureKind kind) {
      return abortRun(new Result.Failed(kind, "scripted failure"));
    }

    private String abortRun(Result.Failed failure) {
      throw new Abort(new Evaluation.Failed(failure));
    }

    private StoredObject findObject(ObjectName name) {
      if (!input.isAvailable(name)) {
        List<ObjectName> keys =
            Stream.concat(
                    Stream.of(name), guessedKeys.stream().filter(key -> !input.isAvailable(key)))
                .distinct()
                .toList();
        guessedChannels.forEach(input::getPutAccess);
        throw new Abort(new Evaluation.NeedsKeys(keys, guessedChannels));
      }
      return writes.containsKey(name) ? writes.get(name).object() : input.getObject(name);
    }

    private void requireBundle(BundleId id) {
      if (id != null && !isBundleLoaded(id)) {
        throw new Abort(new Evaluation.NeedsBundle(id));
      }
    }
  }
}
