package lockstep.client.core;

import static lockstep.client.core.ClientCore.NO_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.client.session.CallRepeater;
import lockstep.protocol.Call;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ordered call 1 has been asked for a class, and call 2 is unanswered. */
class CallRepetitionTest {
  private static final ObjectName KEY = ObjectName.of("order");
  private static final Result RETURNED = new Result.Returned(new byte[1]);

  /** What encoding a call again adds to its payload. */
  private static final int REPEATED = 10;

  private final ScriptedCluster cluster = ScriptedCluster.connect(1);
  private final ScriptedCluster.Server leader = cluster.servers.get(0);
  private final List<RecordingHandler> handlers = new ArrayList<>();
  private final CompletableFuture<Void> canEncode = new CompletableFuture<>();

  @BeforeEach
  void refuseFirstCall() {
    submitCall(1);
    submitCall(2);
    leader.acceptAttach();
    leader.drain();
    leader.reply(1, new Result.Failed(FailureKind.FUNCTION_REJECTED, "class", new byte[1]));
    assertThat(leader.drain()).containsExactly(new ClientMessage.Abandon(0, 2));
  }

  private static Call createCall(int payload) {
    return new Call(null, new byte[] {(byte) payload});
  }

  private void submitCall(int payload) {
    RecordingHandler handler = new RecordingHandler();
    handlers.add(handler);
    handler.repeater =
        new CallRepeater() {
          @Override
          public boolean acceptClassRequest(Result result) {
            return true;
          }

          @Override
          public CompletableFuture<EncodedCall> encodeCall() {
            return canEncode.thenApply(
                unused -> new EncodedCall(createCall(payload + REPEATED), null));
          }
        };
    cluster.client.submit(
        new Operation.Transact(createCall(payload), List.of(KEY), List.of(), List.of(), true),
        null,
        NO_TIMEOUT,
        handler);
  }

  private List<Integer> finishEncoding() {
    canEncode.complete(null);
    leader.acceptAttach();
    return leader.drainOperations().stream()
        .map(operation -> (int) ((Operation.Transact) operation).call().payload()[0])
        .toList();
  }

  @Test
  void callsAreRepeatedInOrderAndAReadFollowsThem() {
    submitCall(3);
    cluster.client.read(KEY, NO_TIMEOUT, new RecordingHandler());
    leader.reply(2, new Result.NotApplied());
    submitCall(4);
    assertThat(leader.drain()).isEmpty();
    assertThat(finishEncoding()).containsExactly(1 + REPEATED, 2 + REPEATED, 3 + REPEATED, 4);
    List.of(3L, 4L, 5L).forEach(sequence -> leader.reply(sequence, RETURNED));
    assertThat(leader.drain()).hasExactlyElementsOfTypes(ClientMessage.Read.class);
  }

  @Test
  void closeWaitsForTheRepetition() {
    CompletableFuture<Void> closed = cluster.client.close();
    leader.reply(2, new Result.NotApplied());
    assertThat(leader.drain()).containsExactly(new ClientMessage.CloseSession(0));
    leader.send(new ServerMessage.SessionExpired(0, ScriptedCluster.SESSION_ID));
    assertThat(closed).isNotDone();
    assertThat(finishEncoding()).containsExactly(1 + REPEATED, 2 + REPEATED);
  }

  @Test
  void callFailsIfTheServerHasRunItsSuccessor() {
    leader.reply(2, RETURNED);
    assertThat(handlers.get(0).events).hasExactlyElementsOfTypes(Result.Failed.class);
    assertThat(handlers.get(1).events).hasExactlyElementsOfTypes(Result.Returned.class);
    submitCall(3);
    assertThat(finishEncoding()).containsExactly(3);
  }
}
