/**
 * The dispatch job, which docs/benchmarks.md defines. A depot has 10 to 100 items. A tenth of the
 * parcels are only created and deleted, or more if that is needed for a lifetime of 30 s.
 *
 * <p>In the mode {@code steps}, the transaction becomes separate idempotent swaps, a {@code dosync}
 * for the stock and an {@code ack!}. That {@code dosync} also marks the parcel, and a driver
 * ignores a task that a newer one has overtaken.
 *
 * <h2>The audit</h2>
 *
 * <p>{@link DispatchAudit} covers the warm-up too. Each task must have been delivered, and
 * acknowledged at most once. Exactly the expected parcels must exist, each with the expected number
 * of legs and the expected charge, which is a checksum of its tasks.
 *
 * <p>A killed worker may have committed a task without receiving the answer. Such a task has no
 * latency, and counts in {@code unanswered_task_count}. A frozen worker receives its answers when
 * it resumes, so those tasks count as late.
 *
 * <h2>Phases</h2>
 *
 * <p>{@link TaskPhases} reports these phases. The means of the first three add up to that of {@code
 * total}, but percentiles do not add up.
 *
 * <ul>
 *   <li>{@code queue} runs from the scheduled put to the start of the handler that acknowledges the
 *       task. It includes the put, the wait in the channel, the delivery and any earlier attempt.
 *   <li>{@code read} runs from there, after any {@code --handler-ms}, to the value of the parcel.
 *   <li>{@code transaction} runs from there to the answer to the acknowledgement, and in the mode
 *       {@code steps} includes all steps.
 *   <li>{@code put} runs from the scheduled put to the producer's answer.
 *   <li>{@code counter swap} follows the acknowledgement, and is not part of the latency.
 * </ul>
 *
 * <p>Three figures describe the slowest 1% of the tasks. {@code tail_mean_ms} is the mean of a
 * phase among them. {@code tail_top_driver_percent} is the share of them that have their most
 * frequent driver, and {@code tail_transfer_percent} the share that move stock, as 10% of all tasks
 * do.
 *
 * <p>On several machines, {@link ClockOffsets} estimates the offset of each pair every 5 s.
 */
package lockstep.benchmark.dispatch;
