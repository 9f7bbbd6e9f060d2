package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.Call;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SessionTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestShard shard = fixture.shards.get(0);
  private final TestClient client = fixture.connect(0);
  private final ObjectName key = fixture.createName("key", 0);
  private final ObjectName channel = fixture.createName("channel", 0);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  @Test
  void resendAfterLostReplyReturnsOriginalResult() {
    long sequence = client.append("a", key);
    shard.replicate();
    fixture.failOver(0);
    fixture.connect(0).append("b", key);
    client.reconnect();
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
    assertThat(fixture.readValue(key)).isEqualTo("ab");
  }

  @Test
  void resendAfterLostEntryRunsOnce() {
    long sequence = client.append("a", key);
    fixture.failOver(0);
    client.reconnect();
    client.reconnect();
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
    assertThat(fixture.readValue(key)).isEqualTo("a");
  }

  @Test
  void swapLogsItsValueOnce() {
    client.append("a", key);
    fixture.settle();
    long startBytes = shard.logBytes;
    client.transact(List.of(key), run -> run.write(key, "x".repeat(300)));
    fixture.settle();
    assertThat(shard.logBytes - startBytes).isEqualTo(300 + key.getBytes().length + 7);
  }

  @Test
  void releasedRequestIsNeitherAnsweredNorRunAgain() {
    long sequence = client.append("a", key);
    ClientMessage.ShardMessage copy = client.unanswered.get(sequence);
    client.release(1, 2);
    client.sendMessage(copy);
    assertThat(fixture.readValue(key)).isEqualTo("a");
    assertThat(client.findMessages(ServerMessage.Reply.class)).hasSize(1);
    assertThat(shard.getStatistics().retainedResultCount()).isZero();
  }

  @Test
  void gapDetachesOnceAndDropsLaterRequests() {
    client.lastSequence++;
    client.append("a", key);
    client.lastSequence = 0;
    client.append("b", key);
    assertThat(fixture.readValue(key)).isEmpty();
    assertThat(client.findMessages(ServerMessage.Detached.class)).hasSize(1);
  }

  @Test
  void connectionWithoutSessionIsToldOnce() {
    fixture.failOver(0);
    client.append("a", key);
    client.append("b", key);
    assertThat(fixture.readValue(key)).isEmpty();
    assertThat(client.findMessages(ServerMessage.Detached.class))
        .containsExactly(new ServerMessage.Detached(0, 0, null));
  }

  @Test
  void repeatedOpenReturnsSameSession() {
    long sessionId = client.sessionId;
    client.sessionId = 0;
    client.attach();
    fixture.settle();
    assertThat(client.sessionId).isEqualTo(sessionId);
    assertThat(shard.getStatistics().sessionCount()).isEqualTo(1);
  }

  @Test
  void attachWithAnotherNonceIsRefused() {
    TestClient other = new TestClient(fixture, 0, new SessionNonce(7, 7));
    other.sessionId = client.sessionId;
    other.attach();
    fixture.settle();
    assertThat(other.messages)
        .containsExactly(new ServerMessage.SessionExpired(0, client.sessionId));
  }

  @Test
  void delayedRequestDoesNotRunInASessionThatADelayedAttachOpened() {
    ClientMessage.ShardMessage request = client.unanswered.get(client.append("a", key));
    fixture.settle();
    client.sendMessage(new ClientMessage.CloseSession(0));

    TestClient delayed = new TestClient(fixture, 0, client.nonce);
    delayed.attach();
    delayed.sendMessage(request);
    fixture.settle();
    assertThat(fixture.readValue(key)).isEqualTo("a");
  }

  @Test
  void delayedAttachDoesNotReplaceNewerBinding() {
    client.attach();
    TestClient delayed = new TestClient(fixture, 0, client.nonce);
    delayed.attach();
    long sequence = client.append("a", key);
    fixture.settle();
    assertThat(delayed.messages).isEmpty();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
  }

  @Test
  void abandonPreventsDelayedCopyFromRunning() {
    client.abandon(1);
    client.append("a", key);
    assertThat(fixture.readValue(key)).isEmpty();
    assertThat(client.results.get(1L)).isEqualTo(new Result.NotApplied());
  }

  @Test
  void abandonReturnsResultOfAppliedRequest() {
    long sequence = client.append("a", key);
    client.attach();
    client.abandon(sequence);
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
  }

  @Test
  void releaseAloneResumesAdmissionAtCountLimit() {
    for (int count = 0; count <= Limits.MAX_UNRELEASED_REQUESTS; count++) {
      client.send(new Operation.Unwatch(key));
    }
    fixture.settle();
    assertThat(client.unanswered).containsOnlyKeys(client.lastSequence);
    client.release(5, 6);
    fixture.settle();
    assertThat(client.unanswered).isEmpty();
  }

  @Test
  void retainedBytesDelayAdmissionButNotAbandon() {
    for (int count = 0; count < 6; count++) {
      client.transact(List.of(key), run -> "x".repeat(Limits.MAX_VALUE_BYTES));
    }
    fixture.settle();
    assertThat(client.unanswered).containsOnlyKeys(5L, 6L);
    client.abandon(5);
    fixture.settle();
    assertThat(client.results.get(5L)).isEqualTo(new Result.NotApplied());
    client.release(1, 6);
    fixture.settle();
    assertThat(client.unanswered).isEmpty();
  }

  @Test
  void parkedPutsLeaveRoomForTheTakeThatUnparksThem() {
    client.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.UNBUFFERED, 0)));
    for (int count = 0; count <= Limits.MAX_PARKED_REQUESTS; count++) {
      client.put(channel, "v" + count);
    }
    fixture.settle();
    assertThat(client.getFailure(client.lastSequence)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    client.demand(channel, Limits.MAX_PARKED_REQUESTS);
    assertThat(client.unanswered).isEmpty();
    assertThat(client.deliveries).hasSize(Limits.MAX_PARKED_REQUESTS);
  }

  @Test
  void silentSessionExpiresAndIsNotReopened() {
    TestClient liveClient = fixture.connect(0);
    client.append("a", key);
    client.connection.freeze();
    fixture.advanceTime(Duration.ofMinutes(2));
    fixture.failOver(0);
    liveClient.attach();
    fixture.advanceTime(Duration.ofMinutes(2));
    assertThat(shard.getStatistics().sessionCount())
        .as("a new leader grants a full period")
        .isEqualTo(2);
    fixture.advanceTime(Duration.ofSeconds(62));
    assertThat(shard.getStatistics().sessionCount()).isEqualTo(1);
    assertThat(shard.getStatistics().retainedResultCount()).isZero();
    client.attach();
    client.append("b", key);
    assertThat(fixture.readValue(key)).isEqualTo("a");
    assertThat(client.findMessages(ServerMessage.SessionExpired.class)).hasSize(1);
  }

  @Test
  void silentSessionExpiresThoughEveryLeaderLastsLessThanTheTimeout() {
    TestClient returningClient = fixture.connect(0);
    client.append("a", key);
    client.connection.freeze();
    for (int term = 1; term <= 24; term++) {
      fixture.failOver(0);
      if (term % 5 == 0) {
        returningClient.attach();
      }
      fixture.advanceTime(Duration.ofSeconds(30));
      if (term == 12) {
        assertThat(shard.getStatistics().sessionCount()).isEqualTo(2);
      }
    }
    assertThat(shard.getStatistics().sessionCount()).isEqualTo(1);
    assertThat(shard.getStatistics().retainedResultCount()).isZero();
    assertThat(returningClient.findMessages(ServerMessage.SessionExpired.class)).isEmpty();
    fixture.checkReplicas();
  }

  @Test
  void invalidRequestsFailAndConsumeTheirSequenceNumbers() {
    client.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    ObjectName remoteName = fixture.createName("remote", 1);
    List<ObjectName> manyKeys =
        IntStream.rangeClosed(0, Limits.MAX_TRANSACTION_KEYS)
            .mapToObj(index -> ObjectName.of("k" + index))
            .toList();
    Call call = fixture.evaluator.createCall(null, run -> run.append(key, "a"));
    Call oversizedWrite =
        fixture.evaluator.createCall(
            null, run -> run.write(key, "x".repeat(Limits.MAX_VALUE_BYTES + 1)));
    for (Operation operation :
        List.of(
            new Operation.Watch(remoteName),
            new Operation.CreateChannel(remoteName, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)),
            new Operation.Put(channel, new byte[Limits.MAX_VALUE_BYTES + 1]),
            new Operation.AddDemand(channel, client.takerEpoch, -1),
            new Operation.AddDemand(channel, client.takerEpoch, Integer.MAX_VALUE),
            new Operation.Ack(new DeliveryId(channel, -1, -1)),
            new Operation.Transact(call, List.of(key, remoteName, key), List.of(), List.of()),
            new Operation.Transact(call, manyKeys, List.of(), List.of()),
            new Operation.Transact(
                new Call(null, new byte[Limits.MAX_CALL_BYTES + 1]),
                List.of(),
                List.of(),
                List.of()),
            new Operation.Transact(oversizedWrite, List.of(key), List.of(), List.of()))) {
      assertThat(client.call(operation)).isInstanceOf(Result.Failed.class);
    }
    client.release(Long.MIN_VALUE, Long.MAX_VALUE);
    client.release(Long.MAX_VALUE, Long.MIN_VALUE);
    client.sendMessage(new ClientMessage.Abandon(0, -1));
    client.append("b", key);
    assertThat(fixture.readValue(key)).isEqualTo("b");
  }
}
