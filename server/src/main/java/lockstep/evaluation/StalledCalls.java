package lockstep.evaluation;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import org.jspecify.annotations.Nullable;

/**
 * The calls that continue beyond a limit because the evaluator cannot abort them. The evaluator
 * reports its own, and the node tells it which ones to refuse. Thread-safe.
 */
public final class StalledCalls {
  /** Identifies a call on every server. */
  public record CallDigest(@Nullable BundleId bundleId, BundleId payloadHash) {
    public static CallDigest compute(Call call) {
      return new CallDigest(call.bundleId(), BundleId.compute(call.payload()));
    }
  }

  /** A run of {@code call} that has used {@code cpuMillis} since it exceeded a limit. */
  public record Stall(CallDigest call, long cpuMillis) {}

  private final Map<Object, Stall> stallsByRun = new ConcurrentHashMap<>();
  private final AtomicBoolean hasLongRun = new AtomicBoolean();
  private volatile Set<CallDigest> refusedCalls = Set.of();

  /** Reports that a call has blocked its thread for long, maybe only for lack of a core. */
  public void reportLongRun() {
    hasLongRun.set(true);
  }

  /** Returns whether a long run has been reported since the previous call. */
  public boolean takeLongRunReport() {
    return hasLongRun.getAndSet(false);
  }

  public void reportStall(Object run, Stall stall) {
    stallsByRun.put(run, stall);
  }

  public void endStall(Object run) {
    stallsByRun.remove(run);
  }

  public List<Stall> listStalls() {
    return stallsByRun.isEmpty() ? List.of() : List.copyOf(stallsByRun.values());
  }

  public void setRefusedCalls(Set<CallDigest> calls) {
    refusedCalls = Set.copyOf(calls);
  }

  public boolean isRefused(Call call) {
    Set<CallDigest> calls = refusedCalls;
    return !calls.isEmpty()
        && calls.stream().anyMatch(refused -> Objects.equals(refused.bundleId(), call.bundleId()))
        && calls.contains(CallDigest.compute(call));
  }
}
