package lockstep.client.channel;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The handlers' deliveries that an unidentified caller has settled. That caller may have been the
 * handler of an equal value, which then succeeds with its own delivery still held. Acknowledging
 * that one too would finish two deliveries for one acknowledgement. So the two handlers exchange
 * their deliveries: the held one gets the outcome of the other handler. Not thread-safe.
 */
final class GuessedDeliveries {
  /** Each future gets the error of the delivery's handler, or null if that succeeds. */
  private final Map<Delivery<?>, CompletableFuture<@Nullable Throwable>> outcomes =
      new LinkedHashMap<>();

  /** Whether one of {@link #outcomes} is complete. */
  private boolean hasFailure;

  void addDelivery(Delivery<?> delivery) {
    outcomes.put(delivery, new CompletableFuture<>());
  }

  /** Returns the outcome that decides on {@code held}, or null if its own handler's does. */
  @Nullable CompletableFuture<@Nullable Throwable> adoptOutcome(Delivery<?> held) {
    for (Delivery<?> guessed : outcomes.keySet()) {
      if (guessed.hasEqualValue(held.getChannel(), held.getValue())) {
        CompletableFuture<@Nullable Throwable> outcome = outcomes.remove(guessed);
        guessed.adoptedOutcome = outcome;
        return outcome;
      }
    }
    return null;
  }

  /**
   * Records how the attempt on {@code delivery} has ended. A failure is kept for as long as {@code
   * canBeAdopted} holds for its delivery.
   */
  void recordOutcome(
      Delivery<?> delivery, @Nullable Throwable error, Predicate<Delivery<?>> canBeAdopted) {
    CompletableFuture<@Nullable Throwable> outcome = delivery.adoptedOutcome;
    if (outcome == null && !outcomes.isEmpty()) {
      outcome = error == null ? outcomes.remove(delivery) : outcomes.get(delivery);
    }
    if (outcome != null) {
      outcome.complete(error);
    }
    if (outcome != null && error != null) {
      hasFailure = true;
    }
    if (hasFailure) {
      outcomes
          .entrySet()
          .removeIf(entry -> entry.getValue().isDone() && !canBeAdopted.test(entry.getKey()));
      hasFailure = outcomes.values().stream().anyMatch(CompletableFuture::isDone);
    }
  }
}
