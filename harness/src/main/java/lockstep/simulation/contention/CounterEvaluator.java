package lockstep.simulation.contention;

import java.util.ArrayList;
import java.util.List;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.wire.Codec;

/** Increments the counter in each key of a call. An absent object counts as 0. */
final class CounterEvaluator implements Evaluator {
  /** The payload of a call. */
  record Increment(List<ObjectName> keys) {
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
    List<Evaluation.Write> writes = new ArrayList<>();
    List<Long> values = new ArrayList<>();
    for (ObjectName key : Increment.CODEC.decode(call.payload()).keys()) {
      StoredObject object = input.getObject(key);
      long value = 1 + (object == null ? 0 : VALUE_CODEC.decode(object.value()));
      values.add(value);
      writes.add(
          new Evaluation.Write(
              key, new StoredObject(ObjectKind.REF, VALUE_CODEC.encode(value), null, null)));
    }
    return new Evaluation.Completed(
        writes, List.of(), List.of(), Counts.CODEC.encode(new Counts(values)));
  }
}
