package lockstep.cluster;

import org.jspecify.annotations.Nullable;

/**
 * Decides when leaders move for balance. Moves start once a large imbalance has lasted, and go on
 * until it is small. They are spaced by the load that they move, so a node that has just started
 * gets its share gradually, and its measurements can stop that.
 */
public final class MoveBudget {
  private static final double START_IMBALANCE = 0.35;
  private static final double STOP_IMBALANCE = 0.1;
  private static final int ROUNDS_BEFORE_START = 12;

  /** The utilization, in event loops, that may change its node in one round. */
  private static final double UTILIZATION_PER_ROUND = 0.0125;

  /** A cold node warms up only while it leads, so its turns are a few rounds apart. */
  private static final double MAX_COLD_DEBT = 3 * UTILIZATION_PER_ROUND;

  private int imbalancedRoundCount;

  /** The utilization that has moved ahead of the budget. */
  private double debt;

  /** Starts a round, and returns whether to make its best move. */
  public boolean tryMove(LeaderPlanner.@Nullable Move move) {
    debt = Math.max(0, debt - UTILIZATION_PER_ROUND);
    boolean isMoving = imbalancedRoundCount >= ROUNDS_BEFORE_START;
    if (move == null || move.imbalance() <= (isMoving ? STOP_IMBALANCE : START_IMBALANCE)) {
      imbalancedRoundCount = 0;
    } else if (!isMoving) {
      imbalancedRoundCount++;
    } else if (debt == 0 && !move.isPremature()) {
      debt = move.isTargetCold() ? Math.min(move.utilization(), MAX_COLD_DEBT) : move.utilization();
      return true;
    }
    return false;
  }
}
