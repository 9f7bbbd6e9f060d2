package lockstep.fault.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import lockstep.checker.HistoryEvent.Delivered;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link Activity.Work}. One thread starts the takes, and another receives their values in
 * the same order, so that the history shows the order of the deliveries.
 */
final class WorkDriver implements Driver {
  private record Take(long requestTime, CompletableFuture<@Nullable Delivery<Object>> delivery) {}

  private final RecordingClient client;
  private final Activity.Work work;
  private final RemoteChannel<Object> channel;
  private final Semaphore permits;
  private final BlockingQueue<Take> takes = new LinkedBlockingQueue<>();
  private final List<Thread> threads =
      List.of(new Thread(this::startTakes, "take"), new Thread(this::receiveTasks, "receive"));

  // Guarded by this.
  private final List<Delivery<Object>> heldDeliveries = new ArrayList<>();
  private boolean isHolding;

  WorkDriver(RecordingClient client, Activity.Work work) {
    this.client = client;
    this.work = work;
    channel = client.getChannel(work.channel());
    permits = new Semaphore(work.concurrency());
    isHolding = work.isHolding();
    threads.forEach(Thread::start);
  }

  private void startTakes() {
    try {
      while (true) {
        permits.acquire();
        takes.add(new Take(System.nanoTime(), channel.takeAsync()));
      }
    } catch (InterruptedException stopped) {
      // Closing the client ends the takes that remain.
    }
  }

  private void receiveTasks() {
    try {
      while (true) {
        Take take = takes.take();
        Delivery<Object> delivery = Objects.requireNonNull(take.delivery().get());
        client.recordEvent(
            new Delivered(
                client.clientId,
                take.requestTime(),
                System.nanoTime(),
                work.channel(),
                RecordingClient.getTaskId(delivery),
                delivery.getId().valueId(),
                delivery.getId().attempt(),
                false));
        handleDelivery(delivery);
      }
    } catch (InterruptedException stopped) {
      // A worker is stopped only when its channel is empty.
    } catch (ExecutionException failure) {
      throw new IllegalStateException("a take from " + channel + " failed", failure);
    }
  }

  private synchronized void handleDelivery(Delivery<Object> delivery) {
    if (isHolding) {
      heldDeliveries.add(delivery);
      notifyAll();
    } else {
      List<RecordingClient.Step> steps =
          List.of(new RecordingClient.Step(work.keys().drawKey(), true));
      var unused = client.transactAndAck(steps, delivery).thenRun(permits::release);
    }
  }

  @Override
  public synchronized void awaitHeld() throws InterruptedException {
    while (heldDeliveries.size() < work.concurrency()) {
      wait();
    }
  }

  @Override
  public void release() throws InterruptedException {
    synchronized (this) {
      isHolding = false;
      heldDeliveries.forEach(this::handleDelivery);
      heldDeliveries.clear();
    }
    client.awaitOperations();
  }

  @Override
  public void stop() throws InterruptedException {
    for (Thread thread : threads) {
      thread.interrupt();
      thread.join();
    }
  }
}
