package lockstep.gateway;

import java.util.List;
import lockstep.wire.Codec;
import lockstep.wire.Tag;

/**
 * What a gateway tells the loops of a node about the clients whose messages it forwards there. A
 * client id is unique within one run of the gateway.
 */
sealed interface ClientEvent {
  Codec<ClientEvent> CODEC = Codec.of(ClientEvent.class);

  /** Precedes the client's first message on each connection between the two nodes. */
  @Tag(0)
  record Opened(long clientId, String host, String principal) implements ClientEvent {}

  /** The client's connection to the gateway has ended. */
  @Tag(1)
  record Closed(long clientId) implements ClientEvent {}

  /** The gateway has heard from these clients since its last report. */
  @Tag(2)
  record Active(List<Long> clientIds) implements ClientEvent {}
}
