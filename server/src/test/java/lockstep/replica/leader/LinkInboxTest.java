package lockstep.replica.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import lockstep.shard.LinkInput;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.EncodedCommand;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.junit.jupiter.api.Test;

class LinkInboxTest {
  private final LinkInbox inbox = new LinkInbox();

  @Test
  void batchKeepsItsOrderExceptThatGrantsComeLast() {
    LinkInput firstGrant = new LinkInput(1, new LinkMessage.Granted(0, 7, 1, null, List.of()));
    LinkInput vote = new LinkInput(2, new LinkMessage.Vote(8, 1, 1));
    LinkInput secondGrant = new LinkInput(2, new LinkMessage.Granted(0, 8, 1, null, List.of()));
    LinkInput refusal = new LinkInput(1, new LinkMessage.Refused(9));
    List.of(firstGrant, vote, secondGrant, refusal).forEach(this::receiveInput);

    assertThat(inbox.takeBatch()).containsExactly(vote, refusal, firstGrant, secondGrant);
    assertThat(inbox.isEmpty()).isTrue();
  }

  @Test
  void malformedCommandFailsBeforeItJoinsTheBatch() {
    EncodedCommand command = EncodedCommand.CODEC.decode(new byte[] {1, (byte) 254});
    assertThatThrownBy(() -> receiveInput(new LinkInput(1, new LinkMessage.Deliver(0, command))))
        .isInstanceOf(MalformedDataException.class);
    assertThat(inbox.takeBatch()).isEmpty();
  }

  private void receiveInput(LinkInput input) {
    WireWriter body = new WireWriter();
    body.writeVarInt(input.source());
    LinkMessage.CODEC.write(body, input.message());
    inbox.readMessage(new WireReader(body.toByteArray()));
  }
}
