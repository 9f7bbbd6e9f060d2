package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.link.Effects;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.Proposal;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.AttemptIds;
import org.junit.jupiter.api.Test;

/** Two claims on one channel can get their decisions in either order. */
class HeldPutsTest {
  private static final long ATTEMPT_ID = AttemptIds.createId(1, 1);

  private final ShardFixture fixture = new ShardFixture(3);
  private final ObjectName channel = fixture.createName("events", 1);
  private ShardState state;

  private void grantClaim(int coordinator, long rank) {
    Footprint footprint = new Footprint(List.of(), List.of(), List.of(channel));
    state.participant.grantClaim(
        coordinator, new Proposal(ATTEMPT_ID, 0, rank, footprint, null), List.of());
  }

  private void commitPut(int coordinator, long position, String value) {
    Effects effects =
        new Effects(List.of(), List.of(), List.of(new Effects.Put(channel, value.getBytes(UTF_8))));
    state.participant.applyDecision(
        coordinator,
        new LinkCommand.Commit(new LinkCommand.Apply(ATTEMPT_ID, effects, null), position));
  }

  @Test
  void putWaitsForAClaimWithALowerPosition() throws IOException {
    ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10);
    fixture.connect(1).call(new Operation.CreateChannel(channel, buffer));
    fixture.settle();
    state = RecoveredTransactionTest.copyState(fixture, 1);
    grantClaim(0, 100);
    grantClaim(2, 200);

    commitPut(2, 200, "second");
    assertThat(state.channels.countBufferedValues()).isZero();
    commitPut(0, 100, "first");

    RecoveredTransactionTest.startLeader(fixture, state, 2);
    TestClient taker = fixture.connect(1);
    taker.demand(channel, buffer.size());
    assertThat(taker.getDeliveredValues()).containsExactly("first", "second");
  }
}
