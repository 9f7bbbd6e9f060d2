package lockstep.sandbox.runtime;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.function.Bundle;
import lockstep.function.LinkedBundle;
import lockstep.function.verifier.BundleVerifier;
import lockstep.handle.AtomHandle;
import lockstep.handle.Handles;
import lockstep.handle.RefHandle;
import lockstep.handle.Store;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.sandbox.guard.Guard;
import lockstep.value.Handle;
import lockstep.value.HandleResolver;
import lockstep.value.PartialValue;

/**
 * Links bundles in the sandbox of a client, where handles give no access to the cluster.
 * Thread-safe.
 */
final class ComparatorLinker extends SandboxLinkPolicy implements HandleResolver {
  private static final int MAX_LINKED_BUNDLE_COUNT = 64;

  private record ChannelName(ObjectKind getKind, ObjectName getObjectName) implements Handle {
    @Override
    public Handle withAutoAck() {
      return this;
    }

    @Override
    public String toString() {
      return Handles.describe(this);
    }
  }

  private final ClojureRuntime clojure;
  private final Map<BundleId, LinkedBundle> bundles = new ConcurrentHashMap<>();
  private final Store store =
      (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(),
              new Class<?>[] {Store.class},
              (proxy, method, arguments) -> {
                throw Guard.refuse(
                    "Using an atom or a ref is refused in a stored comparator that a client runs. Compare only the elements.");
              });

  ComparatorLinker(ClojureRuntime clojure) {
    super(clojure);
    this.clojure = clojure;
  }

  @Override
  public LinkedBundle loadBundle(byte[] encodedBundle) {
    BundleId id = BundleId.compute(encodedBundle);
    LinkedBundle linked = bundles.get(id);
    if (linked == null || linked.isDataModified()) {
      Bundle bundle = Bundle.CODEC.decode(encodedBundle);
      new BundleVerifier().verifyBundle(bundle);
      linked =
          LinkedBundle.link(
              encodedBundle,
              new BundleClassLoader(bundle, /* hasPlaceholders= */ true),
              this,
              this);
      if (bundles.size() >= MAX_LINKED_BUNDLE_COUNT) {
        bundles.clear();
        clojure.clearDispatchCaches();
      }
      bundles.put(id, linked);
    }
    return linked;
  }

  /** A lookup is no call, so it has no caller to emit {@code output}. */
  @Override
  public void emitOutput(List<?> output) {}

  @Override
  public Handle resolveHandle(ObjectKind kind, ObjectName name) {
    return switch (kind) {
      case ATOM -> new AtomHandle<>(store, name);
      case REF -> new RefHandle<>(store, name);
      case CHANNEL ->
          PartialValue.isPlaceholder(name)
              ? LocalObjectPlaceholder.createPlaceholder(name)
              : new ChannelName(kind, name);
    };
  }

  @Override
  public Store getStore() {
    return store;
  }
}
