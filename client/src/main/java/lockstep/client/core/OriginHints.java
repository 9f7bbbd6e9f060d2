package lockstep.client.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;
import org.jspecify.annotations.Nullable;

/**
 * Predicts, per piece of code, the key whose shard will coordinate a transaction. A wrong
 * prediction costs one forwarded message. See journal/transaction-cost.md.
 */
final class OriginHints {
  private static final int MAX_BUNDLES = 256;
  private static final int MAX_INDEXED_KEYS = 8;

  /** All scores are halved when one reaches this, so that recent hints prevail. */
  private static final int MAX_SCORE = 16;

  private static final class Preference {
    /** Recent hints per key index, for code whose busy keys are many but have one role. */
    final int[] scores = new int[MAX_INDEXED_KEYS];

    /** For code with one busy key in any role. */
    @Nullable ObjectName lastKey;
  }

  private final Map<@Nullable BundleId, Preference> preferences = new HashMap<>();

  void recordHint(ServerMessage.OriginHint hint) {
    if (preferences.size() >= MAX_BUNDLES && !preferences.containsKey(hint.bundleId())) {
      preferences.clear();
    }
    Preference preference =
        preferences.computeIfAbsent(hint.bundleId(), unused -> new Preference());
    preference.lastKey = hint.key();
    int[] scores = preference.scores;
    if (hint.keyIndex() >= 0
        && hint.keyIndex() < scores.length
        && ++scores[hint.keyIndex()] == MAX_SCORE) {
      for (int index = 0; index < scores.length; index++) {
        scores[index] /= 2;
      }
    }
  }

  /** Returns one of {@code keys}, which must not be empty. Without hints it is the first. */
  ObjectName selectKey(@Nullable BundleId bundleId, List<ObjectName> keys) {
    Preference preference = keys.size() == 1 ? null : preferences.get(bundleId);
    int bestIndex = 0;
    for (int index = 0; preference != null && index < keys.size(); index++) {
      if (keys.get(index).equals(preference.lastKey)) {
        return keys.get(index);
      } else if (index < MAX_INDEXED_KEYS
          && preference.scores[index] > preference.scores[bestIndex]) {
        bestIndex = index;
      }
    }
    return keys.get(bestIndex);
  }
}
