/**
 * Applies the logs and snapshots of formats 1 to 3, and converts their state to the current format.
 * The rules are those of release 0.3.0, and are frozen: a log replays correctly only by the rules
 * that wrote it. Before you change a rule or a layout in a class that this package uses, copy that
 * class here.
 *
 * <p>No client of those formats can connect, so the conversion ends every session. This package
 * therefore omits what only a client could observe: results, watches, and the order of requests.
 * The conversion changes the state as follows:
 *
 * <ul>
 *   <li>A held delivery returns to its channel with a higher delivery count. If a transaction has
 *       locked it, that transaction decides.
 *   <li>A put that waits for room enters its channel, even a full or an unbuffered one.
 *   <li>The first parts of a large put through a transducer enter their channel if they may hold
 *       the inputs of earlier puts. Otherwise they are dropped, because that put has not returned.
 *   <li>Demand, reservations, watches and retained results are dropped.
 *   <li>A transaction that has committed on its coordinator completes on every shard, even with
 *       puts on an unbuffered channel. Any other is aborted.
 * </ul>
 *
 * <p>A log without a {@code SetFormatVersion} follows format 1. Until the conversion, a replica
 * writes its snapshots in format 3. {@code LegacyReplayTest} replays logs of each release against
 * the snapshots around them, and {@code FormatConversionTest} continues from the state that format
 * 4 lacks.
 */
package lockstep.shard.legacy;
