package lockstep.benchmark.micro;

import clojure.java.api.Clojure;
import lockstep.function.CallEncoder;
import lockstep.function.verifier.BundleVerifier;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.sandbox.SandboxedComparator;
import lockstep.value.Handle;
import lockstep.value.HandleResolver;
import lockstep.value.StoreMarker;

/** The values and functions of the microbenchmarks, which resemble those of the dispatch job. */
final class Samples implements HandleResolver, StoreMarker {
  static final Samples RESOLVER = new Samples();
  static final CallEncoder ENCODER =
      new CallEncoder(new BundleVerifier(), SandboxedComparator::new);

  private record SampleHandle(ObjectKind getKind, ObjectName getObjectName) implements Handle {}

  private Samples() {}

  /** Returns the value of the last form in the Clojure {@code source}. */
  static Object evaluateSource(String source) {
    return Clojure.var("clojure.core/load-string").invoke("(ns samples) " + source);
  }

  static Handle createAtom(String name) {
    return RESOLVER.resolveHandle(ObjectKind.ATOM, ObjectName.of(name));
  }

  @Override
  public Handle resolveHandle(ObjectKind kind, ObjectName name) {
    return new SampleHandle(kind, name);
  }

  @Override
  public StoreMarker getStore() {
    return this;
  }
}
