package lockstep.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Pins the bytes that let any two releases refuse each other with a readable message. */
class HandshakeTest {
  @Test
  void handshakeKeepsItsLayout() {
    assertThat(Handshake.CODEC.encode(new Handshake(77, Handshake.Role.NODE, 5, 76)))
        .containsExactly(77, 2, 5, 76);
  }

  @Test
  void refusalKeepsItsLayout() {
    assertThat(HandshakeReply.CODEC.encode(new HandshakeReply.Refused("no")))
        .containsExactly(1, 2, 'n', 'o');
  }
}
