package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.Test;

/** A copy of a proposal arrives after the decision of its attempt. */
class DelayedProposalTest {
  private final ShardFixture fixture = new ShardFixture(2);

  @Test
  void secondClaimEndsWhileTheResultIsWithheld() {
    ObjectName key = fixture.createName("key", 1);
    ObjectName channel = fixture.createName("tasks", 1);
    fixture
        .connect(1)
        .call(
            new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.PutsAppended);
    TestClient client = fixture.connect(0);
    client.transact(
        List.of(fixture.createName("key", 0), key),
        List.of(),
        List.of(channel),
        run -> run.append(key, "a") + run.put(channel, "a"));
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.sendMessage(0, 1, fixture.findMessages(LinkMessage.Propose.class).get(0));
    fixture.checkQuiescence();
    assertThat(client.unanswered).isEmpty();
    assertThat(fixture.readValue(key)).isEqualTo("a");
  }
}
