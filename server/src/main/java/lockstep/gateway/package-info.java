/**
 * Forwards the messages of clients to the leaders of their shards, and the replies back. A frame
 * costs system calls and a packet whatever it carries, so this merges the traffic of many clients.
 *
 * <p>A gateway drops late messages from a previous leader, which could overtake those of the next
 * one. It declares itself unavailable while it is draining, stopping or slow, or reaches no
 * majority of the nodes. It also does so to a client that it has not heard for 2 s.
 *
 * <p>A leader does not see a client's connection. So the gateway reports its active clients every
 * 100 ms, and each closed connection. The loss of a gateway does not count as the closing of its
 * clients.
 *
 * <p>Up to {@code max-direct-clients} connections, a gateway tells its clients to send to each
 * leader directly. Once it has exceeded that number, it returns to direct traffic when the cluster
 * has about half as many clients.
 *
 * <p>{@link Upstreams} limits each client by credit. Large values also wait while 4 MiB are unsent
 * on the connection between two nodes, which leaves room for replication.
 */
package lockstep.gateway;
