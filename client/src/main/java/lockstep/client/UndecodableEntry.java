package lockstep.client;

import clojure.lang.AFn;
import clojure.lang.AMapEntry;
import clojure.lang.Cons;
import clojure.lang.ISeq;
import clojure.lang.LazySeq;
import clojure.lang.Util;

/**
 * The entry of a scan for an object whose value this process cannot decode. Only reading that value
 * throws, so the caller can still use the handle and the other entries.
 */
@SuppressWarnings("serial")
final class UndecodableEntry extends AMapEntry {
  private final Object handle;
  private final Throwable failure;

  UndecodableEntry(Object handle, Throwable failure) {
    this.handle = handle;
    this.failure = failure;
  }

  @Override
  public Object key() {
    return handle;
  }

  @Override
  public Object getKey() {
    return handle;
  }

  @Override
  public Object val() {
    throw Util.sneakyThrow(failure);
  }

  @Override
  public Object getValue() {
    return val();
  }

  /** Lets {@code first} return the handle. */
  @Override
  public ISeq seq() {
    return new Cons(
        handle,
        new LazySeq(
            new AFn() {
              @Override
              public Object invoke() {
                return val();
              }
            }));
  }
}
