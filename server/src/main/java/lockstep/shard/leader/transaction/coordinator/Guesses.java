package lockstep.shard.leader.transaction.coordinator;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/** Chooses which of the names that a run has missed are added to its attempt. */
final class Guesses {
  private Guesses() {}

  /**
   * Returns the name of {@code missed} that is {@code needed}, and up to {@code maxGuessCount}
   * others that satisfy {@code isAvailable}. Returns null if {@code footprint} has no room for the
   * first.
   */
  static @Nullable Footprint selectAddition(
      Footprint footprint,
      Footprint missed,
      Footprint needed,
      int maxGuessCount,
      Predicate<Footprint> isAvailable) {
    Footprint addition = footprint.findAddition(missed.keys(), missed.putChannels());
    Footprint certain =
        new Footprint(
            intersectNames(addition.keys(), needed.keys()),
            List.of(),
            intersectNames(addition.putChannels(), needed.putChannels()));
    if (certain.isEmpty()) {
      return null;
    } else if (addition.countNames() <= maxGuessCount && isAvailable.test(addition)) {
      return addition;
    }
    Footprint guessed = certain.findAddition(addition.keys(), addition.putChannels());
    List<ObjectName> keys =
        guessed.keys().stream()
            .filter(key -> isAvailable.test(new Footprint(List.of(key), List.of(), List.of())))
            .limit(maxGuessCount)
            .toList();
    List<ObjectName> channels =
        guessed.putChannels().stream()
            .filter(name -> isAvailable.test(new Footprint(List.of(), List.of(), List.of(name))))
            .limit(maxGuessCount - keys.size())
            .toList();
    return certain.merge(new Footprint(keys, List.of(), channels));
  }

  private static List<ObjectName> intersectNames(List<ObjectName> names, List<ObjectName> others) {
    return names.stream().filter(Set.copyOf(others)::contains).toList();
  }
}
