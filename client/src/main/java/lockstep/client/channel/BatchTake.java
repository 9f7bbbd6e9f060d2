package lockstep.client.channel;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.client.runtime.ParkingFuture;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.protocol.DeliveryId;

/**
 * Takes of one channel that wait together until the first of them ends. The others are then
 * cancelled, so they get only the values that are under way. One thread uses it.
 */
final class BatchTake {

  private final List<CompletableFuture<TakeOutcome>> outcomes = new ArrayList<>();
  private final List<Cancellable> takes = new ArrayList<>();

  private final ClientMemoryBudget.Share memory;

  /** Charged to {@link #memory} for the values that have arrived, until they are returned. */
  private final AtomicLong arrivedBytes = new AtomicLong();

  private BatchTake(ClientMemoryBudget.Share memory) {
    this.memory = memory;
  }

  /**
   * Returns the outcomes of {@code takeCount} takes, in order. The timeout or an interrupt cancels
   * them. The interrupt is thrown if all are empty, and otherwise stays set.
   */
  static List<TakeOutcome> awaitOutcomes(RemoteChannel<?> channel, int takeCount, Duration timeout)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    BatchTake batch = new BatchTake(channel.getDeliveryBudget());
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
    CompletableFuture<TakeOutcome> outcome = new ParkingFuture<>();
    outcomes.add(outcome);
    takes.add(
        channel.startTake(
            ended -> {
              memory.addUsage(ended.countPayloadBytes());
              arrivedBytes.addAndGet(ended.countPayloadBytes());
              outcome.complete(ended);
            }));
  }

  private List<TakeOutcome> cancelTakes() {
    for (int index = 0; index < takes.size(); index++) {
      if (!outcomes.get(index).isDone()) {
        takes.get(index).cancel();
      }
    }
    List<TakeOutcome> ended = outcomes.stream().map(CompletableFuture::join).toList();
    memory.addUsage(-arrivedBytes.get());
    return ended;
  }

  /**
   * Decodes the values of {@code outcomes} until they fill the budget, and gives the others back. A
   * value can be 50 times as large once it is decoded.
   */
  static <T> List<Delivery<T>> decodeValues(RemoteChannel<T> channel, List<TakeOutcome> outcomes) {
    ClientMemoryBudget.Share memory = channel.getDeliveryBudget();
    List<Delivery<T>> deliveries = new ArrayList<>();
    long unleasedBytes = 0;
    boolean isFull = false;
    for (TakeOutcome outcome : outcomes) {
      if (!(outcome instanceof TakeOutcome.Taken taken)) {
        continue;
      }
      DeliveryId id = taken.delivered().id();
      Delivery<T> delivery = isFull ? null : channel.decodeOrSkip(taken);
      if (delivery != null) {
        deliveries.add(delivery);
        if (channel.isAutoAck() || id.isPromised()) {
          // No lease is charged for such a value.
          memory.addUsage(delivery.heapBytes);
          unleasedBytes += delivery.heapBytes;
        }
        isFull = memory.isFull();
      } else if (isFull && !id.isPromised()) {
        channel.submitUnanswered(taken.delivered().createReturn());
      }
    }
    memory.addUsage(-unleasedBytes);
    return deliveries;
  }
}
