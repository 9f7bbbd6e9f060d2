package lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import lockstep.exchange.Outbox;
import lockstep.exchange.TestOutboxes;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.ClientFrame;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.ClientEndpoint;
import lockstep.wire.WireReader;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One remote client, and a loop whose leaders can hold their inputs, as during a backup. */
class ForwardedClientTest implements ForwardedClients.Host {
  private static final int PAUSED_SHARD = 0;
  private static final int RUNNING_SHARD = 1;
  private static final int GATEWAY_NODE_ID = 1;

  private final MemoryBudget memory = new MemoryBudget(1L << 30, 1L << 28);
  private final Outbox outbox = TestOutboxes.createUnconnected();
  private final ArrayDeque<Runnable> scheduledTasks = new ArrayDeque<>();
  private final List<String> dispatchedMessages = new ArrayList<>();

  /** By paused shard, the tasks that follow its waiting inputs. */
  private final Map<Integer, List<Runnable>> waitingTasks = new HashMap<>();

  private long nowNanos;
  private final ClientScheduler scheduler = new ClientScheduler(this);
  private final ForwardedClient client =
      new ForwardedClient(this, scheduler, GATEWAY_NODE_ID, new ClientEvent.Opened(1, "host", ""));

  @Test
  void pausedLeaderGetsOneMessageAndDelaysNoOtherShard() {
    pauseLeader();
    sendPacket(createPuts(PAUSED_SHARD, 1, 2, 3));
    sendPacket(createPuts(RUNNING_SHARD, 1, 2));
    sendPacket(createPuts(PAUSED_SHARD, 4, 5));
    sendPacket(createPuts(RUNNING_SHARD, 3));
    runLoop();
    assertThat(dispatchedMessages).containsExactly("0:1", "1:1", "1:2", "1:3");

    dispatchedMessages.clear();
    resumeLeader();
    sendPacket(createPuts(PAUSED_SHARD, 6));
    runLoop();
    assertThat(dispatchedMessages).containsExactly("0:2", "0:3", "0:4", "0:5", "0:6");
  }

  @Test
  void keepsTheOrderIfTheLeaderPausesAgain() {
    pauseLeader();
    sendPacket(createPuts(PAUSED_SHARD, 1, 2));
    sendPacket(createPuts(PAUSED_SHARD, 3));
    for (int sequence = 4; sequence <= 8; sequence++) {
      if (sequence % 2 == 0) {
        runLoop();
      }
      sendPacket(createPuts(PAUSED_SHARD, sequence));
      resumeLeader();
      pauseLeader();
    }
    resumeLeader();
    runLoop();
    assertThat(dispatchedMessages)
        .containsExactly("0:1", "0:2", "0:3", "0:4", "0:5", "0:6", "0:7", "0:8");
  }

  @Test
  void disconnectionPassesOnOnlyTheEndOfTheSession() {
    pauseLeader();
    sendPacket(createPuts(PAUSED_SHARD, 1, 2));
    sendPacket(List.of(createPut(PAUSED_SHARD, 3), new ClientMessage.CloseSession(PAUSED_SHARD)));
    runLoop();
    client.close(/* hasDisconnected= */ true);
    resumeLeader();
    runLoop();
    assertThat(dispatchedMessages).containsExactly("0:1", "0:CloseSession");
  }

  @Test
  void lossOfTheGatewayDropsBlockedPacketsAndReleasesTheirMemory() {
    pauseLeader();
    sendPacket(createPuts(PAUSED_SHARD, 1));
    for (int sequence = 2; sequence < 5000; sequence++) {
      sendPacket(createPuts(PAUSED_SHARD, sequence));
    }
    sendPacket(List.of(new ClientMessage.CloseSession(PAUSED_SHARD)));
    runLoop();
    assertThat(getInputBytes()).isPositive();
    client.close(/* hasDisconnected= */ false);
    resumeLeader();
    runLoop();
    assertThat(dispatchedMessages).containsExactly("0:1");
    assertThat(getInputBytes()).isZero();
  }

