/**
 * Measures processes with the operating system's counters, so the figures mean the same for every
 * version and for other systems. All but CPU time need Linux, and packets and bytes also need
 * {@code ss}. The counters are read at both ends of the measured interval, and before each fault.
 *
 * <h2>The table of threads</h2>
 *
 * <p>Threads of one name share a row, and the row {@code all} sums a process. A figure is a
 * percentage of the interval, summed over the row's threads. {@link ThreadActivity} defines the
 * columns, and {@code running} is the sum of {@code computing} and {@code kernel}. The text omits a
 * row whose columns other than {@code blocked} stay below 1.
 *
 * <p>The times running and runnable are the scheduler's own counts. The share of the kernel comes
 * from clock ticks. That of the disk comes from 50 samples per second of the threads {@code
 * worker}, which sync the WAL, and {@code background}. A thread that starts or ends in the interval
 * loses up to 1 s.
 *
 * <p>One busy shard can limit the rate before any row is full, because its turns move between the
 * workers. If nothing is saturated and latency is high, the servers wait for each other or for the
 * clients.
 */
package lockstep.benchmark.usage;
