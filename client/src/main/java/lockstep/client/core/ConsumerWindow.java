package lockstep.client.core;

import lockstep.protocol.DeliveryId;

/** A consumer's standing demand, as {@link DeliveryWindow} describes it. Thread-safe. */
public interface ConsumerWindow {
  void setSize(int size);

  /** Reports, once for each delivered value, that the consumer has finished with it. */
  void releaseValue(DeliveryId id);

  void close();
}
