package lockstep.handle;

import clojure.lang.AFn;
import clojure.lang.RT;
import clojure.lang.Util;
import java.io.IOException;
import java.io.Writer;
import java.util.Locale;
import lockstep.protocol.TopicName;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * A method for Clojure's printers that writes a handle as {@code #lockstep/atom "name"}. Their
 * default method for a reference would read its value.
 */
public final class HandlePrinter extends AFn {
  public static final HandlePrinter INSTANCE = new HandlePrinter();

  private HandlePrinter() {}

  /** Prints to {@code *out*}, as {@code clojure.pprint} requires. */
  @Override
  public @Nullable Object invoke(Object value) {
    return invoke(value, RT.OUT.deref());
  }

  @Override
  public @Nullable Object invoke(Object value, Object writer) {
    Handle handle = (Handle) value;
    Enum<?> topicKind = TopicName.findKind(handle.getObjectName());
    String kind =
        (topicKind != null ? topicKind : handle.getKind()).name().toLowerCase(Locale.ROOT);
    try {
      ((Writer) writer).write("#lockstep/" + kind + " ");
    } catch (IOException e) {
      throw Util.sneakyThrow(e);
    }
    return RT.var("clojure.core", "print-method").invoke(handle.getName(), writer);
  }
}
