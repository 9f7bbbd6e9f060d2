package lockstep.sandbox.runtime;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import lockstep.function.Bundle;
import lockstep.function.LinkedBundle;
import lockstep.function.verifier.BundleVerifier;
import lockstep.function.verifier.VerificationException;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.BundleId;
import lockstep.protocol.Limits;
import lockstep.sandbox.transaction.TransactionRunner;

/** Verifies, instruments and links bundles. Linking can run shipped code, so callers meter it. */
final class BundleLinker extends SandboxLinkPolicy {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The class loader of a bundle, with its tables and its first chunks of metaspace. */
  private static final int BUNDLE_OVERHEAD_BYTES = 16 << 10;

  /** The size of a loaded, instrumented class relative to its class file. */
  private static final int CLASS_SIZE_FACTOR = 4;

  private final BundleVerifier verifier = new BundleVerifier();

  /** The bundles of stored comparators, which decoding finds inside values. */
  private final BundleCache embeddedBundles;

  BundleLinker(ClojureRuntime clojure, int maxEmbeddedBundles, MemoryBudget memory) {
    super(clojure);
    this.embeddedBundles =
        new BundleCache(
            maxEmbeddedBundles,
            memory.openAccount(MemoryBudget.Use.COMPARATOR_CODE),
            clojure::clearDispatchCaches);
  }

  LinkedBundle createEmptyBundle() {
    return LinkedBundle.createEmpty(this, TransactionRunner.HANDLE_RESOLVER);
  }

  LinkedBundle link(byte[] encodedBundle) {
    return requireNonNull(createEntry(BundleId.compute(encodedBundle), encodedBundle).bundle);
  }

  /**
   * Links a bundle and estimates its memory. Decoded constants take from 1 to 50 times their
   * encoded size, so they are counted by what decoding them allocates, which is an upper bound.
   */
  BundleCache.Entry createEntry(BundleId id, byte[] encodedBundle) {
    if (encodedBundle.length > Limits.MAX_BUNDLE_BYTES) {
      throw new VerificationException(
          "",
          "The function's code and constants take %d bytes, and the limit is %d. Keep large data"
                  .formatted(encodedBundle.length, Limits.MAX_BUNDLE_BYTES)
              + " in atoms.");
    }
    Bundle bundle = Bundle.CODEC.decode(encodedBundle);
    verifier.verifyBundle(bundle);
    ClassLoader loader = new BundleClassLoader(bundle);
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    LinkedBundle linked =
        LinkedBundle.link(encodedBundle, loader, this, TransactionRunner.HANDLE_RESOLVER);
    long dataBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    long classBytes = bundle.classes().stream().mapToLong(shipped -> shipped.bytes().length).sum();
    long heapBytes =
        BUNDLE_OVERHEAD_BYTES + encodedBundle.length + CLASS_SIZE_FACTOR * classBytes + dataBytes;
    return new BundleCache.Entry(id, heapBytes, linked, null);
  }

  @Override
  public void emitOutput(List<?> output) {
    TransactionRunner.offerOutput(output);
  }

  @Override
  public LinkedBundle loadBundle(byte[] encodedBundle) {
    BundleId id = BundleId.compute(encodedBundle);
    BundleCache.Entry entry = embeddedBundles.get(id);
    if (entry != null && entry.bundle != null && !entry.bundle.isDataModified()) {
      return entry.bundle;
    }
    BundleCache.Entry linked = createEntry(id, encodedBundle);
    embeddedBundles.add(linked);
    return requireNonNull(linked.bundle);
  }
}
