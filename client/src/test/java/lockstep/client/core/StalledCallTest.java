package lockstep.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.client.channel.ChannelPort;
import lockstep.client.channel.Channels;
import lockstep.client.runtime.ClientRuntime;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.value.ValueCodec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An {@code alts!} that waits for one channel's answer, and other calls on its second channel. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledCallTest {
  private static final ObjectName HEALTHY = ObjectName.of("events");
  private static final ObjectName UNRESPONSIVE = ObjectName.of("jobs");
  private static final ValueCodec CODEC = new ValueCodec(null, null);

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final Channels channels =
      new Channels(
          new ClientRuntime(cluster.client, CODEC, ClientCore.NO_TIMEOUT), null, null, false);
  private final ScriptedClause stalledCall = new ScriptedClause(1);
  private final ScriptedClause laterCall = new ScriptedClause(2);
  private final List<Operation> operations = new ArrayList<>();
  private int lastSequence;

  /** Returns the sequence number of the next request with {@code operation}. */
  private int awaitRequest(Operation operation) {
    do {
      while (lastSequence == operations.size()) {
        leader.awaitMessage();
        operations.addAll(leader.drainOperations());
      }
    } while (!operations.get(lastSequence++).equals(operation));
    return lastSequence;
  }

  private int startTake(ObjectName name, ScriptedClause call) {
    new Thread(() -> ChannelPort.selectTake(channels.getChannel(name), call)).start();
    return awaitRequest(new Operation.Poll(name));
  }

  private int parkTake(ScriptedClause call) {
    leader.reply(startTake(HEALTHY, call), new Result.WouldBlock());
    return awaitRequest(new Operation.AwaitNotice(HEALTHY, 1));
  }

  private void answerNextPoll() {
    leader.reply(
        awaitRequest(new Operation.Poll(HEALTHY)),
        new Result.Taken(
            new DeliveredValue(new DeliveryId(HEALTHY, 1, 1), 1, 1, CODEC.encode("event"))));
  }

  @BeforeEach
  void attachSession() {
    cluster.client.poll(HEALTHY, ClientCore.NO_TIMEOUT, new RecordingHandler());
    leader.acceptAttach();
    leader.reply(1, new Result.WouldBlock());
    leader.drain();
    operations.add(new Operation.Poll(HEALTHY));
    lastSequence = 1;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterCallGetsTheValue(boolean startsAfterTheNotice) throws Exception {
    int notice = parkTake(stalledCall);
    int stalledPoll = startTake(UNRESPONSIVE, stalledCall);
    if (!startsAfterTheNotice) {
      parkTake(laterCall);
    }
    leader.reply(notice, new Result.Notified(1, false));
    if (startsAfterTheNotice) {
      parkTake(laterCall);
    }
    answerNextPoll();
    assertThat(laterCall.result.get()).isEqualTo("event");
    leader.reply(stalledPoll, new Result.Closed());
  }

  @Test
  void onlyCallKeepsItsNotice() throws Exception {
    int notice = parkTake(stalledCall);
    int stalledPoll = startTake(UNRESPONSIVE, stalledCall);
    leader.reply(notice, new Result.Notified(1, false));
    leader.reply(stalledPoll, new Result.WouldBlock());
    answerNextPoll();
    assertThat(stalledCall.result.get()).isEqualTo("event");
    assertThat(operations).doesNotHaveAnyElementsOfTypes(Operation.ReduceNotices.class);
  }

  @Test
  void laterCallGetsTheEndOfTheChannel() throws Exception {
    parkTake(stalledCall);
    int stalledPoll = startTake(UNRESPONSIVE, stalledCall);
    leader.reply(parkTake(laterCall), new Result.Closed());
    assertThat(laterCall.result.get()).isNull();
    leader.reply(stalledPoll, new Result.WouldBlock());
    assertThat(stalledCall.result.get()).isNull();
  }
}
