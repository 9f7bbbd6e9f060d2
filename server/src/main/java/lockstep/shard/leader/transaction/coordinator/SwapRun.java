package lockstep.shard.leader.transaction.coordinator;

import java.util.ArrayList;
import java.util.List;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of consecutive requests of one session that each set and return the value of one
 * object, which become one {@link Command.Swap}. The state lacks them until {@link #appendCommand},
 * so nothing but the next call of the run may use the state before that.
 */
public final class SwapRun {
  /** Bounds by how much a run can exceed the limits that are checked at its start. */
  private static final int MAX_VALUE_BYTES = 16 << 10;

  private final Term term;
  private final long sessionId;
  final ObjectName name;
  private final List<byte[]> values = new ArrayList<>();
  private long firstSequence;
  private int valueBytes;

  /** The object after the last of {@link #values}, or null if there are none. */
  @Nullable StoredObject object;

  private boolean isOpen = true;

  public SwapRun(Term term, long sessionId, ObjectName name) {
    this.term = term;
    this.sessionId = sessionId;
    this.name = name;
  }

  /** Returns whether the run can take the next request. */
  public boolean isOpen() {
    return isOpen && valueBytes < MAX_VALUE_BYTES;
  }

  /** Adds {@code command}, which commits {@code completed}, or returns false if it does not fit. */
  boolean tryAddCommand(Command command, Evaluation.Completed completed) {
    if (!(command instanceof Command.Swap swap) || !swap.name().equals(name)) {
      return false;
    }
    firstSequence = values.isEmpty() ? swap.firstSequence() : firstSequence;
    values.add(swap.values().get(0));
    valueBytes += swap.values().get(0).length;
    object = completed.writes().get(0).object();
    return true;
  }

  /** Ends the run, unless it has ended. */
  public void appendCommand() {
    if (isOpen && !values.isEmpty()) {
      term.appendCommand(new Command.Swap(sessionId, firstSequence, name, values));
    }
    isOpen = false;
  }
}
