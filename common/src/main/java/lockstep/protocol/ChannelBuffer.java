package lockstep.protocol;

import java.util.Locale;

/** The buffer of a channel. {@code size} is 0 for {@code UNBUFFERED} and 1 for {@code PROMISE}. */
public record ChannelBuffer(Kind kind, int size) {
  public static final ChannelBuffer UNBUFFERED = new ChannelBuffer(Kind.UNBUFFERED, 0);

  public ChannelBuffer {
    boolean isValid =
        switch (kind) {
          case UNBUFFERED -> size == 0;
          case PROMISE -> size == 1;
          case FIXED, DROPPING, SLIDING -> size > 0;
        };
    if (!isValid) {
      throw new IllegalArgumentException("invalid size " + size + " for a " + kind + " buffer");
    }
  }

  /** Returns the error message for {@code use}, which the unbuffered {@code channel} refuses. */
  public static String describeUnbufferedRefusal(ObjectName channel, String use) {
    return ("%s needs a buffer, and channel %s has none, which is the default of lsa/chan. Use a"
            + " plain put such as >!!, or create the channel with a buffer, as in (lsa/chan client name 100);"
            + " lsa/set-buffer! adds one to an existing channel")
        .formatted(use, channel);
  }

  /** Returns whether a caller that asks for {@code other} would get different losses or waits. */
  public boolean conflictsWith(ChannelBuffer other) {
    return kind != other.kind || (kind != Kind.FIXED && size != other.size);
  }

  /** Returns a noun phrase for error messages. */
  public String describe() {
    return switch (kind) {
      case UNBUFFERED -> "no buffer (the default of lsa/chan)";
      case PROMISE -> "a promise buffer";
      case FIXED, DROPPING, SLIDING ->
          "a " + kind.name().toLowerCase(Locale.ROOT) + " buffer of size " + size;
    };
  }

  /** The buffer kinds of core.async. */
  public enum Kind {
    UNBUFFERED,
    FIXED,
    DROPPING,
    SLIDING,

    /**
     * Keeps the first value and hands a copy to every take. Its deliveries are not held: they are
     * never redelivered, not even after an attach (so a client renews its demand then), and
     * acknowledging one succeeds and does nothing.
     */
    PROMISE
  }
}
