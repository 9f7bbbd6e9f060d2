/**
 * Compares Lockstep with other systems. docs/peers.md has the rows, and the differences that favor
 * either side.
 *
 * <p>Lockstep's side is {@code bin/lockstep bench --json}, and both sides use the same latency
 * recorder. The servers share one disk. A row with a fault measures at least 4 s. A run with a
 * failed audit has no figure, and makes the exit status 1.
 *
 * <h2>Audits</h2>
 *
 * <ul>
 *   <li>In Ratis, SOFAJRaft and Hazelcast, no key may have fewer updates than were acknowledged.
 *       Duplicates are allowed up to the number of retries.
 *   <li>In NATS, each message must be stored once, and each consumer must get it once and
 *       acknowledge it.
 *   <li>PostgreSQL's standby must be synchronous before and after the run. The dispatch job must
 *       pass Lockstep's audit, and in {@code hub} each balance must be the sum of its transfers.
 * </ul>
 *
 * <h2>Tuning</h2>
 *
 * <ul>
 *   <li>Java servers have a pre-touched heap of 6 GiB, G1, transparent huge pages, 16 consensus
 *       groups and their default failure timeouts.
 *   <li>For Ratis and SOFAJRaft, a pipelined TCP front end replaces the library's client. It packs
 *       up to 512 operations into a log entry, with 2 entries in flight per group. Leaders are
 *       balanced, and a failed attempt is retried after 5 ms. In {@code latency} they get 64
 *       callers for the first three quarters of the warm-up.
 *   <li>Ratis has a {@code force.sync.num} of 1,024, no metadata entries, no appender wait and a
 *       retry cache of 1 s.
 *   <li>SOFAJRaft has an {@code applyBatch} of 256, shared timers and no statistics.
 *   <li>Hazelcast has 4,096 uncommitted entries, 1,024 entries per append, a snapshot every 100,000
 *       and 4 clients. Its CP persistence is an Enterprise feature.
 *   <li>NATS has a work-queue stream with 3 replicas and file storage, or for {@code topic} 3
 *       streams with 3 durable consumers each. Puts are asynchronous and have message ids, pulls
 *       take 4,096 messages, and acknowledgements are confirmed. Each client connects to the leader
 *       that serves it. {@code nats-synced} sets {@code sync_interval: always}.
 *   <li>PostgreSQL has a primary and one synchronous standby, which may both use all server cores.
 *       {@code postgresql.conf} keeps the data in shared buffers. Plans are generic, updates are
 *       heap-only, and the queue is vacuumed every second.
 * </ul>
 *
 * <p>In PostgreSQL one call of a stored function in {@code dispatch.sql} takes tasks with {@code
 * FOR UPDATE SKIP LOCKED}, applies them and deletes them, in one round trip and one transaction. It
 * locks rows in a fixed order, the busiest last. Puts and counter increments are always batched,
 * and workers learn of new tasks without polling.
 *
 * <p>{@code postgres-batched} has up to 256 tasks per transaction on 10 connections, or 256
 * transfers, netted per account, on 4. {@code postgres-unbatched} has one task per transaction on
 * 48 connections, or one transfer on 4.
 */
package lockstep.peers;
