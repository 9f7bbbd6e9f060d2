package lockstep.value;

import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;

/** A reference to an atom, a ref or a channel. It is encoded as its kind and name. */
public interface Handle {
  ObjectName getName();

  ObjectKind getKind();
}
