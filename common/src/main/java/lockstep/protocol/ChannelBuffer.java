package lockstep.protocol;

/** The buffer of a channel. {@code size} is 0 for {@code UNBUFFERED} and 1 for {@code PROMISE}. */
public record ChannelBuffer(Kind kind, int size) {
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
