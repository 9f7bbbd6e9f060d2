package lockstep.client.session;

import java.util.concurrent.CompletableFuture;
import lockstep.protocol.Call;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** Encodes an ordered call again when a server has asked for a class. Called on the event loop. */
public interface CallRepeater {
  /** A call and the encoded bundle that it refers to, if any. */
  record EncodedCall(Call call, byte @Nullable [] bundle) {}

  /** Returns whether {@code result} asks for a class that the next encoding can include. */
  boolean acceptClassRequest(Result result);

  /**
   * Encodes the call on another thread, with all classes that servers have asked for. The future
   * has null if that fails, and the handler then gets a {@link Result.Failed}.
   */
  CompletableFuture<@Nullable EncodedCall> encodeCall();
}
