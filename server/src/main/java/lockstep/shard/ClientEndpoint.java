package lockstep.shard;

import java.util.NoSuchElementException;
import lockstep.protocol.ClientMessage;

/** One client connection, as a shard's leader sees it. Compared by identity. */
public interface ClientEndpoint {
  boolean isOpen();

  /**
   * Returns whether the client's own connection has ended. An endpoint also closes when its gateway
   * fails, which says nothing about the client.
   */
  default boolean hasDisconnected() {
    return !isOpen();
  }

  /** Returns how many clients disconnected at about the same time as this one, itself included. */
  default int countSimultaneousDisconnections() {
    return 1;
  }

  /** Returns when the last frame arrived or, if the connection is closed, when it closed. */
  long getLastActivityNanos();

  /** Returns whether the client reads too slowly to be sent further watch events and values. */
  boolean isCongested();

  /** Returns the client's IP address, by which its sessions are counted. */
  default String getHost() {
    return "";
  }

  /** Returns the name in the client's certificate, or "" without TLS. */
  default String getPrincipal() {
    return "";
  }

  /** Returns how long {@code message}, which has a deadline, has been queued since it was sent. */
  long measureAgeMillis(ClientMessage.Timed message);

  /** Runs {@code task} in this client's share of the thread, unless the connection closes first. */
  void execute(Runnable task);

  /**
   * Returns whether {@code request} is being dispatched, the client's turn continues, and its next
   * message is a {@linkplain lockstep.protocol.RequestRun#hasSmallSuccessor small successor}.
   */
  default boolean hasSuccessor(ClientMessage.Request request) {
    return false;
  }

  /** Consumes the message that {@link #hasSuccessor} has found. */
  default ClientMessage.Request takeSuccessor() {
    throw new NoSuchElementException("the client has no successor");
  }

  /** Counts values for this client that await a commit; a negative {@code bytes} undoes that. */
  default void addHeldBytes(long bytes) {}
}
