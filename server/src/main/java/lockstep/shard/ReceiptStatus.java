package lockstep.shard;

/** How the entry that a client's receipt names relates to a leader's log. */
public enum ReceiptStatus {
  /** The log has the entry, or does not reach back to it. */
  PRESENT,
  /** The log lacks it, and an operator has accepted a loss of data since. */
  DISCARDED,
  /** The log lacks it. Unless the leader has been deposed, the shard has lost committed entries. */
  MISSING,
  /** The log lacks it, and no server has issued the receipt. */
  FORGED
}
