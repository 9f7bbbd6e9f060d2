package lockstep.shard.leader.transaction.coordinator;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.SpeculativeRun;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Starts the calls of a batch that share no key on other threads, and hands out their outcomes. */
public final class Speculator {
  private static final int MAX_NAME_COUNT = 16;
  private static final long PRINT_INTERVAL_TICKS = 500;

  private final Evaluator evaluator;
  private final Map<Call, SpeculativeRun> runs = new IdentityHashMap<>();
  private final Set<ObjectName> batchKeys = new HashSet<>();
  private long tickCount;
  private long callCount;
  private long startCount;
  private long useCount;

  Speculator(Evaluator evaluator) {
    this.evaluator = evaluator;
  }

  public boolean isEnabled() {
    return evaluator.canSpeculate();
  }

  public void startBatch() {
    batchKeys.clear();
  }

  /** Reads {@code keys} from {@code view}, and starts {@code call} if the batch has none of them. */
  void tryStartRun(
      Call call, List<ObjectName> keys, List<DeliveryId> deliveries, TransactionView view) {
    if (keys.size() > MAX_NAME_COUNT || deliveries.size() > MAX_NAME_COUNT) {
      return;
    }
    boolean isIndependent = true;
    for (int index = 0; index < keys.size(); index++) {
      isIndependent &= batchKeys.add(keys.get(index));
    }
    if (!isIndependent) {
      return;
    }
    @Nullable StoredObject[] objects = new StoredObject[keys.size()];
    for (int index = 0; index < objects.length; index++) {
      if (!view.isAvailable(keys.get(index))) {
        return;
      }
      objects[index] = view.getObject(keys.get(index));
    }
    SpeculativeRun run = new SpeculativeRun(call, keys, objects, deliveries);
    runs.put(call, run);
    startCount++;
    evaluator.startSpeculation(run);
  }

  /** Returns the outcome of {@code call} on {@code view}, from its speculative run if that holds. */
  Evaluation evaluateCall(Call call, TransactionView view) {
    SpeculativeRun run = runs.isEmpty() ? null : runs.remove(call);
    Evaluation outcome = run == null ? null : run.takeOutcome(view);
    callCount++;
    useCount += outcome == null ? 0 : 1;
    return outcome != null ? outcome : evaluator.evaluate(call, view);
  }

  void handleTick() {
    runs.values().forEach(SpeculativeRun::cancel);
    runs.clear();
    if (++tickCount % PRINT_INTERVAL_TICKS == 0 && startCount > 0) {
      LoggerFactory.getLogger(Speculator.class)
          .info("{} calls, {} speculations started, {} used", callCount, startCount, useCount);
      callCount = 0;
      startCount = 0;
      useCount = 0;
    }
  }
}
