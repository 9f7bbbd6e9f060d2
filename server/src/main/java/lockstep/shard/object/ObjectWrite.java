package lockstep.shard.object;

import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** A change to one atom or ref. */
public sealed interface ObjectWrite {
  ObjectName name();

  /** Sets the value of an existing object, and keeps its kind, validator and metadata. */
  @Tag(0)
  record SetValue(ObjectName name, byte[] value) implements ObjectWrite {}

  /** Creates or overwrites the object. Watches see the write only if {@code isValueChanged}. */
  @Tag(1)
  record Replace(ObjectName name, StoredObject object, boolean isValueChanged)
      implements ObjectWrite {}

  /** Removes the object if it exists. */
  @Tag(2)
  record Delete(ObjectName name) implements ObjectWrite {}

  /** The short form of a {@link SetValue} whose value resembles the present one. */
  @Tag(3)
  record Patch(ObjectName name, ValueDelta delta) implements ObjectWrite {}

  /** Replaces the TTL of the object, if it exists. It follows any other write of that name. */
  @Tag(4)
  record SetTtl(ObjectName name, TimeToLive ttl) implements ObjectWrite {}

  /** Returns the value that this write contains in full, or null. */
  default byte @Nullable [] findValue() {
    if (this instanceof SetValue write) {
      return write.value();
    }
    return this instanceof Replace write ? write.object().value() : null;
  }
}
