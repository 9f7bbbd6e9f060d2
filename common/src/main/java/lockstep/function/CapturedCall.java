package lockstep.function;

import java.util.List;
import lockstep.protocol.Call;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link CallEncoder#encode}.
 *
 * @param bundle the encoded bundle of {@code call}, shared between calls; null if it has none
 * @param handles the handles that the call captures or reaches through Vars, in order of discovery
 *     and possibly repeated, except those in collections that hold more than 16
 * @param hasUnlistedHandles whether such a collection exists
 */
public record CapturedCall(
    Call call,
    byte @Nullable [] bundle,
    List<Handle> handles,
    boolean hasUnlistedHandles) {}
