package lockstep.client.channel;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import lockstep.client.session.Cancellable;

/**
 * Takes of one channel that wait together until the first of them ends. The others are then
 * cancelled, so they get only the values that are under way. One thread uses it.
 */
final class BatchTake {

  private final List<CompletableFuture<TakeOutcome>> outcomes = new ArrayList<>();
  private final List<Cancellable> takes = new ArrayList<>();

  private BatchTake() {}

  /**
   * Returns the outcomes of {@code takeCount} takes, in order. The timeout or an interrupt cancels
   * them. The interrupt is thrown if all are empty, and otherwise stays set.
   */
  static List<TakeOutcome> awaitOutcomes(RemoteChannel<?> channel, int takeCount, Duration timeout)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    BatchTake batch = new BatchTake();
    for (int count = 0; count < takeCount; count++) {
      batch.startTake(channel);
    }
    InterruptedException interruption = null;
    try {
      batch.outcomes.get(0).get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      interruption = e;
    } catch (TimeoutException e) {
      // The cancellation decides whether a value was under way.
    } catch (ExecutionException e) {
      throw new IllegalStateException("the end of a take is never exceptional", e);
    }
    List<TakeOutcome> ended = batch.cancelTakes();
    if (interruption != null && ended.stream().allMatch(TakeOutcome.Empty.class::isInstance)) {
      throw interruption;
    } else if (interruption != null) {
      Thread.currentThread().interrupt();
    }
    return ended;
  }

  private void startTake(RemoteChannel<?> channel) {
    CompletableFuture<TakeOutcome> outcome = new CompletableFuture<>();
    outcomes.add(outcome);
    takes.add(channel.startTake(outcome::complete));
  }

  private List<TakeOutcome> cancelTakes() {
    for (int index = 0; index < takes.size(); index++) {
      if (!outcomes.get(index).isDone()) {
        takes.get(index).cancel();
      }
    }
    return outcomes.stream().map(CompletableFuture::join).toList();
  }
}
