/**
 * A client's connections to servers.
 *
 * <p>{@link GatewaySelector} ranks the servers at random, with alternating zones. A server that has
 * just started is slow, so it ranks last for 10 to 40 s, a different time for each client. While
 * the gateway's status has {@code acceptsDirectTraffic}, the client also connects to each leader
 * that it uses. It closes a connection that it has not needed for 2 s, once its sessions are
 * attached elsewhere.
 *
 * <p>The client sends {@code Heartbeat} every second, and once more when a frame has had no answer
 * for about 0.5 s. It avoids a server whose silence continues for another 250 ms, and replaces the
 * connection after 4 s. Heartbeats end at the gateway, and are not logged. Their round trip sets
 * the spacing of frames ({@link FrameWindow}).
 *
 * <p>Reconnections have a jittered backoff of 10 to 500 ms. Many clients may reconnect at once, so
 * a client that has lost its connections makes one attempt, and one more every 250 ms. It offers to
 * resume its TLS session. It waits 1 to 4 s before it connects to a new standby, so that TLS
 * handshakes do not delay a failover.
 */
package lockstep.client.connection;
