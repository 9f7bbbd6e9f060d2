package lockstep.protocol;

import lockstep.transport.Address;
import org.jspecify.annotations.Nullable;

/**
 * Where a node listens.
 *
 * @param resolvedAddress the IP address at which the sender reaches the host name in {@code
 *     address}, or null. A client's JVM may have cached an older one.
 * @param zone the node's failure zone
 */
public record NodeAddress(
    int nodeId, Address address, @Nullable Address resolvedAddress, String zone) {}
