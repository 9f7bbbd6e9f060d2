package lockstep.shard.leader.topic;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.shard.leader.session.RunningRequest;

/** The deferred requests that wait for a name, in the order of their arrival. */
final class TopicWaiters<T> {
  final class Waiter extends RunningRequest {
    final ObjectName name;
    final T request;

    private Waiter(ObjectName name, T request) {
      super(name.getBytes().length);
      this.name = name;
      this.request = request;
    }

    boolean isWaiting() {
      return waitersByName.getOrDefault(name, Set.of()).contains(this);
    }

    @Override
    protected void stop() {
      Set<Waiter> waiters = waitersByName.get(name);
      if (waiters != null && waiters.remove(this) && waiters.isEmpty()) {
        waitersByName.remove(name);
      }
    }
  }

  private final Map<ObjectName, Set<Waiter>> waitersByName = new LinkedHashMap<>();

  Waiter addWaiter(ObjectName name, T request) {
    Waiter waiter = new Waiter(name, request);
    waitersByName.computeIfAbsent(name, unused -> new LinkedHashSet<>()).add(waiter);
    return waiter;
  }

  List<Waiter> listWaiters(ObjectName name) {
    return List.copyOf(waitersByName.getOrDefault(name, Set.of()));
  }

  List<Waiter> listAllWaiters() {
    return waitersByName.values().stream().flatMap(Set::stream).toList();
  }
}
