/**
 * Checks histories and logs against the guarantees. {@link HistoryChecker} takes {@link
 * HistoryEvent} records in any order, and runs in O(n log n) time, plus scans times expiring keys
 * and listings times values. {@code HistoryCheckerTest} plants a violation of each of these kinds:
 *
 * <ul>
 *   <li>Linearizability: two writers of one version, or a version order that contradicts real time.
 *   <li>Strict serializability: a cycle of write-write, write-read, read-write and real-time
 *       dependencies.
 *   <li>Exactly once: an operation that is applied twice, a version that no operation explains, or
 *       an effect of an operation that was reported as not applied.
 *   <li>Atomicity: an observed write, put or acknowledgement without the rest of its transaction.
 *   <li>Put order: a cycle of data dependencies and the order of the values in channels.
 *   <li>Watches: a repeated, reordered, skipped or missing event.
 *   <li>Scans and TTLs: an object that a scan repeats or omits, that is absent before its last TTL
 *       has passed, or that returns afterwards.
 *   <li>Channels: puts or first deliveries out of order, two holders, a lost value, a redelivery
 *       without a nack or a fault of the holder, a delivery before the end of its delay or before
 *       the acknowledgement of its key's previous value, an ended delivery that counts as held, or
 *       a put after a close.
 *   <li>Listings and buffer sizes: a listed value that was absent or out of order, a held value
 *       that is missing or has another holder, or a size that a later change has replaced.
 *   <li>Takes: a delivery that no client saw, without a fault or a failed take, or an empty poll or
 *       a winning default while a value was buffered.
 * </ul>
 *
 * <p>The simulator also runs these:
 *
 * <ul>
 *   <li>{@link SequencingChecker} requires that each transaction has one position, which the shards
 *       of its keys log after their grants, and that every key and channel follows the positions.
 *   <li>{@link OwnershipChecker} requires that a shard grants and writes only keys that it owns,
 *       and that each key ends with one owner, also in each backup. {@link ReturnChecker} follows a
 *       pool's writes to the next owner.
 *   <li>{@link EvictionChecker} requires that only the oldest values over a disk budget go before
 *       their retention.
 *   <li>{@link TopicChecker} requires that each subscription gets every value once, one at a time
 *       for each key and in the order of the commits, or reports a gap. That order also holds after
 *       a seek. In a restored backup it does not check the size of a gap.
 *   <li>{@link AccessChecker} requires that each success, watch event, delivery and denial agrees
 *       with a grant that could have been in effect. A full quota must refuse puts, and nothing but
 *       growth under its prefix.
 * </ul>
 */
package lockstep.checker;
