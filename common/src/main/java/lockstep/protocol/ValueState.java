package lockstep.protocol;

/** Where an unacknowledged value of a channel is. */
public enum ValueState {
  /** A taker has it. */
  HELD,

  /** It waits for a taker, or for an earlier value of its ordering key. */
  BUFFERED,

  /** It was put or given back with a delay. */
  DELAYED
}
