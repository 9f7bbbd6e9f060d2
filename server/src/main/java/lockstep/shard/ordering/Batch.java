package lockstep.shard.ordering;

/**
 * Attempts of this shard that share a position, so that a key changes its coordinator once for all
 * of them. A batch takes the new attempts on its keys until its first member executes; it therefore
 * grows with the wait.
 */
public final class Batch {
  public final long position;
  boolean isOpen = true;

  public Batch(long position) {
    this.position = position;
  }

  public void close() {
    isOpen = false;
  }
}
