/**
 * The connections between nodes, and failure detection.
 *
 * <p>Each node opens a control connection to every peer, for pings, routes and placement ({@link
 * ControlMessage}). Each pair of nodes shares one data connection, on which a node receives a
 * prefix of what was sent to it. When that connection changes, Raft, the links between shards and
 * the clients all resend.
 *
 * <p>Two nodes exchange data only while each takes the other for alive, so a firewall rule in one
 * direction isolates a node in both. A data connection that carries nothing for 8 failure timeouts
 * is opened again, and after 16 through a relay, until a direct trial connection is answered. A
 * node refuses a server that has the id of a running peer, but another data directory.
 *
 * <p>Every message between nodes carries the sender's synced WAL position. {@link PeerPositions}
 * remembers it, and so can show a restarted peer that its disk was rolled back.
 */
package lockstep.peer;
