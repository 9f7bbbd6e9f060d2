package lockstep.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import lockstep.client.core.ScriptedCluster.Server;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.PoolHint;
import lockstep.protocol.ServerMessage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** All names have shard 3 as their home. */
class PoolRoutingTest {
  private static final int HOME = 3;
  private static final List<ObjectName> NAMES =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> ObjectName.of("key" + index))
          .filter(name -> name.getShard(4) == HOME)
          .limit(2)
          .toList();
  private static final ObjectName KEY = NAMES.get(1);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final ScriptedCluster cluster = ScriptedCluster.connect(4);
  private final Server leader = cluster.servers.get(0);

  private void sendHint(ObjectName name, boolean isPutKey, @Nullable Integer pool) {
    leader.send(new ServerMessage.PoolHints(List.of(new PoolHint(name, isPutKey, pool))));
  }

  /** Returns the shard to which the first transaction of a session goes. */
  private int submitCall(List<ObjectName> keys, List<ObjectName> channels, boolean isOrdered) {
    cluster.client.submit(
        new Operation.Transact(new Call(null, new byte[1]), keys, List.of(), channels, isOrdered),
        null,
        TIMEOUT_NANOS,
        new RecordingHandler());
    cluster.advanceMillis(0);
    return ((ClientMessage.Attach) leader.drain().get(0)).shard();
  }

  private ClientMessage.Read startRead() {
    cluster.client.read(KEY, TIMEOUT_NANOS, new RecordingHandler());
    return takeRead();
  }

  private ClientMessage.Read takeRead() {
    cluster.advanceMillis(0);
    List<ClientMessage> reads =
        leader.drain().stream().filter(ClientMessage.Read.class::isInstance).toList();
    assertThat(reads).hasSize(1);
    return (ClientMessage.Read) reads.get(0);
  }

  @Test
  void transactionGoesToTheLowestPoolOfItsKeys() {
    sendHint(NAMES.get(0), false, 2);
    sendHint(KEY, false, 1);
    assertThat(submitCall(NAMES, List.of(), false)).isEqualTo(1);
    sendHint(KEY, false, null);
    assertThat(submitCall(NAMES, List.of(), false)).isEqualTo(2);
  }

  @Test
  void poolOfAChannelDoesNotApplyToTheObjectOfItsName() {
    sendHint(KEY, true, 1);
    assertThat(submitCall(NAMES, List.of(), false)).isEqualTo(HOME);
    assertThat(submitCall(NAMES, List.of(KEY), false)).isEqualTo(1);
  }

  @Test
  void orderedCallGoesToTheHome() {
    sendHint(KEY, false, 1);
    assertThat(submitCall(List.of(KEY), List.of(), true)).isEqualTo(HOME);
  }

  @Test
  void readGoesToThePoolUntilTheKeyHasLeft() {
    sendHint(KEY, false, 1);
    ClientMessage.Read read = startRead();
    assertThat(read.shard()).isEqualTo(1);
    leader.send(new ServerMessage.ReadMoved(1, read.readId()));
    assertThat(takeRead().shard()).isEqualTo(HOME);
    assertThat(startRead().shard()).isEqualTo(HOME);
  }

  @Test
  void readLeavesAPoolWithAnOutage() {
    sendHint(KEY, false, 1);
    assertThat(startRead().shard()).isEqualTo(1);
    leader.send(new ServerMessage.GatewayStatus(true, ScriptedCluster.NODE_IDS, true, List.of(1)));
    cluster.advanceMillis(300);
    assertThat(takeRead().shard()).isEqualTo(HOME);
  }

  @Test
  void timeoutAtTheHomeNamesAPoolWithAnOutage() {
    leader.send(new ServerMessage.GatewayStatus(true, ScriptedCluster.NODE_IDS, true, List.of(1)));
    RecordingHandler handler = new RecordingHandler();
    cluster.client.read(KEY, SECONDS.toNanos(1), handler);
    cluster.advanceMillis(1500);
    assertThat(handler.failure.toString())
        .contains("shard 3 is led by node")
        .contains("shards [1], which have no reachable leader");
  }

  @Test
  void watchedKeyIsReadAtItsHome() {
    sendHint(KEY, false, 1);
    cluster.client.watch(KEY, null, TIMEOUT_NANOS, new RecordingHandler());
    assertThat(startRead().shard()).isEqualTo(HOME);
  }
}
