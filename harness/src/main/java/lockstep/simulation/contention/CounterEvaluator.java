package lockstep.simulation.contention;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.wire.Codec;

/**
 * Increments the counter in each key of a call, where an absent object counts as 0. It also
 * acknowledges the call's deliveries, and puts on its channels.
 */
final class CounterEvaluator implements Evaluator {
  /** The payload of a call. */
  record Increment(List<ObjectName> keys, List<ObjectName> putChannels) {
    static final Codec<Increment> CODEC = Codec.of(Increment.class);
  }

  /** The result of a call: the new value of each key. */
  record Counts(List<Long> values) {
    static final Codec<Counts> CODEC = Codec.of(Counts.class);
  }

  private static final Codec<Long> VALUE_CODEC = Codec.of(Long.class);

  @Override
  public boolean isBundleLoaded(BundleId id) {
    return true;
  }

  @Override
  public void loadBundle(BundleId id, byte[] bundle, Runnable onLoaded) {
    onLoaded.run();
  }

  @Override
  public Evaluation evaluate(Call call, TransactionInput input) {
    Increment increment = Increment.CODEC.decode(call.payload());
    List<ObjectName> missingChannels =
        increment.putChannels().stream()
            .filter(
                channel -> input.getPutAccess(channel) == TransactionInput.PutAccess.NOT_RESERVED)
            .toList();
    List<ObjectName> missingKeys =
        increment.keys().stream().filter(key -> !input.isAvailable(key)).toList();
    if (!missingKeys.isEmpty() || !missingChannels.isEmpty()) {
      return new Evaluation.NeedsKeys(missingKeys, missingChannels);
    }
    List<Evaluation.Write> writes = new ArrayList<>();
    List<Long> values = new ArrayList<>();
    for (ObjectName key : increment.keys()) {
      StoredObject object = input.getObject(key);
      long value = 1 + (object == null ? 0 : VALUE_CODEC.decode(object.value()));
      values.add(value);
      writes.add(
          new Evaluation.Write(
              key, new StoredObject(ObjectKind.REF, VALUE_CODEC.encode(value), null, null)));
    }
    return new Evaluation.Completed(
        writes,
        IntStream.range(0, input.getDeliveries().size()).boxed().toList(),
        increment.putChannels().stream()
            .map(channel -> new Evaluation.Put(channel, new byte[] {1}))
            .toList(),
        Counts.CODEC.encode(new Counts(values)));
  }
}
