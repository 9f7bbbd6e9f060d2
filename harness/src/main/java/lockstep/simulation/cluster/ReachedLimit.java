package lockstep.simulation.cluster;

/** What shows that the load of a seed has reached one of its {@link ScaledLimits}. */
public enum ReachedLimit {
  /** A leader closed a full entry within an input. */
  ENTRY,
  /** A tick overtook inputs that had waited for a whole tick interval. */
  BLOCKED_INPUTS,
  /** An outbox had its largest size. */
  OUTBOX,
  /** A grant had at least half of what a transaction may read. */
  GRANT,
  /** A session had as many unreleased requests as its client may leave unanswered. */
  WINDOW,
  /** The state of a server was above {@code max-state-size}. */
  HEAP
}
