package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage;
import lockstep.shard.leader.object.BundleManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BundleTest {
  private static final byte[] CONTENT = "code".repeat(1000).getBytes(UTF_8);
  private static final BundleId ID = BundleId.compute(CONTENT);

  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient client = fixture.connect(0);
  private final ObjectName localKey = fixture.createName("local", 0);
  private final ObjectName remoteKey = fixture.createName("remote", 1);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private long sendCall(BundleId id, ObjectName key, ScriptedEvaluator.Body body) {
    return client.send(
        new Operation.Transact(
            fixture.evaluator.createCall(id, body), List.of(key), List.of(), List.of()));
  }

  private void installBundle(byte[] content) {
    client.sendMessage(new ClientMessage.InstallBundle(0, content));
  }

  @Test
  void missingBundleIsRequestedAndLoggedOnce() {
    long sequence = sendCall(ID, localKey, run -> run.append(localKey, "a"));
    fixture.settle();
    assertThat(client.findMessages(ServerMessage.Detached.class))
        .containsExactly(new ServerMessage.Detached(0, 1, ID));
    client.attach();
    installBundle(CONTENT);
    installBundle(CONTENT);
    client.sendMessage(client.unanswered.get(sequence));
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
    assertThat(fixture.shards.get(0).logBytes).isLessThan(2L * CONTENT.length);
  }

  @Test
  void followerLoadsAnInstalledBundleBeforeAnyCall() {
    installBundle(CONTENT);
    fixture.settle();
    assertThat(fixture.evaluator.isBundleLoaded(ID)).isTrue();
  }

  @Test
  void requestsWaitInOrderWhileBundleLoads() {
    fixture.evaluator.isLoadingPaused = true;
    installBundle(CONTENT);
    sendCall(ID, localKey, run -> run.append(localKey, "a"));
    client.append("b", localKey);
    fixture.connect(0).append("c", localKey);
    assertThat(fixture.readValue(localKey)).isEqualTo("c");
    fixture.evaluator.isLoadingPaused = false;
    fixture.settle();
    assertThat(fixture.readValue(localKey)).isEqualTo("cab");
  }

  @Test
  void oversizedBundleFailsItsRequests() {
    byte[] content = new byte[Limits.MAX_BUNDLE_BYTES + 1];
    installBundle(content);
    long sequence = sendCall(BundleId.compute(content), localKey, run -> "");
    fixture.settle();
    assertThat(client.getFailure(sequence)).isEqualTo(FailureKind.FUNCTION_REJECTED);
  }

  @Test
  void validatorBundleTravelsToItsObjectAndOnToOtherCoordinators() {
    installBundle(CONTENT);
    sendCall(ID, remoteKey, run -> run.setValidator(remoteKey));
    fixture.settle();
    assertThat(fixture.shards.get(1).getStatistics().bundleCount()).isEqualTo(1);
    fixture.evaluator.unloadBundles();
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.BundleContent);
    fixture.connect(2).append("a", fixture.createName("own", 2), remoteKey);
    fixture.settle();
    assertThat(fixture.takeHeldMessages()).as("the lost reply").hasSize(1);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.readValue(remoteKey)).isEqualTo("a");
  }

  @Test
  void idleBundleIsEvictedOnlyAfterItsLastValidator() {
    installBundle(CONTENT);
    installBundle("unused".getBytes(UTF_8));
    sendCall(ID, localKey, run -> run.setValidator(localKey));
    fixture.advanceTime(BundleManager.IDLE_TIMEOUT.plusMinutes(3));
    assertThat(fixture.shards.get(0).getStatistics().bundleCount()).isEqualTo(1);
    client.transact(List.of(localKey), run -> run.delete(localKey));
    fixture.advanceTime(Duration.ofMinutes(2));
    assertThat(fixture.shards.get(0).getStatistics().bundleCount()).isZero();
  }

  @Test
  void queuedCallSurvivesEvictionOfItsBundle() {
    installBundle(CONTENT);
    fixture.holdMessages(envelope -> true);
    long sequence = sendCall(ID, remoteKey, run -> run.setValidator(remoteKey));
    fixture.advanceTime(Duration.ofMillis(50));
    for (int index = 0; index < BundleManager.MAX_UNREFERENCED_BUNDLES; index++) {
      installBundle(("bundle " + index).getBytes(UTF_8));
    }
    assertThat(fixture.shards.get(0).getStatistics().bundleCount())
        .isEqualTo(BundleManager.MAX_UNREFERENCED_BUNDLES);
    fixture.evaluator.unloadBundles();
    fixture.releaseMessages();
    // The coordinator's fetches fail, and the origin then installs its own copy.
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(client.getReturned(sequence)).isEmpty();
    assertThat(fixture.shards.get(1).getStatistics().bundleCount()).isEqualTo(1);
  }
}
