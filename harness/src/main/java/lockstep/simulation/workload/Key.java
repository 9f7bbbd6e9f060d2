package lockstep.simulation.workload;

import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * An atom or a ref. It is absent at version 0.
 *
 * @param mirror an object that each write creates or deletes: it holds the key's value while the
 *     version number is odd
 */
record Key(long id, ObjectName name, @Nullable ObjectName mirror) {}
