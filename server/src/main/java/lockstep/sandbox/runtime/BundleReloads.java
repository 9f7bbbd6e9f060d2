package lockstep.sandbox.runtime;

import java.util.HashMap;
import java.util.Map;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.sandbox.guard.WeakIdentityMap;

/**
 * Counts how often each call has waited for a bundle, so that a call ends although other loads keep
 * evicting its code. Thread-safe.
 *
 * <p>A call fails with {@code :lockstep/limit-exceeded} if it has loaded one of its bundles four
 * times, and other calls have evicted it again.
 */
final class BundleReloads {
  private static final int MAX_LOAD_COUNT = 4;

  /** Keyed by the payload, which a shard holds for as long as it may run the call again. */
  private final WeakIdentityMap<Map<BundleId, Integer>> loadCounts = new WeakIdentityMap<>();

  /** Returns false if {@code call} has waited for the bundle {@code id} too often. */
  synchronized boolean tryCountLoad(Call call, BundleId id) {
    return loadCounts.computeIfAbsent(call.payload(), HashMap::new).merge(id, 1, Integer::sum)
        <= MAX_LOAD_COUNT;
  }
}
