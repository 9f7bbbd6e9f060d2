package lockstep.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import lockstep.client.channel.ChannelPort;
import lockstep.client.channel.Channels;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.PollGate;
import lockstep.client.channel.PortCallback;
import lockstep.client.channel.PortHandler;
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
  private final Clause clause = new Clause();
  private final List<Operation> operations = new ArrayList<>();

  private static final class Clause implements PortHandler, PortCallback {
    final CompletableFuture<Object> result = new CompletableFuture<>();
    private final Lock lock = new ReentrantLock();
    private final PollGate gate = new PollGate();
    private volatile boolean isActive = true;

    @Override
    public Lock getLock() {
      return lock;
    }

    @Override
    public PollGate getGate() {
      return gate;
    }

    @Override
    public long getCallId() {
      return 1;
    }

    @Override
    public boolean isOrderSignificant() {
      return true;
    }

    @Override
    public boolean isActive() {
      return isActive;
    }

    @Override
    public void runWhenWaiting(Runnable parking) {
      parking.run();
    }

    @Override
    public PortCallback commit() {
      isActive = false;
      return this;
    }

    @Override
    public void handleResult(Object taken) {
      result.complete(taken instanceof Delivery<?> delivery ? delivery.getValue() : taken);
    }

    @Override
    public void handleError(Throwable error) {
      result.completeExceptionally(error);
    }
  }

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
    assertThat(leader.drainOperations())
        .containsExactly(Operation.UndoDeliveries.of(List.of(VALUE.id())));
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
