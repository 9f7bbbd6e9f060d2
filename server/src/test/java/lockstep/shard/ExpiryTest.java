package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.TimeToLive;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Objects and channels with a TTL. */
class ExpiryTest {
  private static final ChannelBuffer BUFFER = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1);

  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient owner = fixture.connect(0);
  private final TestClient remote = fixture.connect(1);
  private final ObjectName name = fixture.createName("lease", 0);
  private final ObjectName remoteName = fixture.createName("other", 1);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void createObject(ObjectName key, long ttlMillis) {
    owner.transact(List.of(key), run -> run.write(key, "v") + run.setTtl(key, ttlMillis));
    fixture.settle();
  }

  private void advanceMillis(long millis) {
    fixture.advanceTime(Duration.ofMillis(millis));
  }

  private void assertExpiresAfter(long millis) {
    advanceMillis(millis);
    assertThat(fixture.readValue(name)).isNotEmpty();
    fixture.checkReplicas();
    advanceMillis(200);
    assertThat(fixture.readValue(name)).isEmpty();
  }

  private void holdDecisions() {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
  }

  @Test
  void startsWhenItIsSetAndIsNotExtendedByWrites() {
    advanceMillis(10_000);
    createObject(name, 2000);
    advanceMillis(1000);
    owner.append("w", name);
    assertExpiresAfter(1000);
  }

  @Test
  void newTtlReplacesTheOldOne() {
    createObject(name, 1000);
    advanceMillis(900);
    remote.transact(List.of(remoteName, name), run -> run.setTtl(name, 3000));
    assertExpiresAfter(3000);
  }

  @Test
  void removedTtlAndTtlOfADeletedObjectHaveNoEffect() {
    ObjectName recreated = fixture.createName("recreated", 0);
    createObject(name, 500);
    createObject(recreated, 500);
    advanceMillis(200);
    owner.transact(List.of(name), run -> run.setTtl(name, 0) + run.delete(recreated));
    owner.append("new", recreated);
    advanceMillis(2000);
    assertThat(fixture.readValue(name)).isEqualTo("v");
    assertThat(fixture.readValue(recreated)).isEqualTo("new");
  }

  @Test
  void survivesFailoversBeforeAndAfterItStarts() {
    createObject(name, 5000);
    fixture.checkReplicas();
    fixture.failOver(0);
    advanceMillis(3000);
    fixture.failOver(0);
    owner.reconnect();
    advanceMillis(2000);
    assertThat(fixture.readValue(name)).isEqualTo("v");
    advanceMillis(1200);
    assertThat(fixture.readValue(name)).isEmpty();
  }

  @Test
  void followsAPendingTransactionAndEndsWatches() {
    createObject(name, 500);
    owner.call(new Operation.Watch(name));
    holdDecisions();
    long sequence = remote.append("w", remoteName, name);
    advanceMillis(2000);
    assertThat(remote.getReturned(sequence)).isEqualTo("vw");
    fixture.releaseMessages();
    assertThat(owner.findMessages(ServerMessage.WatchEvent.class))
        .map(ServerMessage.WatchEvent::value)
        .containsExactly("vw".getBytes(UTF_8), null);
  }

  @Test
  void pendingTransactionCanExtendAnOverdueTtl() {
    createObject(name, 500);
    holdDecisions();
    remote.transact(List.of(remoteName, name), run -> run.setTtl(name, 1000));
    advanceMillis(2000);
    fixture.releaseMessages();
    assertExpiresAfter(1000);
  }

  @Test
  void laterTransactionsDoNotShareTheGrantOfAnOverdueObject() {
    createObject(name, 500);
    holdDecisions();
    remote.append("a", remoteName, name);
    advanceMillis(1000);
    long later = remote.append("b", remoteName, name);
    fixture.settle();
    fixture.releaseMessages();
    assertThat(remote.getReturned(later)).isEqualTo("b");
  }

  @Test
  void heldObjectDelaysNoOtherExpiry() {
    createObject(name, 500);
    for (int index = 0; index < 1000; index++) {
      createObject(fixture.createName("session" + index, 0), 1000);
    }
    holdDecisions();
    remote.append("w", remoteName, name);
    advanceMillis(1200);
    assertThat(fixture.shards.get(0).getStatistics().objectCount()).isEqualTo(1);
    fixture.releaseMessages();
    assertThat(fixture.shards.get(0).getStatistics().objectCount()).isZero();
  }

  @Test
  void heapShortageRefusesANewTtlButNoRenewal() {
    ObjectName permanent = fixture.createName("permanent", 0);
    owner.append("v", permanent);
    createObject(name, 500);
    fixture.pressures.put(0, new ResourcePressure(0, ResourcePressure.Resource.HEAP, false));
    long refused = owner.transact(List.of(permanent), run -> run.setTtl(permanent, 1000));
    owner.transact(List.of(name), run -> run.setTtl(name, 1000));
    assertExpiresAfter(1000);
    assertThat(owner.getFailure(refused)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
  }

  @Test
  void expiredChannelEndsItsWaitingTakes() {
    owner.call(new Operation.CreateChannel(name, BUFFER, new TimeToLive(1000)));
    owner.call(new Operation.CreateChannel(name, BUFFER, new TimeToLive(1)));
    owner.append("v", name);
    owner.demand(name, 1);
    advanceMillis(1000);
    fixture.checkReplicas();
    assertThat(owner.findMessages(ServerMessage.ChannelDrained.class)).isEmpty();
    advanceMillis(200);
    assertThat(owner.findMessages(ServerMessage.ChannelDrained.class)).hasSize(1);
    assertThat(fixture.shards.get(0).getStatistics().channelCount()).isZero();
    assertThat(fixture.readValue(name)).as("the ref with the same name").isEqualTo("v");
  }

  @Test
  void recreatedChannelHasNoTtl() {
    owner.call(new Operation.CreateChannel(name, BUFFER));
    owner.call(new Operation.SetChannelTtl(name, new TimeToLive(500)));
    owner.call(new Operation.DeleteChannel(name));
    owner.call(new Operation.CreateChannel(name, BUFFER));
    advanceMillis(2000);
    assertThat(fixture.shards.get(0).getStatistics().channelCount()).isEqualTo(1);
  }
}
