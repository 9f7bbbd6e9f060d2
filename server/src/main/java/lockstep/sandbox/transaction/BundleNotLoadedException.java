package lockstep.sandbox.transaction;

import lockstep.protocol.BundleId;

/** A run needs a bundle that is not loaded. */
public final class BundleNotLoadedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient BundleId id;

  public BundleNotLoadedException(BundleId id) {
    super("bundle " + id + " is not loaded", null, false, false);
    this.id = id;
  }

  public BundleId getId() {
    return id;
  }
}
