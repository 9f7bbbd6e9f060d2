/**
 * Event loops, the pool of threads that runs them, and connections. A connection starts with a
 * {@link Preamble}, and then carries the frames of {@link FrameDecoder}.
 *
 * <p>{@link CycleScheduler} has the rules of a server's cycles. A loop that misses the deadline of
 * a cycle delays no other, and its output leaves with a later cycle. Under a backlog turns queue in
 * order, the network loop's too, so cycles and batches grow.
 *
 * <p>A client batches too. {@link RequestPacer} lets its loop sleep between cycles while takes wait
 * for values, and it spins only for a caller that runs one operation at a time ({@link Spinning}).
 */
package lockstep.transport;
