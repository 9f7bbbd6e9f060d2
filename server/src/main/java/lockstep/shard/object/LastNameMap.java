package lockstep.shard.object;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Mutable state per name, for one scan of the buffered watch events. Most events of a long buffer
 * have the very name of their predecessor, and need no lookup.
 */
final class LastNameMap<V> {
  private final Map<ObjectName, V> values = new HashMap<>();
  private final Function<ObjectName, V> valueFactory;
  private @Nullable ObjectName lastName;
  private @Nullable V lastValue;

  LastNameMap(Function<ObjectName, V> valueFactory) {
    this.valueFactory = valueFactory;
  }

  /** Creates the value on the first use of {@code name}. */
  @SuppressWarnings("ReferenceEquality")
  V getValue(ObjectName name) {
    if (name != lastName || lastValue == null) {
      lastName = name;
      lastValue = values.computeIfAbsent(name, valueFactory);
    }
    return lastValue;
  }

  Collection<V> getValues() {
    return values.values();
  }
}
