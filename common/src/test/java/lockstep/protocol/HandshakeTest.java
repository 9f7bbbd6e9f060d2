package lockstep.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Pins the bytes that let any two releases refuse each other with a readable message. */
class HandshakeTest {
  @Test
  void handshakeStartsWithVersion() {
    assertThat(Handshake.CODEC.encode(new Handshake(77, Handshake.Role.CLIENT, 5))).startsWith(77);
  }

  @Test
  void refusalKeepsItsLayout() {
    assertThat(HandshakeReply.CODEC.encode(new HandshakeReply.Refused("no")))
        .containsExactly(1, 2, 'n', 'o');
  }
}
