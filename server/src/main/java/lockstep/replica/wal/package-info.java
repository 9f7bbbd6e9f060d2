/**
 * The records that replicas write to the write-ahead log, and the header of their snapshots.
 *
 * <p>From format 3, a leader's first entry holds the byte 150 and the 8 bytes of its term id in
 * place of commands. A replica may also repeat all entries after its snapshot as {@code EntryCopy}
 * records, and keeps the originals until the last copy is durable.
 *
 * <h2>Forced recovery</h2>
 *
 * <p>A restore or a forced recovery starts a shard from a {@link SeedSnapshot} at the first term of
 * an epoch, which no leader has. {@code Epochs} describes the bits of terms and other counters.
 * Bits 17 to 47 of a forced shard's replica ids are the time of its recovery, in seconds since
 * 2026, which only orders the routes of two recoveries with one epoch.
 *
 * <p>The membership of a forced shard has a placeholder of incarnation -1 for each node that has
 * lost its replica, until the shard has all its voters again. It ends with its {@code Lineage}, in
 * the replica ids of placeholders of incarnation -2: a random group id, and then the force ids of
 * up to 32 histories that the group has replaced.
 *
 * <p>A history's force id is its group id times {@code 0x9E3779B97F4A7C15}, plus bits 22 to 47 of
 * its last term if bits 32 to 47 are not 0. The first group has the id 0. A group that was forced
 * in format 1, 2 or 3 has no lineage, and its id is bits 17 to 63 of its replica ids.
 */
package lockstep.replica.wal;
