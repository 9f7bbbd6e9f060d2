package lockstep.exchange;

import java.util.function.Consumer;
import lockstep.wire.WireReader;

/** The accepting side of a connection after its handshake. Runs on the connection's loop. */
public interface InboundSession {
  void handleFrame(WireReader frame);

  /** Reports that more of a frame of {@code frameBytes} has arrived, but not its end. */
  default void handlePartialFrame(int frameBytes) {}

  default void handleClose() {}

  static InboundSession of(Consumer<WireReader> onFrame, Runnable onClose) {
    return new InboundSession() {
      @Override
      public void handleFrame(WireReader frame) {
        onFrame.accept(frame);
      }

      @Override
      public void handleClose() {
        onClose.run();
      }
    };
  }
}
