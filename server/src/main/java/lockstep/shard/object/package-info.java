/**
 * The atoms, refs, bundles and watches of a shard.
 *
 * <p>A new value is logged, and sent to a participant, as a {@link ValueDelta} from the present one
 * if that halves its size. The leader keeps large, busy values decoded, and encodes only the
 * changed nodes of their hash maps, hash sets and vectors.
 *
 * <p>A scan ({@link RecordScanner}) waits like a read for the granted names in its range, including
 * those of objects that do not exist yet. Its cursor stays valid across resizes and leaders.
 *
 * <p>A TTL is a write of its transaction, and starts at the next {@code AdvanceClock}. The deletion
 * of a granted key queues behind its holders, and checks the TTL again in its turn.
 */
package lockstep.shard.object;
