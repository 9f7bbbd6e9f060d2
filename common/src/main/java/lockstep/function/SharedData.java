package lockstep.function;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.value.CollectionTraits;
import lockstep.value.CollectionViews;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a write to an object changes a mutable constant of a bundle, directly or as a view,
 * an iterator or an entry of it. Thread-safe.
 */
final class SharedData implements Predicate<Object> {
  private final Set<Object> objects;
  private final Set<Object> accessOrderedMaps = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The entries and internal maps of {@link #objects}, which few functions need. */
  private volatile @Nullable Set<Object> internalObjects;

  SharedData(MutableData data) {
    objects = data.toIdentitySet();
    objects.stream().filter(CollectionTraits::isAccessOrdered).forEach(accessOrderedMaps::add);
  }

  /** Returns the constants that a lookup changes, as an identity set. */
  Set<Object> getAccessOrderedMaps() {
    return accessOrderedMaps;
  }

  boolean isEmpty() {
    return objects.isEmpty();
  }

  @Override
  public boolean test(Object target) {
    if (!(target instanceof Map.Entry || CollectionViews.isView(target))) {
      return objects.contains(target);
    }
    for (Object object = target; object != null; object = CollectionViews.findSource(object)) {
      if (objects.contains(object) || getInternalObjects().contains(object)) {
        return true;
      }
    }
    return false;
  }

  private Set<Object> getInternalObjects() {
    Set<Object> known = internalObjects;
    if (known == null) {
      known = Collections.newSetFromMap(new IdentityHashMap<>());
      for (Object object : objects) {
        known.add(CollectionViews.findSource(object));
        if (object instanceof Map<?, ?> map) {
          known.addAll(map.entrySet());
        }
      }
      internalObjects = known;
    }
    return known;
  }
}
