/**
 * Formats the result of a run. The JSON has these fields:
 *
 * <ul>
 *   <li>{@code throughput} and {@code operation_count} count the operations that completed in the
 *       measured interval.
 *   <li>{@code p50_ms}, {@code p99_ms}, {@code p999_ms}, {@code max_ms}, {@code late_count} and
 *       {@code longest_gap_ms} describe that interval, and {@code windows} has the figures of every
 *       10 s, with their largest p99 in {@code worst_window_p99_ms}. A thread of the load generator
 *       wakes at most every 0.5 ms, and that delay counts as latency.
 *   <li>{@code server_NAME_per_operation}, {@code client_NAME_per_operation} and {@code
 *       total_NAME_per_operation} exist for each {@code Resource}. Servers count only if the run
 *       started them, and clients include the workers on all machines. {@code server_busy_cores}
 *       and {@code client_busy_cores} are CPU time per second, and {@code steal_percent} is that of
 *       the worst load machine.
 *   <li>{@code phases}, the fields that start with {@code tail_}, and {@code threads} say where the
 *       time went.
 *   <li>{@code events} lists the faults, each with the limit {@code calm_p99_ms} and the time
 *       {@code calm_after_s}, which is absent if the run ended first. That time is an upper bound,
 *       up to 0.2 s too long ({@code RecoveryTimes}).
 *   <li>{@code settings} has the effective options. With {@code --servers}, {@code nodes} and
 *       {@code shards} come from the cluster. A client credential cannot ask for them, so with TLS
 *       {@code nodes} counts the listed addresses.
 *   <li>{@code audit} is {@code "ok"}, or the first violations. The text and HTML reports then
 *       begin with {@code AUDIT FAILED}.
 * </ul>
 *
 * <p>Some options add fields:
 *
 * <ul>
 *   <li>A dispatch run has {@code redelivery_count}, the deliveries of tasks after their first, and
 *       with {@code --reconnect-at} it has {@code closed_connection_count}.
 *   <li>{@code rebuild_s}, {@code rolling_restart_s} and {@code restart_s} end when every replica
 *       is a caught-up voter. {@code rebuild_s} begins at the server's start. A rebuild or a
 *       rolling restart that outlasts the interval is reported as {@code UNFINISHED}.
 *   <li>With {@code --lose-majority-at}, {@code outage_shard_count} counts the lost shards. Of the
 *       tasks that were scheduled in the outage, {@code outage_dependent_task_count} need one of
 *       those, also as the pool of a moved key. {@code outage_timely_percent} is the share of the
 *       others that finished within 1 s, and {@code refusal_count} counts the handlers that failed
 *       fast.
 *   <li>A burst adds {@code burst_throughput} and {@code burst_percent_of_rate}. Its event {@code
 *       restored the rate} has the time until calm, which for dispatch includes the backlog.
 *   <li>With {@code --timeout-ms}, {@code refusal_count} counts the refused writes, and {@code
 *       late_write_count} those that took effect after their callers had timed out. Neither counts
 *       as throughput, and any other failure ends the run.
 *   <li>{@code --backlog-mib} adds {@code publication_end_s}, {@code stopped_catch_up_rate}, {@code
 *       new_catch_up_rate} and {@code catch_up_end_s}. If that is within the measured interval,
 *       {@code catch_up_late_count} has the late tasks of the catch-ups.
 *   <li>The network floor adds {@code floor_throughput}, {@code p99_ratio_to_floor}, and {@code
 *       floor_p50_ms} and {@code floor_p99_ms} of the median load machine.
 * </ul>
 */
package lockstep.benchmark.report;
