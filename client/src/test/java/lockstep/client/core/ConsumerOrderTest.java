package lockstep.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.DeliverySource;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.TakeOutcome;
import lockstep.client.consumer.Consumers;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A consumer with one handler. It is in this package to use {@link ScriptedCluster}. */
class ConsumerOrderTest {
  private static final ObjectName CHANNEL = ObjectName.of("tasks");

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final BlockingQueue<Long> startedIds = new LinkedBlockingQueue<>();
  private final Semaphore handlerEnds = new Semaphore(0);
  private final ChannelConsumer consumer =
      new Consumers(new ClientRuntime(cluster.client, null, ClientCore.NO_TIMEOUT))
          .startConsumer(
              new BlockingSource(),
              delivery -> null,
              ConsumerOptions.DEFAULTS.withPrefetch(1).withErrorListener(error -> {}));
  private long deliveryNumber;

  @AfterEach
  void stopConsumer() {
    consumer.stop();
    handlerEnds.release(100);
  }

  private void deliver(long valueId, int attempt) {
    DeliveredValue value =
        new DeliveredValue(new DeliveryId(CHANNEL, valueId, attempt), 1, 1, new byte[0]);
    leader.send(
        new ServerMessage.Delivered(0, ScriptedCluster.SESSION_ID, ++deliveryNumber, 1, value));
  }

  private void answerRequests(List<ClientMessage.Request> requests) {
    requests.forEach(request -> leader.reply(request.sequence(), new Result.Done()));
  }

  private static Operation createReturn(long valueId) {
    return new Operation.ReturnUnseen(new DeliveryId(CHANNEL, valueId, 1));
  }

  @Test
  void valueUnderWayDoesNotPassOneThatWentBack() throws Exception {
    leader.acceptAttach();
    deliver(1, 1);
    deliver(2, 1);
    deliver(3, 1);
    answerRequests(leader.drainRequests());
    assertThat(startedIds.poll(60, SECONDS)).isEqualTo(1);
    cluster.advanceMillis(60);
    List<ClientMessage.Request> requests = new ArrayList<>(leader.drainRequests());
    assertThat(requests).extracting(ClientMessage.Request::operation).contains(createReturn(3));

    deliver(4, 1);
    handlerEnds.release();
    assertThat(startedIds.poll(60, SECONDS)).isEqualTo(2);
    requests.addAll(leader.drainRequests());
    assertThat(requests)
        .extracting(ClientMessage.Request::operation)
        .containsSubsequence(
            new Operation.SetWindow(CHANNEL, 1, 1, 0), createReturn(3), createReturn(4));

    answerRequests(requests);
    assertThat(leader.drainOperations()).contains(new Operation.SetWindow(CHANNEL, 1, 1, 2));
    deliver(3, 2);
    deliver(4, 2);
    handlerEnds.release(2);
    assertThat(List.of(startedIds.poll(60, SECONDS), startedIds.poll(60, SECONDS)))
        .containsExactly(3L, 4L);
  }

  /** Its decoding stands for the handler: it records the start, waits, and fails. */
  private final class BlockingSource implements DeliverySource<Object> {
    @Override
    public ClientMemoryBudget.Share getDeliveryBudget() {
      return cluster.client.getBudget().deliveries;
    }

    @Override
    public ConsumerWindow openWindow(WindowHandler handler) {
      return cluster.client.openWindow(CHANNEL, handler);
    }

    @Override
    public Delivery<Object> createDelivery(TakeOutcome.Taken taken, byte[] failure) {
      startedIds.add(taken.delivered().id().valueId());
      handlerEnds.acquireUninterruptibly();
      throw new IllegalStateException("the value has no encoding");
    }

    @Override
    public Operation createCloseCheck() {
      return fail("the channel never ends");
    }

    @Override
    public byte[] encodeFailure(int attemptCount, Throwable error) {
      return fail("the attempts are unlimited");
    }

    @Override
    public byte[] findStoredFailure(DeliveredValue delivered) {
      return fail("the attempts are unlimited");
    }

    @Override
    public void requireMovable(DeliveredValue delivered, RemoteChannel<?> target) {
      fail("the attempts are unlimited");
    }

    @Override
    public boolean moveValue(DeliveredValue delivered, RemoteChannel<?> target, byte[] failure) {
      return fail("the attempts are unlimited");
    }
  }
}