  @Test
  void noMessageFollowsAMalformedOneInABlockedPacket() {
    pauseLeader();
    byte[] frame = ClientFrame.encode(createPuts(PAUSED_SHARD, 1, 2, 3));
    // The last two bytes are the length and the content of the third value.
    frame[frame.length - 2]++;
    sendFrame(frame);
    sendPacket(createPuts(PAUSED_SHARD, 4));
    runLoop();
    resumeLeader();
    runLoop();
    sendPacket(createPuts(RUNNING_SHARD, 1));
    runLoop();
    assertThat(dispatchedMessages).containsExactly("0:1", "0:2");
  }

  @Test
  void clientWithoutOutputIsNotCongested() {
    assertThat(client.isCongested()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the output of one slow taker makes the reads of all clients wait",
      withExceptions = AssertionError.class)
  void clientWithoutOutputIsNotCongestedByAnother() {
    ForwardedClient slowTaker =
        new ForwardedClient(this, scheduler, GATEWAY_NODE_ID, new ClientEvent.Opened(2, "", ""));
    slowTaker.addHeldBytes(240_000_000);
    assertThat(client.isCongested()).isFalse();
  }

  /** Consecutive puts are encoded as a run, whose state must outlast a pause. */
  private static ClientMessage createPut(int shard, int sequence) {
    Operation put = new Operation.Put(ObjectName.of("tasks"), new byte[] {(byte) sequence});
    return new ClientMessage.Request(shard, 1, sequence, 0, sequence - 1L, put);
  }

  private static List<ClientMessage> createPuts(int shard, int... sequences) {
    return Arrays.stream(sequences).mapToObj(sequence -> createPut(shard, sequence)).toList();
  }

  private void sendPacket(List<ClientMessage> messages) {
    sendFrame(ClientFrame.encode(messages));
  }

  /** Overwrites {@code frame} afterwards, as the exchange does. */
  private void sendFrame(byte[] frame) {
    WireReader reader = new WireReader(frame, 0, frame.length);
    client.addPacket(ClientFrame.readShard(reader), reader.readSlice());
    Arrays.fill(frame, (byte) 0);
  }

  private void pauseLeader() {
    waitingTasks.put(PAUSED_SHARD, new ArrayList<>());
  }

  private void resumeLeader() {
    waitingTasks.remove(PAUSED_SHARD).forEach(Runnable::run);
  }

  private void runLoop() {
    for (scheduler.handleEndOfCycle(); !scheduledTasks.isEmpty(); scheduler.handleEndOfCycle()) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
      scheduledTasks.remove().run();
    }
  }

  private long getInputBytes() {
    return memory.getPool(MemoryBudget.Use.INPUTS).getUsedBytes();
  }

  @Override
  public boolean dispatch(ClientEndpoint sender, ClientMessage.ShardMessage message) {
    String label = message.getClass().getSimpleName();
    if (message instanceof ClientMessage.Request request) {
      assertThat(((Operation.Put) request.operation()).value())
          .containsExactly((byte) request.sequence());
      label = Long.toString(request.sequence());
    }
    dispatchedMessages.add(message.shard() + ":" + label);
    return !waitingTasks.containsKey(message.shard());
  }

  @Override
  public void runAfterWaitingInputs(int shard, Runnable task) {
    waitingTasks.get(shard).add(task);
  }

  @Override
  public int getIndex() {
    return 0;
  }

  @Override
  public int getOwnNodeId() {
    return 0;
  }

  @Override
  public Outbox getOutbox() {
    return outbox;
  }

  @Override
  public MemoryBudget getMemory() {
    return memory;
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long readClock() {
    return nowNanos;
  }

  @Override
  public boolean hasInput() {
    return false;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    scheduledTasks.add(task);
  }
}
