package lockstep.protocol;

import lockstep.transport.Address;

/** Where clients and peers reach the server with id {@code nodeId}. */
public record NodeAddress(int nodeId, Address address) {}
