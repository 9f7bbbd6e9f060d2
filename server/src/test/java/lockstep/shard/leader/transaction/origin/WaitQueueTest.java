package lockstep.shard.leader.transaction.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.stream.Stream;
import lockstep.protocol.Call;
import lockstep.protocol.Operation;
import lockstep.shard.leader.transaction.origin.TransactionState.Bound;
import lockstep.shard.leader.transaction.origin.TransactionState.Cause;
import lockstep.shard.leader.transaction.origin.TransactionState.Ended;
import lockstep.shard.leader.transaction.origin.TransactionState.Forwarded;
import lockstep.shard.leader.transaction.origin.TransactionState.Local;
import lockstep.shard.leader.transaction.origin.TransactionState.Unassigned;
import lockstep.shard.leader.transaction.origin.TransactionState.Waiting;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WaitQueueTest {
  private final WaitQueue queue = new WaitQueue();

  @Test
  void stateDeterminesMembership() {
    RunningTransaction first = createTransaction(2);
    RunningTransaction second = createTransaction(1);
    queue.changeState(first, new Waiting(Cause.MEMORY));
    queue.changeState(second, new Waiting(Cause.MEMORY));
    assertThat(queue.copyTransactions(Cause.MEMORY)).containsExactly(first, second);

    queue.changeState(first, Unassigned.INSTANCE);
    queue.changeState(first, new Forwarded(3, 0));
    assertThat(queue.copyTransactions(Cause.MEMORY)).containsExactly(second);
    assertThat(queue.copyTransactions(Cause.PROPOSAL)).containsExactly(first);

    queue.changeState(first, new Bound(3, 7));
    queue.changeState(second, Ended.INSTANCE);
    assertThat(Cause.values()).allMatch(cause -> queue.getCount(cause) == 0);
  }

  static Stream<List<TransactionState>> listIllegalPaths() {
    return Stream.of(
        List.of(new Bound(3, 7)),
        List.of(new Local(7), new Forwarded(3, 0)),
        List.of(new Forwarded(3, 0), new Local(7)),
        List.of(new Forwarded(3, 0), new Bound(4, 7)),
        List.of(new Forwarded(3, 0), new Bound(3, 7), new Bound(3, 8)),
        List.of(Ended.INSTANCE, Unassigned.INSTANCE));
  }

  @ParameterizedTest
  @MethodSource("listIllegalPaths")
  void lastChangeOfAnIllegalPathIsRefused(List<TransactionState> path) {
    RunningTransaction transaction = createTransaction(1);
    path.subList(0, path.size() - 1).forEach(state -> queue.changeState(transaction, state));
    TransactionState previous = transaction.state;

    assertThatIllegalStateException()
        .isThrownBy(() -> queue.changeState(transaction, path.get(path.size() - 1)))
        .withMessageContaining("cannot change from");
    assertThat(transaction.state).isSameAs(previous);
  }

  private static RunningTransaction createTransaction(long id) {
    Operation.Transact operation =
        new Operation.Transact(new Call(null, new byte[0]), List.of(), List.of(), List.of());
    return new RunningTransaction(
        null, id, new RequestId(0, 1, id), "", operation, Footprint.EMPTY, false, null, 0);
  }
}
