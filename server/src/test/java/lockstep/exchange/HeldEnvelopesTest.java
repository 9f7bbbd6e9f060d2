package lockstep.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import lockstep.storage.WriteAheadLog;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An exchange that sends envelopes to one peer. Each has its WAL position as its address. */
class HeldEnvelopesTest {
  private static final int PEER_ID = 1;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Integer> sentPositions = new ArrayList<>();
  private long syncedPosition;

  private final Exchange exchange =
      new Exchange(
          0,
          createStub(
              EventLoop.class,
              (name, arguments) -> {
                tasks.add((Runnable) arguments[0]);
                return null;
              }),
          createStub(WriteAheadLog.class, (name, arguments) -> syncedPosition),
          shard -> 0);

  private static <T> T createStub(
      Class<T> type, BiFunction<String, Object[], @Nullable Object> handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> handler.apply(method.getName(), arguments)));
  }

  @BeforeEach
  void connectPeer() {
    exchange.setListener(createStub(Exchange.Listener.class, (name, arguments) -> null));
    exchange.setConnection(PEER_ID, createStub(Connection.class, this::recordFrame));
    runTasks();
  }

  private @Nullable Object recordFrame(String methodName, Object[] arguments) {
    if (methodName.equals("send")) {
      WireReader frame = new WireReader((byte[]) arguments[0], 0, (int) arguments[1] - Long.BYTES);
      while (frame.hasRemaining()) {
        frame.readByte();
        sentPositions.add(frame.readVarInt());
        frame.readSlice();
      }
    }
    return null;
  }

  private void sendAfterSync(int position) {
    exchange
        .getOutbox()
        .sendAfterSync(PEER_ID, position, MessageKind.REPLICA_MESSAGE, position, new byte[3]);
    runTasks();
  }

  private void syncBelow(long position) {
    syncedPosition = position;
    exchange.handleSynced();
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Test
  void envelopeLeavesOnceItsPositionIsDurable() {
    sendAfterSync(10);
    sendAfterSync(20);
    syncBelow(10);
    assertThat(sentPositions).isEmpty();
    syncBelow(20);
    assertThat(sentPositions).containsExactly(10);
    syncBelow(21);
    assertThat(sentPositions).containsExactly(10, 20);
  }

  @Test
  void envelopeWhoseSyncHasEndedNeedsNoFurtherSync() {
    syncBelow(11);
    sendAfterSync(10);
    assertThat(sentPositions).containsExactly(10);
  }

  @Test
  void envelopeDoesNotOutliveItsConnection() {
    sendAfterSync(10);
    connectPeer();
    sendAfterSync(20);
    syncBelow(21);
    assertThat(sentPositions).containsExactly(20);
  }
}
