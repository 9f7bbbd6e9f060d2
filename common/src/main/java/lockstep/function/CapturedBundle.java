package lockstep.function;

import clojure.lang.Var;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import lockstep.protocol.BundleId;
import lockstep.value.Handle;
import lockstep.value.StoreMarker;

/**
 * An encoded bundle with what a client needs to reuse it. The handle lists and {@code stores} are
 * those of {@link CapturedCall}, for the bundle's data.
 *
 * @param objectLocations the objects with identity in its data, keyed by identity
 * @param roots the value that each of {@code vars} had
 * @param assumptions what else must still hold for the bundle to be current
 * @param namesPrintingFunction whether its code or data names a built-in function that prints
 * @param dynamicRootStores the elements of {@code stores} that only the root of each dynamic Var
 *     provides. A client is in {@code stores} once for each root or constant that holds it.
 */
record CapturedBundle(
    BundleId id,
    byte[] bytes,
    Map<Object, ObjectLocation> objectLocations,
    Var[] vars,
    Object[] roots,
    BooleanSupplier[] assumptions,
    Var[] dynamicVars,
    boolean namesPrintingFunction,
    List<Object> markedValues,
    List<Handle> handles,
    List<Handle> unlistedHandles,
    List<StoreMarker> stores,
    Map<Var, List<StoreMarker>> dynamicRootStores) {
  /** Returns the {@code stores} that a call reaches if it has bindings of {@code boundVars}. */
  List<StoreMarker> listReachableStores(List<Var> boundVars) {
    if (dynamicRootStores.isEmpty()) {
      return stores;
    }
    List<StoreMarker> reachable = new ArrayList<>(stores);
    for (Var var : boundVars) {
      dynamicRootStores.getOrDefault(var, List.of()).forEach(reachable::remove);
    }
    return reachable;
  }

  /** Returns whether nothing that the bundle holds has been redefined or modified. */
  boolean isCurrent() {
    for (int index = 0; index < vars.length; index++) {
      if (vars[index].getRawRoot() != roots[index]) {
        return false;
      }
    }
    return areAssumptionsValid();
  }

  boolean areAssumptionsValid() {
    for (BooleanSupplier assumption : assumptions) {
      if (!assumption.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }
}
