package lockstep.shard.leader.cut;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import lockstep.shard.cut.CutCommand.Holder;
import lockstep.shard.cut.CutTable.Cut;
import org.jspecify.annotations.Nullable;

/**
 * How much of one resource the cuts of each principal use on a shard. It selects the cut to evict,
 * so that one principal cannot deny snapshots to the others. A shared cut counts for each.
 */
final class CutUsage {
  /** A margin, so that two principals do not evict each other's cuts in turn. */
  private static final int MIN_EVICTION_RATIO = 2;

  private final Collection<Cut> cuts;
  private final ToLongFunction<Cut> costFunction;
  private final Map<String, Long> costsByPrincipal = new HashMap<>();

  /** {@code cuts} are ordered from the oldest. */
  CutUsage(Collection<Cut> cuts, ToLongFunction<Cut> costFunction) {
    this.cuts = cuts;
    this.costFunction = costFunction;
    for (Cut cut : cuts) {
      long cost = costFunction.applyAsLong(cut);
      listPrincipals(cut).forEach(principal -> costsByPrincipal.merge(principal, cost, Long::sum));
    }
  }

  private static List<String> listPrincipals(Cut cut) {
    return cut.holders().stream().map(Holder::principal).distinct().toList();
  }

  private long findLowestUsage(List<String> principals) {
    return principals.stream()
        .mapToLong(principal -> costsByPrincipal.getOrDefault(principal, 0L))
        .min()
        .orElse(0);
  }

  /** Returns the costliest cut of the principal that uses the most, or the oldest of equal ones. */
  @Nullable Cut findVictim() {
    return cuts.stream()
        .max(
            Comparator.<Cut>comparingLong(cut -> findLowestUsage(listPrincipals(cut)))
                .thenComparingLong(costFunction))
        .orElse(null);
  }

  /** Returns the cut that a new one of {@code cost} for {@code principals} may evict, or null. */
  @Nullable Cut findVictim(List<String> principals, long cost) {
    Cut victim = findVictim();
    return victim != null
            && findLowestUsage(listPrincipals(victim))
                >= MIN_EVICTION_RATIO * (findLowestUsage(principals) + cost)
        ? victim
        : null;
  }
}
