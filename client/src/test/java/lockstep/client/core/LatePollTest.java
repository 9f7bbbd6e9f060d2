package lockstep.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.client.channel.ChannelPort;
import lockstep.client.channel.Channels;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.runtime.ClientRuntime;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.value.ValueCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A take of {@code alts!} whose poll gets a value after its timeout. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LatePollTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");
  private static final ValueCodec CODEC = new ValueCodec(null, null);
  private static final DeliveredValue VALUE =
      new DeliveredValue(new DeliveryId(CHANNEL, 1, 1), 1, 1, CODEC.encode("first"));

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final ScriptedClause clause = new ScriptedClause(1);
  private final List<Operation> operations = new ArrayList<>();

  /** Waits without advancing the clock, since another thread submits the operation. */
  private void awaitOperation(Class<? extends Operation> type) {
    while (operations.stream().noneMatch(type::isInstance)) {
      leader.awaitMessage();
      operations.addAll(leader.drainOperations());
    }
  }

  /** Leaves the poll, request 2, and the wait for a notice, request 4, unanswered. */
  private void parkAfterTimeout() {
    cluster.client.poll(CHANNEL, ClientCore.NO_TIMEOUT, new RecordingHandler());
    leader.acceptAttach();
    leader.reply(1, new Result.WouldBlock());
    leader.drain();
    ClientRuntime runtime = new ClientRuntime(cluster.client, CODEC, ClientCore.NO_TIMEOUT);
    RemoteChannel<?> channel = new Channels(runtime, null, null, false).getChannel(CHANNEL);
    new Thread(() -> ChannelPort.selectTake(channel, clause)).start();
    awaitOperation(Operation.Poll.class);
    cluster.advanceMillis(3000);
    awaitOperation(Operation.AwaitNotice.class);
    assertThat(operations)
        .hasExactlyElementsOfTypes(
            Operation.Poll.class, Operation.CancelReservation.class, Operation.AwaitNotice.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "notice", "end"})
  void waitingClauseGetsTheValueBeforeALaterEvent(String laterEvent) throws Exception {
    parkAfterTimeout();
    clause.getLock().lock();
    try {
      leader.reply(2, new Result.Taken(VALUE));
      if (!laterEvent.equals("none")) {
        leader.reply(
            4, laterEvent.equals("end") ? new Result.Closed() : new Result.Notified(1, false));
      }
      assertThat(leader.drainOperations()).isEmpty();
    } finally {
      clause.getLock().unlock();
    }
    assertThat(clause.result.get()).isEqualTo("first");
  }

  @Test
  void clauseThatHasLostReturnsTheValue() {
    parkAfterTimeout();
    clause.commit();
    leader.reply(2, new Result.Taken(VALUE));
    assertThat(leader.drainOperations()).containsExactly(new Operation.Nack(VALUE.id(), false));
  }

  @Test
  void nextPollFollowsTheReturnOfAKeptValue() {
    parkAfterTimeout();
    operations.clear();
    clause.getLock().lock();
    try {
      leader.reply(2, new Result.Taken(VALUE));
      clause.commit();
      cluster.client.poll(CHANNEL, ClientCore.NO_TIMEOUT, new RecordingHandler());
      assertThat(leader.drainOperations()).isEmpty();
    } finally {
      clause.getLock().unlock();
    }
    awaitOperation(Operation.Poll.class);
    assertThat(operations)
        .containsExactly(new Operation.Nack(VALUE.id(), false), new Operation.Poll(CHANNEL));
  }

  @Test
  void nextPollStartsOnceTheClauseHasWon() throws Exception {
    parkAfterTimeout();
    operations.clear();
    cluster.client.poll(CHANNEL, ClientCore.NO_TIMEOUT, new RecordingHandler());
    leader.reply(2, new Result.Taken(VALUE));
    awaitOperation(Operation.Poll.class);
    assertThat(operations).containsExactly(new Operation.Poll(CHANNEL));
    assertThat(clause.result.get()).isEqualTo("first");
  }

  @Test
  void clauseThatLosesAfterTheReplyReturnsTheValue() {
    parkAfterTimeout();
    clause.getLock().lock();
    try {
      leader.reply(2, new Result.Taken(VALUE));
      clause.commit();
    } finally {
      clause.getLock().unlock();
    }
    awaitOperation(Operation.Nack.class);
    assertThat(operations).endsWith(new Operation.Nack(VALUE.id(), false));
    assertThat(clause.result).isNotDone();
  }
}
