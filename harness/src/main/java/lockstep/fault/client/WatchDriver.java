package lockstep.fault.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.checker.HistoryEvent.WatchFinished;
import lockstep.checker.HistoryEvent.WatchNotified;
import lockstep.checker.ViolationException;

/** Runs an {@link Activity.Watch}. It must be stopped after the last write. */
final class WatchDriver implements Driver {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

  private record ActiveWatch(long watchId, long key, AtomicLong lastNumber) {}

  private final RecordingClient client;
  private final List<ActiveWatch> watches;

  WatchDriver(RecordingClient client, Keys keys) {
    this.client = client;
    watches = keys.streamKeys().mapToObj(this::startWatch).toList();
  }

  private ActiveWatch startWatch(long key) {
    ActiveWatch watch = new ActiveWatch(client.allocateId(), key, new AtomicLong());
    long requestTime = System.nanoTime();
    client.watchKey(
        key,
        version -> {
          client.recordEvent(
              new WatchNotified(
                  client.clientId, watch.watchId(), requestTime, System.nanoTime(), version));
          watch.lastNumber().set(version.number());
        });
    return watch;
  }

  @Override
  public void stop() throws InterruptedException {
    long deadline = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    for (ActiveWatch watch : watches) {
      long finalNumber = client.readVersionNumber(watch.key());
      while (watch.lastNumber().get() < finalNumber) {
        if (System.nanoTime() > deadline) {
          throw new ViolationException("watch", watch + " did not reach version " + finalNumber);
        }
        Thread.sleep(5);
      }
      client.recordEvent(new WatchFinished(watch.watchId()));
    }
  }
}
