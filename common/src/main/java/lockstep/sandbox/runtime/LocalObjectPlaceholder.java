package lockstep.sandbox.runtime;

import clojure.lang.Delay;
import clojure.lang.ILookup;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.sandbox.guard.Guard;
import lockstep.value.Handle;
import lockstep.value.PartialValue;
import org.jspecify.annotations.Nullable;

/**
 * Stands for an omitted part of a {@link PartialValue}. It refuses the operations that succeed on
 * any object, including {@code force}; the others fail on its class.
 */
final class LocalObjectPlaceholder extends Delay implements Handle, ILookup {
  LocalObjectPlaceholder() {
    super(null);
  }

  private static Error refuseUse() {
    return Guard.refuse("The comparator uses an object that exists only outside the sandbox.");
  }

  @Override
  public ObjectName getName() {
    return PartialValue.PLACEHOLDER_NAME;
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.CHANNEL;
  }

  @Override
  public Object valAt(Object key) {
    throw refuseUse();
  }

  @Override
  public Object valAt(Object key, Object notFound) {
    throw refuseUse();
  }

  @Override
  public Object deref() {
    throw refuseUse();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    throw refuseUse();
  }

  @Override
  public int hashCode() {
    throw refuseUse();
  }

  @Override
  public String toString() {
    throw refuseUse();
  }
}
