package lockstep.fault.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import lockstep.handle.PutOptions;

/** Runs an {@link Activity.Load} on a thread of its own. */
final class LoadDriver implements Driver {
  private static final int MAX_IN_FLIGHT = 100_000;
  private static final int CHANNEL = 0;
  private static final int ORDERING_KEY_COUNT = 32;
  private static final int MAX_DELAY_MILLIS = 3000;

  private final RecordingClient client;
  private final Activity.Load load;
  private final Thread thread = new Thread(this::sendOperations, "load");
  private volatile boolean isStopped;

  LoadDriver(RecordingClient client, Activity.Load load) {
    this.client = client;
    this.load = load;
    thread.start();
  }

  private void sendOperations() {
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT);
    long startTime = System.nanoTime();
    for (long index = 0; !isStopped; index++) {
      long scheduledTime = startTime + TimeUnit.SECONDS.toNanos(index) / load.rate();
      while (System.nanoTime() < scheduledTime) {
        LockSupport.parkNanos(Math.max(scheduledTime - System.nanoTime(), 500_000));
      }
      permits.acquireUninterruptibly();
      var unused = sendOperation().thenRun(permits::release);
    }
  }

  private CompletableFuture<?> sendOperation() {
    return switch (load.kinds().get(ThreadLocalRandom.current().nextInt(load.kinds().size()))) {
      case READ -> client.readKey(load.keySets().get(0).drawKey());
      case SWAP -> client.swapKey(load.keySets().get(0).drawKey());
      case TRANSACTION -> client.transact(drawSteps());
      case PUT -> client.putTask(CHANNEL, PutOptions.DEFAULTS);
      case PUT_WITH_OPTIONS -> putWithOptions();
      case TRANSACTIONAL_PUT -> client.transactAndPut(drawSteps(), CHANNEL, PutOptions.DEFAULTS);
    };
  }

  private CompletableFuture<?> putWithOptions() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    PutOptions options = PutOptions.DEFAULTS;
    int choice = random.nextInt(3);
    if (choice != 0) {
      options = options.withKey(1 + random.nextInt(ORDERING_KEY_COUNT));
    }
    if (choice != 1) {
      options = options.withDelay(Duration.ofMillis(1 + random.nextInt(MAX_DELAY_MILLIS)));
    }
    return random.nextBoolean()
        ? client.putTask(CHANNEL, options)
        : client.transactAndPut(drawSteps(), CHANNEL, options);
  }

  private List<RecordingClient.Step> drawSteps() {
    return load.keySets().stream()
        .map(Keys::drawKey)
        .distinct()
        .map(key -> new RecordingClient.Step(key, ThreadLocalRandom.current().nextInt(4) > 0))
        .toList();
  }

  @Override
  public void stop() throws InterruptedException {
    isStopped = true;
    thread.join();
  }
}
