package lockstep.function;

import clojure.lang.Var;
import java.util.List;
import lockstep.protocol.Call;
import lockstep.value.Handle;
import lockstep.value.StoreMarker;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link CallEncoder#encode}.
 *
 * @param bundle the encoded bundle of {@code call}, shared between calls; null if it has none
 * @param handles the handles that the call captures or reaches through Vars, in order of discovery
 *     and possibly repeated, except those in collections that hold more than 16
 * @param unlistedHandles one handle from each such collection
 * @param stores the clients that the call captures or reaches through Vars, and those of the
 *     handles in such collections
 * @param markedValues each object that identifies a delivery in the payload of a transaction, at
 *     any depth
 * @param bundledMarkedValues the same for the Vars, static fields and collections in the bundle
 * @param settableVars as in {@link DecodedCall}
 * @param requestedClasses see {@link CallEncoder#acceptClassRequest}
 */
public record CapturedCall(
    Call call,
    byte @Nullable [] bundle,
    List<Handle> handles,
    List<Handle> unlistedHandles,
    List<StoreMarker> stores,
    List<Object> markedValues,
    List<Object> bundledMarkedValues,
    List<Var> settableVars,
    ClassRequests.Inclusion requestedClasses,
    CallCode code) {}
