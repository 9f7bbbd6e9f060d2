package lockstep.shard.channel;

/**
 * What waits for a channel in the memory of its leader.
 *
 * @param transactionCount the units of room that parked writes and new transactions leave for
 *     transactions in their turn
 * @param pollCount the polls that wait for the value of such a transaction, and count as its takers
 */
public record WaiterCounts(int transactionCount, int pollCount) {
  public static final WaiterCounts NONE = new WaiterCounts(0, 0);
}
