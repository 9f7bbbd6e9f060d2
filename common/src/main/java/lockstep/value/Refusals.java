package lockstep.value;

import clojure.lang.Fn;
import clojure.lang.IAtom;
import clojure.lang.IDeref;
import clojure.lang.ITransientCollection;
import clojure.lang.IType;
import clojure.lang.MultiFn;
import clojure.lang.Ref;
import clojure.lang.Var;

/** Explains why a value has no encoding, and what to use instead. */
public final class Refusals {
  private Refusals() {}

  static UnencodableValueException refuseInState(Object value) {
    if (value instanceof Fn || value instanceof MultiFn || value instanceof Var) {
      return createException(value, "functions and Vars cannot be stored; store a keyword instead");
    } else if (value instanceof StoreMarker) {
      return createException(value, "a client cannot be stored; store a handle instead");
    } else if (isLocalChannel(value)) {
      return refuseValue(value);
    } else if (value instanceof IType) {
      return createException(value, "a deftype instance cannot be stored; use defrecord instead");
    }
    return refuseValue(value);
  }

  /** Returns the error for a value that neither state nor a call can hold. */
  public static UnencodableValueException refuseValue(Object value) {
    if (value instanceof IAtom || value instanceof Ref) {
      return createException(
          value,
          "a local atom or ref exists only in this process; pass its value, or use a Lockstep atom"
              + " or ref");
    } else if (isLocalChannel(value)) {
      return createException(
          value,
          "a core.async channel exists only in this process; use one from lsa/chan or"
              + " lsa/promise-chan");
    } else if (value instanceof IDeref) {
      return createException(value, "it exists only in this process; dereference it first");
    } else if (value instanceof ITransientCollection) {
      return createException(value, "it is transient; call persistent! first");
    }
    return createException(value, "the type is not supported; convert it to plain data");
  }

  /** Compares the name, because servers do not have core.async. */
  public static boolean isLocalChannel(Object value) {
    return value.getClass().getName().equals("clojure.core.async.impl.channels.ManyToManyChannel");
  }

  private static UnencodableValueException createException(Object value, String reason) {
    return new UnencodableValueException(
        "cannot encode " + value.getClass().getName() + ": " + reason);
  }
}
