/**
 * Applies the logs and snapshots of formats 1 to 3, and converts their state to the current format.
 * The rules are those of release 0.3.0, and are frozen: a log replays correctly only by the rules
 * that wrote it. Before you change a rule or a layout in a class that this package uses, copy that
 * class here.
 *
 * <p>No client of those formats can connect, so the conversion ends every session. This package
 * therefore omits what only a client could observe: results, watches, and the order of requests.
 */
package lockstep.shard.legacy;
