package lockstep.shard.routing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Removes from a client's prediction the names that calls of its code often leave unused. It never
 * adds one, so an error costs that call one discovery, and delays no other.
 */
public final class PredictionFilter {
  /** Longer predictions are not filtered. */
  public static final int MAX_NAME_COUNT = 64;

  private static final int MAX_SHAPE_COUNT = 256;

  /** A use lowers a score by 1, so a name is omitted if about a third of the calls leave it. */
  private static final int UNUSED_SCORE = 2;

  private static final int OMITTED_SCORE = 3 * UNUSED_SCORE;
  private static final int MAX_SCORE = 2 * OMITTED_SCORE;

  /** In predictions of one shape, the names at one index are taken to have one role. */
  private record Shape(@Nullable BundleId bundleId, int keyCount, int channelCount) {
    Shape(Operation.Transact call) {
      this(call.call().bundleId(), call.keys().size(), call.putChannels().size());
    }
  }

  /** One score per key and then per channel. A shape whose scores are all 0 has no entry. */
  private final Map<Shape, int[]> scoresByShape = new HashMap<>();

  /** Returns the names to acquire for the first run of {@code call}. */
  public Footprint filterPrediction(Operation.Transact call) {
    int[] scores = findScores(call);
    if (scores == null) {
      return new Footprint(call.keys(), call.deliveries(), call.putChannels());
    }
    return new Footprint(
        filterNames(call.keys(), scores, 0),
        call.deliveries(),
        filterNames(call.putChannels(), scores, call.keys().size()));
  }

  private int @Nullable [] findScores(Operation.Transact call) {
    return scoresByShape.isEmpty() || !canFilter(call) ? null : scoresByShape.get(new Shape(call));
  }

  private static boolean canFilter(Operation.Transact call) {
    return call.areKeysPredicted()
        && !call.isOrdered()
        && call.call().bundleId() != null
        && call.keys().size() + call.putChannels().size() <= MAX_NAME_COUNT;
  }

  private static List<ObjectName> filterNames(List<ObjectName> names, int[] scores, int offset) {
    List<ObjectName> retained = new ArrayList<>(names.size());
    for (int index = 0; index < names.size(); index++) {
      if (scores[offset + index] < OMITTED_SCORE) {
        retained.add(names.get(index));
      }
    }
    return retained;
  }

  /** Records that the last run of {@code call} has used the keys and channels of {@code used}. */
  public void recordUse(Operation.Transact call, Footprint used) {
    int[] known = findScores(call);
    if (known == null && (containsPrediction(used, call) || !canFilter(call))) {
      return;
    }
    Shape shape = new Shape(call);
    int[] scores = known == null ? new int[shape.keyCount() + shape.channelCount()] : known;
    int total =
        updateScores(call.keys(), used.keys(), scores, 0)
            + updateScores(call.putChannels(), used.putChannels(), scores, shape.keyCount());
    if (total == 0) {
      scoresByShape.remove(shape);
    } else if (known == null) {
      if (scoresByShape.size() >= MAX_SHAPE_COUNT) {
        scoresByShape.clear();
      }
      scoresByShape.put(shape, scores);
    }
  }

  @SuppressWarnings("ReferenceEquality") // An unfiltered prediction keeps its lists.
  private static boolean containsPrediction(Footprint used, Operation.Transact call) {
    return used.keys() == call.keys() && used.putChannels() == call.putChannels();
  }

  /** Returns the sum of the new scores of {@code names}. */
  private static int updateScores(
      List<ObjectName> names, List<ObjectName> usedNames, int[] scores, int offset) {
    int total = 0;
    for (int index = 0; index < names.size(); index++) {
      int change = usedNames.contains(names.get(index)) ? -1 : UNUSED_SCORE;
      scores[offset + index] = Math.max(0, Math.min(MAX_SCORE, scores[offset + index] + change));
      total += scores[offset + index];
    }
    return total;
  }
}
