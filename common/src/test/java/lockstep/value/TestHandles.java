package lockstep.value;

import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;

/** Handles that hold only a kind and a name, and the store that they belong to. */
public final class TestHandles implements HandleResolver, StoreMarker {
  public static final TestHandles INSTANCE = new TestHandles();

  private record TestHandle(ObjectKind getKind, ObjectName getObjectName) implements Handle {}

  private TestHandles() {}

  public static Handle createAtom(String name) {
    return new TestHandle(ObjectKind.ATOM, ObjectName.of(name));
  }

  @Override
  public Handle resolveHandle(ObjectKind kind, ObjectName name) {
    return new TestHandle(kind, name);
  }

  @Override
  public StoreMarker getStore() {
    return this;
  }
}
