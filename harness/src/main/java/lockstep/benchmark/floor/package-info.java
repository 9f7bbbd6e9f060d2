/**
 * The network floor of the dispatch job ({@link NetworkFloor}). A worker gets 32 consecutive tasks.
 * The floor's latency is the sum of the same percentile of puts and of handlers, so its p99 is
 * somewhat too high.
 *
 * <p>{@code bench dispatch} measures it before loading data, with the same rate and clients, for at
 * most 8 s after at most 8 s of warm-up. A {@link FloorServer} uses no CPU between runs, and serves
 * one run at a time. If one ends, restart them all.
 */
package lockstep.benchmark.floor;
