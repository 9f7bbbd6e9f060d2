/**
 * The files of a data directory, which docs/disk-format.md lists. {@link NodeStorage} is the entry
 * point. These classes specify the bytes:
 *
 * <ul>
 *   <li>{@link WalPages} for the pages of the write-ahead log, and {@code WalRecord} for the
 *       records in them.
 *   <li>{@link AtomicFile} for {@code node.meta}, {@code min-version}, and the manifest and the
 *       tail copy of the log.
 *   <li>{@link ChunkOutputStream}, {@link ChunkedSnapshotStore} and {@code SnapshotFormat} for a
 *       snapshot.
 *   <li>{@link TopicBlock} for the segments of topics. Its integers are big-endian, and blocks are
 *       padded to 4 KiB.
 *   <li>{@link BackupArchive} for a backup. A reader checks the CRC-32 of an entry before it parses
 *       the entry.
 * </ul>
 *
 * <h2>The log</h2>
 *
 * <p>Segments are filled with zeros in the background, or reused as they are, so a commit changes
 * no file size or allocation. The first segment has 1 MiB, and later ones grow to {@code
 * wal-segment-size}.
 *
 * <p>{@link WalRecovery} finds damage from the synced position that a later page records. An idle
 * server writes one empty page, so that this covers its last write too. Damage to a write from
 * about the last 100 ms before a stop leaves no trace. A failed write or sync stops the process,
 * and the next start writes the last pages again, because the kernel may have kept them in its
 * cache without storing them.
 *
 * <h2>Snapshots</h2>
 *
 * <p>The header of a snapshot has its last log entry, the membership and, from format 3, the first
 * index and the id of up to 1,024 terms. The state includes the TTLs of objects and channels: the
 * duration of each that has not started, and the deadlines of the others on the shard's logged
 * clock. From format 4 it also lists the keys that have moved from the shard and to it. The copies
 * of the former and the objects of the latter are among its objects.
 *
 * <p>A snapshot is published only after the segments in its {@link SegmentManifest} are synced. A
 * replica that fetches a snapshot first copies the blocks that it lacks.
 *
 * <h2>Restart proofs</h2>
 *
 * <p>A host marker has the last boots, the synced log position, the host id, the verified shards,
 * the holders of a stop, and the peers that did not know the host id. The position is written after
 * each sync, and the rest when it changes. The hash in its name covers the cluster name, the node
 * id and the path of the data directory. At each start, a server keeps the markers of three
 * incarnations of its data directory, and deletes those that are an hour old and whose data
 * directory is gone.
 *
 * <p>A stop token has the boot, the final log position, the retired host id, the verified shards
 * and the holders. It is written after SIGTERM if enough peers are alive, and only the next start
 * uses it.
 *
 * <h2>Other rules</h2>
 *
 * <p>A quarantine that precedes a {@code force} is not deleted, but renamed to {@code unchosen-*}.
 * A directory that is created in a group-writable one with the set-group-ID bit gets mode 2770
 * ({@link PrivateFiles}).
 */
package lockstep.storage;
