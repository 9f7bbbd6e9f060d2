/**
 * The proxy of {@code --round-trip-ms}. It works with every workload, fault and TLS, but not with
 * {@code --servers} or {@code --floor}. The {@code proxy} rows of the table of threads show whether
 * it was the bottleneck.
 *
 * <p>It loses no packets, and limits bandwidth only by holding at most 4 MiB per direction of a
 * connection. Connecting takes no round trip, and a connection to a server that is down is accepted
 * and then closed.
 */
package lockstep.benchmark.delay;
