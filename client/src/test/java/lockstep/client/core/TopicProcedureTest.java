package lockstep.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lockstep.client.core.ScriptedCluster.NODE_IDS;
import static lockstep.client.core.ScriptedCluster.SESSION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import lockstep.client.core.ScriptedCluster.Server;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ShardRoute;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests and the outcome of each change of a topic with one partition on each shard. */
class TopicProcedureTest {
  private static final int SHARD_COUNT = 3;
  private static final TopicName TOPIC = TopicName.ofTopic("events", SHARD_COUNT);
  private static final TopicName SUBSCRIPTION = TOPIC.toSubscription("reader");
  private static final ObjectName DESCRIPTOR = TOPIC.toDescriptor().toObjectName();
  private static final TopicRequest SUBSCRIBE = new TopicRequest.Subscribe(TopicRequest.EARLIEST);
  private static final TopicRequest DELETE = new TopicRequest.Delete();
  private static final Result DONE = new Result.Done();
  private static final Result OPENED = new Result.TopicOpened(new TopicSettings(SHARD_COUNT, 1, 9));
  private static final Result REFUSAL = new Result.Failed(FailureKind.LIMIT_EXCEEDED, "full");
  private static final Result MISMATCH =
      new Result.Failed(FailureKind.FUNCTION_REJECTED, "differs");

  private final ScriptedCluster cluster = ScriptedCluster.connect(SHARD_COUNT);
  private final Server leader = cluster.servers.get(0);
  private final List<Operation.ChannelOperation> operations = new ArrayList<>();

  private void finalizeUpgrade() {
    leader.send(new ServerMessage.ClusterVersion(FormatVersion.VERSION_5));
  }

  private void loseShard(int shard) {
    leader.send(new ServerMessage.RouteChanged(new ShardRoute(shard, 2, null, NODE_IDS)));
    leader.send(new ServerMessage.GatewayStatus(true, NODE_IDS, true, List.of(shard)));
  }

  /** Returns the result of {@code request}, or the kind of its failure. */
  private Object run(
      TopicName name, TopicRequest request, Function<Operation.ChannelOperation, Result> server) {
    RecordingHandler handler = new RecordingHandler();
    cluster.client.submit(
        new Operation.UseTopic(name.toObjectName(), request), null, SECONDS.toNanos(1), handler);
    for (int millis = 0; millis < 5000; millis++) {
      for (ClientMessage message : leader.drain()) {
        if (message instanceof ClientMessage.Attach attach) {
          leader.send(new ServerMessage.Attached(attach.shard(), attach.attachId(), SESSION_ID, 1));
        } else if (message instanceof ClientMessage.Request sent) {
          operations.add(sent.operation().asChannelOperation());
          Result result = server.apply(sent.operation().asChannelOperation());
          CommitReceipt receipt = new CommitReceipt(1, operations.size(), 0);
          leader.send(
              new ServerMessage.Reply(sent.shard(), SESSION_ID, sent.sequence(), receipt, result));
        }
      }
    }
    assertThat(handler.events).hasSize(1);
    return handler.events.get(0);
  }

  private static Result acceptOperation(Operation.ChannelOperation operation) {
    if (operation instanceof Operation.UseTopic use) {
      return use.request() instanceof TopicRequest.Open ? OPENED : DONE;
    }
    return new Result.Statistics(new ChannelStatistics(0, 0, 0, 0, 0));
  }

  private List<ObjectName> listTargets(TopicRequest request) {
    return operations.stream()
        .filter(sent -> sent instanceof Operation.UseTopic use && use.request().equals(request))
        .map(Operation.ChannelOperation::channel)
        .toList();
  }

  @Test
  void aDeletionInVersionFourDeletesEachPartitionOnce() {
    assertThat(run(TOPIC, DELETE, operation -> DONE)).isEqualTo(DONE);
    assertThat(listTargets(DELETE)).containsExactlyInAnyOrderElementsOf(TOPIC.listPartitions());
  }

  @Test
  void aDeletionInVersionFourThatMissesTheDescriptorHasAnUnknownOutcome() {
    assertThat(
            run(
                TOPIC,
                DELETE,
                sent -> sent.channel().equals(DESCRIPTOR) ? new Result.NotApplied() : DONE))
        .isEqualTo(RequestFailure.Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void aDeletionThatMissesItsCoordinatorSendsNothingElse() {
    finalizeUpgrade();
    loseShard(DESCRIPTOR.getShard(SHARD_COUNT));

    assertThat(run(TOPIC, DELETE, operation -> DONE)).isEqualTo(RequestFailure.Kind.UNAVAILABLE);
    assertThat(operations).isEmpty();
  }

  @Test
  void anOpeningInVersionFourDeletesItsPartitionsIfTheCountHasChanged() {
    TopicRequest opening = new TopicRequest.Open(SHARD_COUNT, null, null);

    assertThat(
            run(
                TOPIC,
                opening,
                sent ->
                    sent.channel().equals(DESCRIPTOR) && operations.size() > 1
                        ? MISMATCH
                        : acceptOperation(sent)))
        .isEqualTo(MISMATCH);
    assertThat(listTargets(DELETE)).containsExactlyInAnyOrderElementsOf(TOPIC.listPartitions());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSubscriptionThatPartitionZeroRefusesReachesNoOther(boolean isFinalized) {
    if (isFinalized) {
      finalizeUpgrade();
    }
    assertThat(run(SUBSCRIPTION, SUBSCRIBE, operation -> REFUSAL)).isEqualTo(REFUSAL);
    assertThat(listTargets(SUBSCRIBE)).containsExactly(SUBSCRIPTION.listFeeds().get(0));
  }

  @Test
  void aRefusalAfterAnEffectIsAnUnknownOutcome() {
    Function<Operation.ChannelOperation, Result> refuseLastShard =
        sent ->
            !sent.channel().equals(DESCRIPTOR) && sent.channel().getShard(SHARD_COUNT) == 2
                ? REFUSAL
                : acceptOperation(sent);

    assertThat(
            List.of(
                run(TOPIC, TopicRequest.Open.DEFAULTS, refuseLastShard),
                run(SUBSCRIPTION, SUBSCRIBE, refuseLastShard),
                run(SUBSCRIPTION, new TopicRequest.Seek(0), refuseLastShard)))
        .containsOnly(RequestFailure.Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void anExistingTopicOpensBesideALostShard() {
    finalizeUpgrade();
    loseShard((DESCRIPTOR.getShard(SHARD_COUNT) + 1) % SHARD_COUNT);

    assertThat(run(TOPIC, TopicRequest.Open.DEFAULTS, TopicProcedureTest::acceptOperation))
        .isEqualTo(OPENED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anExistingSubscriptionOpensBesideALostShard(int lostShard) {
    finalizeUpgrade();
    loseShard(lostShard);

    assertThat(run(SUBSCRIPTION, SUBSCRIBE, TopicProcedureTest::acceptOperation)).isEqualTo(DONE);
  }

  @Test
  void aSubscriptionThatALivePartitionLacksDoesNotOpenWithoutItsCoordinator() {
    finalizeUpgrade();
    loseShard(0);
    ObjectName missingFeed = SUBSCRIPTION.listFeeds().get(2);
    Result notFound = new Result.Failed(FailureKind.NOT_FOUND, "absent");

    assertThat(
            run(
                SUBSCRIPTION,
                SUBSCRIBE,
                sent -> sent.channel().equals(missingFeed) ? notFound : acceptOperation(sent)))
        .isInstanceOf(RequestFailure.Kind.class);
  }
}
