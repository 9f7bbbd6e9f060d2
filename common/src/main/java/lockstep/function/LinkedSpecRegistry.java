package lockstep.function;

import clojure.lang.IDeref;
import clojure.lang.Named;
import java.util.AbstractMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.value.MissingClassError;
import org.jspecify.annotations.Nullable;

/** The specs of a bundle. It stands for both the atom of clojure.spec's registry and its map. */
final class LinkedSpecRegistry extends AbstractMap<Object, Object> implements IDeref {
  private final LinkPolicy policy;
  private final Map<Object, Object> specs = new HashMap<>();
  private final Map<?, ?> omissions;

  /**
   * Creates a registry of the maps in {@code specGroups}.
   *
   * @param omissions for the printed name of each other spec, why it cannot be shipped, or null if
   *     it can be requested
   */
  LinkedSpecRegistry(LinkPolicy policy, List<?> specGroups, Map<?, ?> omissions) {
    this.policy = policy;
    this.omissions = omissions;
    specGroups.forEach(group -> specs.putAll((Map<?, ?>) group));
  }

  @Override
  public Object deref() {
    return this;
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    if (!(key instanceof Named name) || name.getNamespace() == null) {
      return null;
    }
    Object spec = specs.get(name);
    if (spec != null || !omissions.containsKey(name.toString())) {
      return spec;
    } else if (omissions.get(name.toString()) instanceof String reason) {
      throw policy.refuseCall("The spec " + name + " cannot be shipped: " + reason);
    }
    throw MissingClassError.forSpec(name);
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  @Override
  public Set<Entry<Object, Object>> entrySet() {
    throw policy.refuseCall(
        "Listing the registry is refused because a server has only part of it. Use get-spec.");
  }
}
