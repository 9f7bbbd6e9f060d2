package lockstep.function;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import lockstep.value.MutableSnapshot;
import org.jspecify.annotations.Nullable;

/** An immutable list of decoded arrays, dates and Java collections, which detects their changes. */
public final class MutableData {
  public static final MutableData NONE = new MutableData(null, null);

  private final @Nullable MutableSnapshot snapshot;
  private final @Nullable MutableData rest;

  private MutableData(@Nullable MutableSnapshot snapshot, @Nullable MutableData rest) {
    this.snapshot = snapshot;
    this.rest = rest;
  }

  MutableData add(Object value) {
    return new MutableData(new MutableSnapshot(value), this);
  }

  /** Returns a list of the objects of both this and {@code other}. */
  public MutableData concat(MutableData other) {
    MutableData result = other;
    for (MutableData node = this; node != null && node.snapshot != null; node = node.rest) {
      result = new MutableData(node.snapshot, result);
    }
    return result;
  }

  Set<Object> toIdentitySet() {
    Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    for (MutableData node = this; node != null && node.snapshot != null; node = node.rest) {
      objects.add(node.snapshot.value);
    }
    return objects;
  }

  public boolean isModified() {
    for (MutableData node = this; node != null && node.snapshot != null; node = node.rest) {
      if (node.snapshot.isModified()) {
        return true;
      }
    }
    return false;
  }
}
