package lockstep.replica.leader;

/**
 * Runs in its turn among a leader's inputs or outputs; {@code onDropped} runs if the term ends
 * first.
 */
record Completion(Runnable onReached, Runnable onDropped) implements Runnable {
  @Override
  public void run() {
    onReached.run();
  }
}
