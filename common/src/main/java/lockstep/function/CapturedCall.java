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
 * @param store the first client that the call captures or reaches through Vars
 * @param capturedValues the non-null locals that the closures in the payload capture
 * @param settableVars as in {@link DecodedCall}
 * @param requestedClasses see {@link CallEncoder#acceptClassRequest}
 */
public record CapturedCall(
    Call call,
    byte @Nullable [] bundle,
    List<Handle> handles,
    List<Handle> unlistedHandles,
    @Nullable StoreMarker store,
    List<Object> capturedValues,
    List<Var> settableVars,
    ClassRequests.Inclusion requestedClasses) {}
