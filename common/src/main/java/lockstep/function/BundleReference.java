package lockstep.function;

/** The {@link ObjectLocation} at {@code offset} of a payload, which stands for {@code object}. */
record BundleReference(int offset, Object object) {
  /**
   * Makes {@code payload} refer to the object in {@code bundle}. Returns false if that lacks it.
   */
  boolean relocate(byte[] payload, CapturedBundle bundle) {
    ObjectLocation location = bundle.objectLocations().get(object);
    if (location != null) {
      System.arraycopy(location.toBytes(), 0, payload, offset, ObjectLocation.BYTES);
    }
    return location != null;
  }
}
