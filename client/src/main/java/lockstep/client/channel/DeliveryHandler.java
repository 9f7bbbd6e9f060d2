package lockstep.client.channel;

import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Processes the values of a channel for {@link RemoteChannel#consume}. */
public interface DeliveryHandler<T> {
  /**
   * Processes one delivery; may block. The delivery is acknowledged on return, unless the handler
   * settled it, and is given back if the handler throws.
   *
   * @return null, or a stage whose completion stands for the return or the exception
   */
  @Nullable CompletionStage<?> handle(Delivery<T> delivery) throws Exception;
}
