package lockstep.handle;

import clojure.lang.IDeref;

/**
 * A delivery as a shipped function sees it. {@link ChannelHandle#acknowledge} and {@link
 * ChannelHandle#isHeld} accept it in place of its value.
 */
public interface DeliveryHandle<T> extends IDeref {
  T getValue();

  @Override
  default Object deref() {
    return getValue();
  }
}
