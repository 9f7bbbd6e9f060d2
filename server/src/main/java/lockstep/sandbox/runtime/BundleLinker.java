package lockstep.sandbox.runtime;

import clojure.lang.Var;
import lockstep.function.Bundle;
import lockstep.function.LinkPolicy;
import lockstep.function.LinkedBundle;
import lockstep.function.verifier.BundleVerifier;
import lockstep.function.verifier.VerificationException;
import lockstep.protocol.BundleId;
import lockstep.protocol.Limits;
import lockstep.sandbox.transaction.TransactionRunner;

/** Verifies, instruments and links bundles. Linking can run shipped code, so callers meter it. */
final class BundleLinker implements LinkPolicy {
  private final ClojureRuntime clojure;
  private final BundleVerifier verifier = new BundleVerifier();

  /** The bundles of stored comparators, which decoding finds inside values. */
  private final BundleCache embeddedBundles;

  BundleLinker(ClojureRuntime clojure, int maxEmbeddedBundles) {
    this.clojure = clojure;
    this.embeddedBundles = new BundleCache(maxEmbeddedBundles, clojure::clearDispatchCaches);
  }

  LinkedBundle createEmptyBundle() {
    return LinkedBundle.createEmpty(this, TransactionRunner.HANDLE_RESOLVER);
  }

  LinkedBundle link(byte[] encodedBundle) {
    if (encodedBundle.length > Limits.MAX_BUNDLE_BYTES) {
      throw new VerificationException(
          "",
          "The function's code and constants take %d bytes, and the limit is %d. Keep large data"
                  .formatted(encodedBundle.length, Limits.MAX_BUNDLE_BYTES)
              + " in atoms.");
    }
    Bundle bundle = Bundle.CODEC.decode(encodedBundle);
    verifier.verifyBundle(bundle);
    return LinkedBundle.link(
        encodedBundle, new BundleClassLoader(bundle), this, TransactionRunner.HANDLE_RESOLVER);
  }

  @Override
  public Var resolveVar(String name) {
    return clojure.resolveVar(name);
  }

  /** Allows any visible class, since the members that code uses through it are checked. */
  @Override
  public Class<?> resolveClass(String name) {
    try {
      return Class.forName(name, false, BundleLinker.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new VerificationException(
          "", "The server lacks the class " + name + ". Refer to it only in the client.");
    }
  }

  @Override
  public LinkedBundle loadBundle(byte[] encodedBundle) {
    BundleId id = BundleId.compute(encodedBundle);
    BundleCache.Entry entry = embeddedBundles.get(id);
    if (entry != null && entry.bundle != null && !entry.bundle.isDataModified()) {
      return entry.bundle;
    }
    LinkedBundle bundle = link(encodedBundle);
    embeddedBundles.add(new BundleCache.Entry(id, encodedBundle.length, bundle, null));
    return bundle;
  }
}
