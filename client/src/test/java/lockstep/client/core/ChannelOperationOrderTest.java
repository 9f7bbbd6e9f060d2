package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.client.channel.queue.ChannelQueue;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.Call;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TimeToLive;
import org.junit.jupiter.api.Test;

/** Operations that need no room in a channel, and still keep their position among the others. */
class ChannelOperationOrderTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");
  private static final Operation PUT = new Operation.Put(CHANNEL, new byte[1]);
  private static final Operation FILTERED_PUT = new Operation.PutAll(CHANNEL, List.of(), 0);
  private static final Operation BARRIER = ChannelQueue.createBarrier(CHANNEL);
  private static final Result DONE = new Result.Done();

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final List<String> completions = new ArrayList<>();

  private Cancellable submit(String label, Operation operation) {
    return cluster.client.submit(
        operation, null, NO_TIMEOUT, ResultHandler.onCompletion(() -> completions.add(label)));
  }

  /** Sends puts 1 and 2, and queues a third. */
  private void queueOnePut() {
    for (String label : List.of("1", "2", "3")) {
      submit(label, new Operation.Put(CHANNEL, new byte[Limits.MAX_VALUE_BYTES]));
    }
    leader.acceptAttach();
    assertThat(leader.drainOperations()).hasSize(2);
  }

  @Test
  void creationAndTtlFollowADeletionBehindBlockedPuts() {
    queueOnePut();
    Operation deletion = new Operation.DeleteChannel(CHANNEL);
    Operation creation = new Operation.CreateChannel(CHANNEL, null);
    Operation ttl = new Operation.SetChannelTtl(CHANNEL, TimeToLive.UNLIMITED);
    List.of(deletion, creation, ttl).forEach(operation -> submit("change", operation));
    assertThat(leader.drainOperations()).containsExactly(BARRIER);
    leader.reply(3, DONE);
    assertThat(leader.drainOperations()).containsExactly(deletion);
    leader.reply(4, DONE);
    assertThat(leader.drainOperations()).containsExactly(creation, ttl);
  }

  @Test
  void putWithoutOutputsCompletesBetweenItsNeighbours() {
    submit("first", PUT);
    submit("filtered", FILTERED_PUT);
    submit("last", PUT);
    leader.acceptAttach();
    leader.reply(2, DONE);
    assertThat(completions).isEmpty();
    leader.reply(1, DONE);
    leader.reply(3, DONE);
    assertThat(completions).containsExactly("first", "filtered", "last");
  }

  @Test
  void putWithoutOutputsFollowsPutsThatWaitInTheClient() {
    queueOnePut();
    submit("filtered", FILTERED_PUT);
    leader.drain();
    leader.reply(3, DONE);
    leader.reply(1, DONE);
    leader.reply(2, DONE);
    assertThat(completions).containsExactly("1", "2");
    leader.reply(4, DONE);
    assertThat(completions).containsExactly("1", "2", "3", "filtered");
  }

  @Test
  void putWithoutOutputsOutlastsACancelledPredecessor() {
    submit("first", PUT);
    Cancellable cancelled = submit("cancelled", PUT);
    submit("filtered", FILTERED_PUT);
    leader.acceptAttach();
    leader.reply(3, DONE);
    cancelled.cancel();
    leader.reply(2, new Result.NotApplied());
    leader.reply(1, DONE);
    assertThat(completions).containsExactly("cancelled", "first", "filtered");
  }

  @Test
  void putOfATransactionFollowsTheFirstDemandOfAConsumerAndNoLaterOne() {
    ConsumerWindow window = cluster.client.openWindow(CHANNEL, new RecordingWindowHandler());
    window.setSize(2);
    Operation transaction =
        new Operation.Transact(new Call(null, new byte[1]), List.of(), List.of(), List.of(CHANNEL));
    submit("transaction", transaction);
    leader.acceptAttach();
    assertThat(leader.drainOperations())
        .containsExactly(new Operation.SetWindow(CHANNEL, 1, 1, 2), BARRIER);
    leader.reply(1, DONE);
    assertThat(leader.drainOperations()).hasExactlyElementsOfTypes(Operation.Transact.class);
    window.setSize(3);
    submit("transaction", transaction);
    assertThat(leader.drainOperations())
        .hasExactlyElementsOfTypes(Operation.SetWindow.class, Operation.Transact.class);
  }
}
