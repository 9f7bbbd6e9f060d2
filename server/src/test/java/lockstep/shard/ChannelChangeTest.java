package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TimeToLive;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of creating, closing and deleting a channel among the transactions that put on it. */
class ChannelChangeTest {
  private static final ChannelBuffer BUFFER = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10);

  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient writer = fixture.connect(0);
  private final TestClient owner = fixture.connect(1);
  private final ObjectName results = fixture.createName("results", 0);
  private final ObjectName channel = fixture.createName("tasks", 1);
  private final Operation creation = new Operation.CreateChannel(channel, BUFFER);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void putAndRecordResult(String value) {
    writer.transact(
        List.of(results),
        List.of(),
        List.of(channel),
        run -> run.append(results, value + "=" + run.put(channel, value) + " "));
    fixture.settle();
  }

  /**
   * Runs {@code change} while the grant of put "a" is delayed, and then put "b", which could
   * overtake it. Returns their results in the order of their commits.
   */
  private String runPutsAround(Runnable change) {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    putAndRecordResult("a");
    change.run();
    fixture.settle();
    List<ShardFixture.Envelope> grants = fixture.takeHeldMessages();
    putAndRecordResult("b");
    fixture.messagesInFlight.addAll(grants);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(owner.unanswered).isEmpty();
    return fixture.readValue(results);
  }

  private List<String> takeValues() {
    owner.demand(channel, 10);
    return owner.getDeliveredValues();
  }

  @Test
  void noPutSucceedsAfterOneFoundTheChannelClosed() {
    owner.call(creation);
    assertThat(runPutsAround(() -> owner.send(new Operation.CloseChannel(channel))))
        .isEqualTo("a=true b=false ");
  }

  @Test
  void noPutMissesTheChannelAfterOneFoundIt() {
    assertThat(runPutsAround(() -> owner.send(creation))).isEqualTo("a=false b=true ");
  }

  @Test
  void recreatedChannelHasThePutsOfTheLatestTransactions() {
    owner.call(creation);
    String order =
        runPutsAround(
            () -> {
              owner.send(new Operation.DeleteChannel(channel));
              owner.send(creation);
            });
    assertThat(takeValues()).containsExactly("b");
    assertThat(order).isEqualTo("a=true b=true ");
  }

  @Test
  void noPutSucceedsAfterOneFoundTheChannelExpired() {
    owner.call(new Operation.CreateChannel(channel, BUFFER, new TimeToLive(300)));
    assertThat(runPutsAround(() -> fixture.advanceTime(Duration.ofSeconds(1))))
        .isEqualTo("a=true b=false ");
  }

  @Test
  void putOfTheClosingSessionFollowsItsCloseAcrossFailover() {
    owner.call(creation);
    String order =
        runPutsAround(
            () -> {
              owner.send(new Operation.CloseChannel(channel));
              owner.put(channel, "late");
              fixture.settle();
              fixture.failOver(1);
              owner.reconnect();
            });
    assertThat(owner.results.get(owner.lastSequence)).isEqualTo(new Result.Closed());
    assertThat(takeValues()).containsExactly("a");
    assertThat(order).isEqualTo("a=true b=false ");
  }

  @Test
  void abandonedCloseHasNoEffect() {
    owner.call(creation);
    runPutsAround(() -> owner.abandon(owner.send(new Operation.CloseChannel(channel))));
    assertThat(owner.results.get(owner.lastSequence)).isEqualTo(new Result.NotApplied());
    assertThat(takeValues()).containsExactlyInAnyOrder("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offerOnReservedRoomFailsOnlyIfTheTransactionPuts(boolean isPutting) {
    owner.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    writer.transact(
        List.of(results),
        List.of(),
        List.of(channel),
        run -> "" + (isPutting && run.put(channel, "a")));
    fixture.settle();
    long offer = owner.send(new Operation.Offer(channel, new byte[] {'b'}));
    fixture.releaseMessages();
    assertThat(owner.results.get(offer))
        .isEqualTo(isPutting ? new Result.WouldBlock() : new Result.Done());
    assertThat(takeValues()).containsExactly(isPutting ? "a" : "b");
  }

  @Test
  void putStopsWaitingForClaimsOnceTheOfferBeforeItIsAbandoned() {
    owner.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    writer.transact(List.of(results), List.of(), List.of(channel), run -> "no put");
    fixture.settle();
    long offer = owner.send(new Operation.Offer(channel, new byte[] {'a'}));
    owner.put(channel, "b");
    owner.abandon(offer);
    owner.demand(channel, 1);
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(owner.getDeliveredValues()).containsExactly("b");
    fixture.releaseMessages();
  }

  @Test
  void offerOnRoomOfALostCoordinatorIsRefused() {
    owner.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    writer.transact(List.of(results), List.of(), List.of(channel), run -> "no put");
    fixture.settle();
    Operation offer = new Operation.Offer(channel, new byte[] {'a'});
    long waitingOffer = owner.send(offer);
    fixture.shards.get(0).isDown = true;
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(owner.results.get(waitingOffer)).isEqualTo(new Result.ShardUnreachable(0));
    assertThat(owner.call(offer)).isEqualTo(new Result.ShardUnreachable(0));

    owner.demand(channel, 1);
    assertThat(owner.call(offer)).isEqualTo(new Result.Done());
    fixture.shards.get(0).isDown = false;
    fixture.releaseMessages();
  }

  /** Puts "b" on the channel's shard after a read has seen the transaction that puts "a". */
  private void checkPutFollowsVisibleTransaction() {
    owner.call(creation);
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    putAndRecordResult("a");
    assertThat(fixture.readValue(results)).isEqualTo("a=true ");
    owner.transact(List.of(), List.of(), List.of(channel), run -> "" + run.put(channel, "b"));
    fixture.settle();
    fixture.releaseMessages();
    assertThat(takeValues()).containsExactly("a", "b");
  }

  @Test
  void localPutFollowsVisibleTransaction() {
    fixture.advanceTime(Duration.ofSeconds(1));
    checkPutFollowsVisibleTransaction();
  }

  @Test
  void putFollowsVisibleTransactionOfAShardWithHigherPositions() {
    ObjectName other = fixture.createName("other", 0);
    writer.call(new Operation.CreateChannel(other, BUFFER));
    for (int count = 0; count < BUFFER.size(); count++) {
      writer.transact(List.of(), List.of(), List.of(other), run -> "" + run.put(other, "c"));
    }
    checkPutFollowsVisibleTransaction();
  }
}
