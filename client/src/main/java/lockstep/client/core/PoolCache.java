package lockstep.client.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.PoolHint;

/** The pools of the busy keys that this client has used. A wrong entry costs one further hop. */
final class PoolCache {
  static final int NO_POOL = Integer.MAX_VALUE;

  private static final int MAX_ENTRY_COUNT = 4096;

  private final Map<ObjectName, Integer> objects = new LinkedHashMap<>();
  private final Map<ObjectName, Integer> putKeys = new LinkedHashMap<>();

  void recordHint(PoolHint hint) {
    Map<ObjectName, Integer> pools = hint.isPutKey() ? putKeys : objects;
    pools.remove(hint.name());
    if (hint.pool() != null) {
      if (pools.size() >= MAX_ENTRY_COUNT) {
        pools.remove(pools.keySet().iterator().next());
      }
      pools.put(hint.name(), hint.pool());
    }
  }

  void removeObject(ObjectName name) {
    objects.remove(name);
  }

  int findPool(ObjectName name) {
    Integer pool = objects.get(name);
    return pool == null ? NO_POOL : pool;
  }

  /** Returns the lowest pool among the keys and channels of {@code transact}, which coordinates. */
  int findPool(Operation.Transact transact) {
    return Math.min(
        findLowestPool(objects, transact.keys()), findLowestPool(putKeys, transact.putChannels()));
  }

  private static int findLowestPool(Map<ObjectName, Integer> pools, List<ObjectName> names) {
    int lowestPool = NO_POOL;
    for (int index = 0; index < names.size() && !pools.isEmpty(); index++) {
      Integer pool = pools.get(names.get(index));
      lowestPool = pool == null ? lowestPool : Math.min(lowestPool, pool);
    }
    return lowestPool;
  }
}
