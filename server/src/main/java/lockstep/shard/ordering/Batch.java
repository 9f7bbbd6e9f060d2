package lockstep.shard.ordering;

/**
 * Attempts of this shard that share a rank, so that a key changes its coordinator once for all of
 * them. A batch takes the new attempts on its keys until its first member executes; it therefore
 * grows with the wait.
 */
final class Batch {
  final long rank;
  boolean isOpen = true;

  Batch(long rank) {
    this.rank = rank;
  }
}
