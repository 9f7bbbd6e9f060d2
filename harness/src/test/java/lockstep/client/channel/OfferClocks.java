package lockstep.client.channel;

import java.util.function.LongSupplier;

/** Gives tests in other packages access to {@link Channels#offerClock}. */
public final class OfferClocks {
  private OfferClocks() {}

  /** Replaces the clock of the client of {@code channel}. */
  public static void setClock(RemoteChannel<?> channel, LongSupplier clock) {
    channel.channels.offerClock = clock;
  }
}
