/**
 * The replicated state of keys that move between their home and a pool. Ownership covers the name,
 * whether or not an object exists. A move and its return take four commands:
 *
 * <ol>
 *   <li>The home logs {@code MoveOut}, which sends {@code Adopt} with the object, its validator's
 *       code, a move id and a position.
 *   <li>The pool receives that, owns the key, and raises its position bound.
 *   <li>The pool logs {@code MoveBack}, which sends {@code Return} with the same content and the
 *       rest of a TTL.
 *   <li>The home receives that, replaces its copy, owns the key, and raises its position bound.
 * </ol>
 *
 * <p>The receiver first answers an offer, so that no key goes to a shard whose loss is not detected
 * yet. No key moves to a shard that is unreachable, congested or short of a resource. The move then
 * queues behind the key's holders, and nothing overtakes it. In transit nobody owns the key. A
 * shard checks its ownership at a proposal, before a grant, before a run and before it answers a
 * read.
 *
 * <p>A write that would make a key too large for its pool waits: its coordinator recalls the key,
 * even to a home that is short of a resource, and runs the call again. The home keeps it for 5 s.
 *
 * <p>Reads, scans and new watches at the home wait for a {@code Refresh}, which the pool answers
 * with a {@code Copy} after its present grants. A pool's scans omit adopted keys. The pool sends
 * each write of a watched key as a {@code Mirror}. While its outbox is half full it sends none, and
 * the watches later skip to the current value. It also sends a {@code Copy} of each changed key
 * about every 2 s.
 *
 * <p>A TTL that is set at a pool runs there, and a return can lengthen it by a second. The copy has
 * the TTL too, and starts it if a forced pool loses the key.
 *
 * <h2>After a forced recovery</h2>
 *
 * <p>A pool keeps each key's last {@code Return} ({@link RetainedReturns}). Above 1 MiB it asks the
 * homes, and drops those that all their replicas have synced, except the newest 512 KiB. At 8 MiB
 * the pool adopts no key.
 *
 * <p>When a link restarts, the pool repeats the updates in its outbox and its retained returns,
 * which the home applies once, by move id and version. The pool suspends that home's keys, and
 * reports them. The home confirms each key whose move is its latest, or later than any that it
 * remembers. For the other keys its copy becomes the object. A home that was itself forced may have
 * forgotten any move, so it serves no object until every pool has reported. A home that restarts
 * empty takes no object from a return.
 */
package lockstep.shard.move;
