package lockstep.shard.object;

import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;

/** An entry of a listing. {@code byteCount} is the size of its encoded values. */
public record ObjectSummary(ObjectName name, ObjectKind kind, long byteCount) {}
