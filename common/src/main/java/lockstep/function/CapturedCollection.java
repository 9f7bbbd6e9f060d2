package lockstep.function;

import org.jspecify.annotations.Nullable;

/** A root of a bundle: an immutable collection that a closure captured. It is equal by identity. */
record CapturedCollection(Object collection) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CapturedCollection captured && collection == captured.collection;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(collection);
  }
}
