package lockstep.client.channel;

/**
 * Keeps a value out of a consumer's prefetch buffer during its last attempt. A shard counts the
 * failure of a taker against all the values that it held, so that value would become a dead letter
 * though no handler had run on it. Not thread-safe.
 */
final class PrefetchGate {
  private final ConsumerOptions options;

  /**
   * How many more values must be handled before prefetching starts. A new consumer handles one,
   * because the value that brought down its predecessor is at the front of the channel.
   */
  private int remainingCount;

  PrefetchGate(ConsumerOptions options) {
    this.options = options;
    remainingCount = options.maxAttempts() == Integer.MAX_VALUE ? 0 : 1;
  }

  int getPrefetchCount() {
    return remainingCount == 0 ? options.prefetch() : 0;
  }

  /** Returns whether {@code taken} may wait for a free handler. If not, prefetching pauses. */
  boolean admitValue(TakeOutcome.Taken taken) {
    if (isLastAttempt(taken)) {
      remainingCount = options.prefetch();
    }
    return !isLastAttempt(taken);
  }

  void recordHandledValue(TakeOutcome.Taken taken) {
    if (remainingCount > 0 && !isLastAttempt(taken)) {
      remainingCount--;
    }
  }

  private boolean isLastAttempt(TakeOutcome.Taken taken) {
    return taken.delivered().deliveryCount() >= options.maxAttempts();
  }
}
