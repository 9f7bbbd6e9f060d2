package lockstep.shard.ordering;

/**
 * Attempts of this shard that share a rank, so that a key changes its coordinator once for all of
 * them. A batch takes the new attempts on its keys until its first member executes; it therefore
 * grows with the wait.
 */
public final class Batch {
  public final long rank;
  boolean isOpen = true;

  public Batch(long rank) {
    this.rank = rank;
  }

  public void close() {
    isOpen = false;
  }
}
