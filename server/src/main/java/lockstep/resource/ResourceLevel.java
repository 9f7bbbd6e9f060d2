package lockstep.resource;

/** How much of its disk or heap a node has used, in ascending order. */
public enum ResourceLevel {
  NORMAL,
  /** Its shards refuse writes that add data, except those that let workers drain a backlog. */
  REFUSING_GROWTH,
  /** It has also used the slack for those exceptions. */
  CRITICAL
}
