package lockstep.shard.leader.transaction.coordinator;

import java.util.ArrayList;
import java.util.List;
import lockstep.invariant.Invariants;
import lockstep.shard.link.Effects;
import lockstep.shard.link.EncodedEffects;
import lockstep.shard.transaction.Execution;
import lockstep.shard.transaction.Outcome;
import lockstep.wire.WireWriter;

/** Groups the effects of an attempt by the shards that have granted their names. */
final class Executions {
  private final int shard;
  private final WireWriter buffer = new WireWriter();

  /** {@code shard} is the coordinator. */
  Executions(int shard) {
    this.shard = shard;
  }

  /** {@code outcome} is that of a run on {@code view}. */
  Execution createExecution(
      Outcome outcome, TransactionView view, List<Attempt.Part> participants) {
    Effects effects = outcome.effects();
    int[] owners = listOwners(effects, view);
    List<Execution.Part> parts = new ArrayList<>(participants.size() + 1);
    int effectCount = 0;
    for (int index = 0; index <= participants.size(); index++) {
      int owner = index < participants.size() ? participants.get(index).shard : shard;
      Effects owned = selectEffects(effects, owners, owner);
      effectCount += owned.writes().size() + owned.acknowledgements().size() + owned.puts().size();
      if (owner != shard || !owned.isEmpty()) {
        boolean hasResult = outcome.result() == null && owner == owners[0];
        parts.add(
            hasResult ? 0 : parts.size(),
            new Execution.Part(owner, EncodedEffects.encode(owned, buffer)));
      }
    }
    Invariants.check(
        effectCount == owners.length,
        "only %d of %d effects are on the shards of their attempt",
        effectCount,
        owners.length);
    return new Execution(parts, outcome.result(), outcome.validatorBundle());
  }

  /** Returns the owner of each write, then of each acknowledgement, and then of each put. */
  private static int[] listOwners(Effects effects, TransactionView view) {
    int[] owners =
        new int
            [effects.writes().size() + effects.acknowledgements().size() + effects.puts().size()];
    int count = 0;
    for (int index = 0; index < effects.writes().size(); index++) {
      owners[count++] = view.getOwner(effects.writes().get(index).name());
    }
    for (int index = 0; index < effects.acknowledgements().size(); index++) {
      owners[count++] = view.getChannelOwner(effects.acknowledgements().get(index).channel());
    }
    for (int index = 0; index < effects.puts().size(); index++) {
      owners[count++] = view.getChannelOwner(effects.puts().get(index).channel());
    }
    return owners;
  }

  private static Effects selectEffects(Effects effects, int[] owners, int owner) {
    return new Effects(
        selectElements(effects.writes(), owners, 0, owner),
        selectElements(effects.acknowledgements(), owners, effects.writes().size(), owner),
        selectElements(effects.puts(), owners, owners.length - effects.puts().size(), owner));
  }

  /** The owners of {@code elements} start at {@code offset} in {@code owners}. */
  private static <T> List<T> selectElements(List<T> elements, int[] owners, int offset, int owner) {
    List<T> selected = List.of();
    for (int index = 0; index < elements.size(); index++) {
      if (owners[offset + index] != owner) {
        continue;
      }
      if (selected.isEmpty()) {
        selected = List.of(elements.get(index));
      } else {
        selected = selected.size() == 1 ? new ArrayList<>(selected) : selected;
        selected.add(elements.get(index));
      }
    }
    return selected;
  }
}
